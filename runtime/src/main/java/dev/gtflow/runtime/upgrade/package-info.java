/** Compares the keys and windows of two versions of a job, before an upgrade pauses it. */
package dev.gtflow.runtime.upgrade;
