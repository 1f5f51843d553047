package dev.gtflow.server.http;

import dev.gtflow.protocol.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests, one at a time. A body counts against the server's memory budget
 * until its reply is ready; the body of a refused request is discarded as it arrives.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  private final HttpRouter router;
  private final Semaphore bodyBudget;
  private HttpRouter.@Nullable Match match;
  private byte[] body = new byte[0];
  private int bodyLength;
  private boolean isKeepAlive;

  HttpConnection(HttpRouter router, Semaphore bodyBudget) {
    this.router = router;
    this.bodyBudget = bodyBudget;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    boolean isRequestOver = message instanceof LastHttpContent;
    try {
      if (message.decoderResult().isFailure()) {
        throw new HttpException(
            400,
            "bad_request",
            "malformed request: " + message.decoderResult().cause().getMessage());
      }
      if (message instanceof HttpRequest request) {
        acceptHead(context, request);
      }
      if (message instanceof HttpContent content && match != null) {
        appendContent(content.content());
        if (content instanceof LastHttpContent) {
          dispatchRequest(context, match);
          return;
        }
      }
    } catch (HttpException e) {
      discardRequest();
      // In these two cases it is unknown where the next request begins.
      if (message.decoderResult().isFailure()
          || (message instanceof HttpRequest request && HttpUtil.is100ContinueExpected(request))) {
        isKeepAlive = false;
        isRequestOver = true;
      }
      context.channel().config().setAutoRead(false);
      writeReply(context, e.toReply());
    }
    // Closing while the client still sends would reset the connection before it reads the refusal.
    if (isRequestOver) {
      closeUnlessKeptAlive(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardRequest();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private void acceptHead(ChannelHandlerContext context, HttpRequest request) {
    isKeepAlive = HttpUtil.isKeepAlive(request);
    match = router.matchRequest(request);
    checkBodyLength(HttpUtil.getContentLength(request, 0L));
    if (HttpUtil.is100ContinueExpected(request)) {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void appendContent(ByteBuf content) {
    int length = content.readableBytes();
    checkBodyLength((long) bodyLength + length);
    if (!bodyBudget.tryAcquire(length)) {
      throw new HttpException(
          503, "overloaded", "this node's memory for request bodies is in use; retry the request");
    }
    if (bodyLength + length > body.length) {
      body = Arrays.copyOf(body, Math.max(bodyLength + length, 2 * body.length));
    }
    content.readBytes(body, bodyLength, length);
    bodyLength += length;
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
    Bytes content = new Bytes(body, 0, bodyLength);
    resetRequest();
    context.channel().config().setAutoRead(false);
    request
        .invokeHandler(content, context.executor())
        .thenAcceptAsync(
            reply -> {
              bodyBudget.release(content.length());
              writeReply(context, reply);
              closeUnlessKeptAlive(context);
            },
            context.executor());
  }

  private void discardRequest() {
    bodyBudget.release(bodyLength);
    resetRequest();
  }

  private void resetRequest() {
    match = null;
    body = Bytes.EMPTY.array();
    bodyLength = 0;
  }

  /** Writes the reply, and resumes reading once the socket has accepted it. */
  private void writeReply(ChannelHandlerContext context, HttpReply reply) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            Unpooled.wrappedBuffer(reply.body().asByteBuffer()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length())
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff");
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    response.headers().set(HttpHeaderNames.CONNECTION, isKeepAlive ? "keep-alive" : "close");
    ChannelFuture written = context.writeAndFlush(response);
    // Deferred, so that a series of pipelined refusals does not recurse.
    written.addListener(
        result -> context.executor().execute(() -> context.channel().config().setAutoRead(true)));
  }

  private void closeUnlessKeptAlive(ChannelHandlerContext context) {
    if (!isKeepAlive) {
      context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> context.close());
    }
  }
}
