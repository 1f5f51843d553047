package dev.gtflow.server.http;

import dev.gtflow.protocol.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/**
 * Writes a reply in slices, so that a slow client pins no copy of it, and its progress is known.
 */
record ReplyWriter(ChannelHandlerContext context, HttpMemory.Lease lease, Runnable onWritten) {
  private static final int SLICE_BYTES = 128 << 10;

  /** The page turns to other nodes when its own fails, and their addresses need a token. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; connect-src *; frame-ancestors 'none'";

  void writeReply(HttpReply reply, boolean isKeepAlive) {
    DefaultHttpResponse head =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
    head.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length())
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        // A browser sends a token to another node only on the routes that answer its preflight.
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, HttpHeaderNames.AUTHORIZATION)
        .set("x-content-type-options", "nosniff")
        .set(HttpHeaderNames.CONNECTION, isKeepAlive ? "keep-alive" : "close");
    if (head.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      head.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    context.write(head);
    writeSlices(reply.body());
  }

  private void writeSlices(Bytes body) {
    int length = Math.min(body.length(), SLICE_BYTES);
    Bytes rest = body.slice(length, body.length() - length);
    ByteBuf slice = Unpooled.wrappedBuffer(body.array(), body.offset(), length);
    ChannelFuture written =
        context.writeAndFlush(
            rest.isEmpty() ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice));
    // Deferred, so that neither slices nor pipelined refusals recurse.
    written.addListener(
        result ->
            context
                .executor()
                .execute(
                    () -> {
                      lease.recordProgress(length);
                      if (!result.isSuccess()) {
                        context.close();
                      } else if (rest.isEmpty()) {
                        onWritten.run();
                      } else {
                        writeSlices(rest);
                      }
                    }));
  }
}
