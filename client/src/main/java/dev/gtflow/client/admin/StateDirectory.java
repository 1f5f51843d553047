package dev.gtflow.client.admin;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The services on which a reader of state depends. Their futures complete on {@code loop}. */
public final class StateDirectory {
  // Not a record: Javadoc 17 crashes on a link to one whose components are nested in another
  // record.
  private final EventLoop loop;
  private final Messenger messenger;
  private final Function<StateRoute.Request, CompletableFuture<StateRoute>> routeFinder;
  private final Function<StateRoute.EncodeKeys, CompletableFuture<StateRoute.EncodedKeys>>
      keyEncoder;

  public StateDirectory(
      EventLoop loop,
      Messenger messenger,
      Function<StateRoute.Request, CompletableFuture<StateRoute>> routeFinder,
      Function<StateRoute.EncodeKeys, CompletableFuture<StateRoute.EncodedKeys>> keyEncoder) {
    this.loop = loop;
    this.messenger = messenger;
    this.routeFinder = routeFinder;
    this.keyEncoder = keyEncoder;
  }

  public EventLoop loop() {
    return loop;
  }

  public Messenger messenger() {
    return messenger;
  }

  public Function<StateRoute.Request, CompletableFuture<StateRoute>> routeFinder() {
    return routeFinder;
  }

  public Function<StateRoute.EncodeKeys, CompletableFuture<StateRoute.EncodedKeys>> keyEncoder() {
    return keyEncoder;
  }
}
