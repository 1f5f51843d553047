/**
 * The arrays that hold a store's keys and rows in memory, and the differences of those rows between
 * checkpoints. Nothing here knows of columns or runs.
 */
package dev.gtflow.runtime.state.table;
