package dev.gtflow.client.admin;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The services on which a reader of state depends. Their futures complete on {@code loop}. */
public record StateDirectory(
    EventLoop loop,
    Messenger messenger,
    Function<StateRoute.Request, CompletableFuture<StateRoute>> routeFinder,
    Function<StateRoute.EncodeKeys, CompletableFuture<StateRoute.EncodedKeys>> keyEncoder) {}
