/** The services of a node that its tasks share. */
package dev.gtflow.runtime.node;
