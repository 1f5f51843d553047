/** Decides which runs to merge, and merges them on the node's compaction loops. */
package dev.gtflow.runtime.run.compaction;
