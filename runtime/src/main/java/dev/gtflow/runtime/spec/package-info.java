/** Immutable descriptions of what a task runs, which any thread may read. */
package dev.gtflow.runtime.spec;
