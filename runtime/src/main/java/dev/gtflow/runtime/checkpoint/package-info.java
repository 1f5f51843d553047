/** Writes a task's changes to its checkpoint log, trims that log, and restores a task from it. */
package dev.gtflow.runtime.checkpoint;
