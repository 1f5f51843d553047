package dev.gtflow.server.http;

import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.access.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests, one at a time. It reads only while it has memory for the body;
 * the body of a refused request is discarded as it arrives.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** One request, from its head until its reply is written and its body has ended. */
  private static final class Exchange {
    final CompletableFuture<Void> disconnection = new CompletableFuture<>();

    /** Null once the request is refused or dispatched. */
    HttpRouter.@Nullable Match match;

    byte[] body = Bytes.EMPTY.array();
    int bodyLength;
    long maxBodyLength;
    boolean isKeepAlive;
    boolean isReceived;
    boolean isAnswered;
  }

  private static final int TOKEN_REVIEW_SECONDS = 2;

  private final HttpRouter router;
  private final HttpMemory memory;
  private final HttpMemory.Lease lease;
  private final Counter stallCounter;
  private Exchange exchange = new Exchange();

  /** The token of the latest request, if it is scoped. */
  private @Nullable Principal scopedPrincipal;

  private boolean isReviewScheduled;

  HttpConnection(HttpRouter router, HttpMemory memory, Counter stallCounter) {
    this.router = router;
    this.memory = memory;
    this.stallCounter = stallCounter;
    lease = memory.createLease();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    try {
      if (message instanceof HttpRequest) {
        exchange = new Exchange();
      }
      exchange.isReceived = message instanceof LastHttpContent;
      if (message.decoderResult().isFailure()) {
        throw new HttpException(
            400,
            "bad_request",
            "malformed request: " + message.decoderResult().cause().getMessage());
      }
      if (message instanceof HttpRequest request) {
        acceptHead(context, request);
      } else if (exchange.match != null) {
        appendContent(context, ((HttpContent) message).content());
      } else {
        closeIfFinished(context);
      }
    } catch (HttpException e) {
      // In these two cases it is unknown where the next request begins.
      if (message.decoderResult().isFailure()
          || (message instanceof HttpRequest request && HttpUtil.is100ContinueExpected(request))) {
        exchange.isKeepAlive = false;
        exchange.isReceived = true;
      }
      takeBody();
      writeReply(context, e.toReply());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    exchange.disconnection.complete(null);
    takeBody();
    lease.resetTo(0);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private void acceptHead(ChannelHandlerContext context, HttpRequest request) {
    exchange.isKeepAlive = HttpUtil.isKeepAlive(request);
    exchange.match = router.matchRequest(request);
    scopedPrincipal =
        exchange.match.caller().map(Caller::principal).filter(Principal::isScoped).orElse(null);
    scheduleTokenReview(context);
    lease.beginRequest(exchange.match.hashProducer());
    long declaredLength = HttpUtil.getContentLength(request, 0L);
    checkBodyLength(declaredLength);
    exchange.maxBodyLength = declaredLength > 0 ? declaredLength : HttpServer.MAX_BODY_BYTES;
    // Large bodies get all their memory at once, or many incomplete ones could wait for each other.
    runWithMemory(
        context,
        declaredLength > HttpMemory.MAX_SMALL_BYTES ? declaredLength : 0,
        () -> {
          lease.beginTransfer(() -> closeStalledConnection(context));
          if (HttpUtil.is100ContinueExpected(request)) {
            context.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
          }
        });
  }

  private void appendContent(ChannelHandlerContext context, ByteBuf content) {
    int length = content.readableBytes();
    int totalLength = exchange.bodyLength + length;
    checkBodyLength(totalLength);
    if (totalLength > exchange.body.length) {
      long doubledLength = Math.min(2L * exchange.body.length, exchange.maxBodyLength);
      exchange.body = Arrays.copyOf(exchange.body, (int) Math.max(totalLength, doubledLength));
    }
    content.readBytes(exchange.body, exchange.bodyLength, length);
    exchange.bodyLength = totalLength;
    lease.recordProgress(length);
    boolean isLarge = exchange.body.length > HttpMemory.MAX_SMALL_BYTES;
    runWithMemory(
        context,
        isLarge ? exchange.maxBodyLength : exchange.body.length,
        () -> {
          if (exchange.isReceived && exchange.match != null) {
            dispatchRequest(context, exchange.match);
          }
        });
  }

  /** Runs {@code action} once the lease holds {@code byteCount}, and reads nothing until then. */
  private void runWithMemory(ChannelHandlerContext context, long byteCount, Runnable action) {
    Runnable onGranted =
        () -> {
          if (context.channel().isActive()) {
            action.run();
            context.channel().config().setAutoRead(!exchange.isReceived);
          }
        };
    if (lease.growTo(byteCount, onGranted)) {
      action.run();
    } else {
      context.channel().config().setAutoRead(false);
    }
  }

  /** A revocation must also end a long poll, a slow upload or an idle connection. */
  private void scheduleTokenReview(ChannelHandlerContext context) {
    if (scopedPrincipal != null && !isReviewScheduled && context.channel().isActive()) {
      isReviewScheduled = true;
      context
          .executor()
          .schedule(() -> reviewToken(context), TOKEN_REVIEW_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void reviewToken(ChannelHandlerContext context) {
    isReviewScheduled = false;
    if (scopedPrincipal != null && !router.isValid(scopedPrincipal)) {
      context.close();
    } else {
      scheduleTokenReview(context);
    }
  }

  private static void checkBodyLength(long length) {
    if (length > HttpServer.MAX_BODY_BYTES) {
      throw new HttpException(
          413,
          "body_too_large",
          "the body exceeds "
              + HttpServer.MAX_BODY_BYTES
              + " bytes; send several smaller requests");
    }
  }

  private void dispatchRequest(ChannelHandlerContext context, HttpRouter.Match request) {
    context.channel().config().setAutoRead(false);
    Bytes body = takeBody();
    lease.resetTo(body.array().length);
    CompletableFuture<Void> disconnection = exchange.disconnection;
    if (!body.isEmpty()) {
      lease.beginHandling(() -> disconnection.complete(null));
    }
    Futures.reportFailure(
        request
            .invokeHandler(body, context.executor(), memory, disconnection, lease.isStalled())
            .thenAcceptAsync(
                reply -> {
                  lease.recordOutcome(
                      reply.status() == HttpResponseStatus.SERVICE_UNAVAILABLE.code());
                  writeReply(context, reply);
                },
                context.executor()));
  }

  private Bytes takeBody() {
    Bytes body = new Bytes(exchange.body, 0, exchange.bodyLength);
    exchange.match = null;
    exchange.body = Bytes.EMPTY.array();
    exchange.bodyLength = 0;
    return body;
  }

  /** Writes the reply, and resumes reading once the socket has accepted it. */
  private void writeReply(ChannelHandlerContext context, HttpReply reply) {
    if (!context.channel().isActive()) {
      return;
    }
    context.channel().config().setAutoRead(false);
    lease.holdReply(reply.body().array());
    lease.beginTransfer(() -> closeStalledConnection(context));
    Runnable onWritten =
        () -> {
          lease.resetTo(0);
          exchange.isAnswered = true;
          if (!closeIfFinished(context)) {
            context.channel().config().setAutoRead(true);
          }
        };
    new ReplyWriter(context, lease, onWritten).writeReply(reply, exchange.isKeepAlive);
  }

  /** Closing while the client still sends would reset the connection before it reads a refusal. */
  private boolean closeIfFinished(ChannelHandlerContext context) {
    boolean isFinished = exchange.isReceived && exchange.isAnswered && !exchange.isKeepAlive;
    if (isFinished) {
      context.close();
    }
    return isFinished;
  }

  private void closeStalledConnection(ChannelHandlerContext context) {
    stallCounter.increment();
    context.close();
  }
}
