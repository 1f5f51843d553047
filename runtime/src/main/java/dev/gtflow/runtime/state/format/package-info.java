/**
 * The bytes of keyed state: in checkpoint sections, in the entries of runs, and in small lists and
 * maps. Nothing here knows of the keys in memory.
 */
package dev.gtflow.runtime.state.format;
