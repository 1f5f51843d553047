package dev.gtflow.protocol.identity;

/** The process that answered a new connection to an address, and its cluster's servers. */
public record ProbeResult(ProcessIdentity process, Membership membership) {}
