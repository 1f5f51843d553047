/** Decides on splits and merges from measured loads. It has no I/O and no clock. */
package dev.gtflow.server.scaling;
