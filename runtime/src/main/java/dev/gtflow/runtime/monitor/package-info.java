/** What a task's loop publishes, and the main loop reads without waiting for the task. */
package dev.gtflow.runtime.monitor;
