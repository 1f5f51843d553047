package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Like {@link CheckHealth}, but only nodes that refuse a migration in a mixed cluster serve it. */
@MessageType(id = 519, urgent = true)
public record CheckUpgradeSupport() implements Message {}
