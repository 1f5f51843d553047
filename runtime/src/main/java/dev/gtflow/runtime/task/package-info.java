/**
 * Runs the tasks assigned to a node. {@link dev.gtflow.runtime.task.TaskHost} and each task's
 * handle live on the main loop; the task itself, with all user code, lives on a loop of its own.
 */
package dev.gtflow.runtime.task;
