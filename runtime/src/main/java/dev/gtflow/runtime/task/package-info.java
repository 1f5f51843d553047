/**
 * One epoch of a task. Every class runs on the task's own loop, and reaches its host only through
 * {@link dev.gtflow.runtime.task.HostPort}.
 */
package dev.gtflow.runtime.task;
