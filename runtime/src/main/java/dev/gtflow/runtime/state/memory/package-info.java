/** The limit of a node's keyed state, and the accounts in which its stores report their sizes. */
package dev.gtflow.runtime.state.memory;
