/**
 * Look-ups and merges over runs. A method named {@code try...} returns early if a page is missing,
 * and must be repeated once its {@link dev.gtflow.runtime.run.read.PageSource} has loaded it. A
 * task waits for that, and a compaction yields its thread.
 */
package dev.gtflow.runtime.run.read;
