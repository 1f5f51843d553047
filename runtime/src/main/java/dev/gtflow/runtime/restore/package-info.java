/** Loads a task's state from checkpoints, on the task's loop. */
package dev.gtflow.runtime.restore;
