/** One key's large collection: sorted entries in memory, above those that runs have stored. */
package dev.gtflow.runtime.collection;
