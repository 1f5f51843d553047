/** Starts, feeds and stops a node's tasks. Every class runs on the main loop. */
package dev.gtflow.runtime.host;
