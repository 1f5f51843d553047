/**
 * A log-structured store of immutable runs in the striped log; see docs/internals/runs.md. Each of
 * these packages uses only later ones: this one, compaction, read, manifest and format.
 */
package dev.gtflow.runtime.run;
