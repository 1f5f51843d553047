/** Queries of committed keyed state. */
package dev.gtflow.protocol.query;
