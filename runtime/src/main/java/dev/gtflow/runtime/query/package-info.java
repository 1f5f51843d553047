/**
 * Answers queries of committed keyed state, and replaces the state of one key for an administrator.
 * Both run on a task's loop, between its records.
 */
package dev.gtflow.runtime.query;
