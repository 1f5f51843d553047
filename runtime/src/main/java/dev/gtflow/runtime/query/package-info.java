/** Answers queries of committed keyed state, on a task's loop and between its records. */
package dev.gtflow.runtime.query;
