package dev.gtflow.server.http;

import dev.gtflow.protocol.wire.Bytes;

/** A complete response. */
public record HttpReply(int status, String contentType, Bytes body) {
  public static final String JSON = "application/json";

  /** The body of every error response. */
  record ErrorBody(String code, String message) {}

  public static HttpReply createJson(int status, Object value) {
    return new HttpReply(status, JSON, Json.encode(value));
  }

  public static HttpReply createError(int status, String code, String message) {
    return createJson(status, new ErrorBody(code, message));
  }
}
