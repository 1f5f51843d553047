/**
 * The bytes of a run: an immutable sequence of records in the order (routing hash, key, column,
 * subkey). docs/internals/runs.md describes the layout. Nothing here performs I/O.
 */
package dev.gtflow.runtime.run.format;
