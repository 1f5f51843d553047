package dev.gtflow.server.http;

import dev.gtflow.protocol.net.RequestException;

/** A refused request, with the status and stable code of its error response. */
public final class HttpException extends RequestException {
  private static final long serialVersionUID = 1;

  private final int status;

  public HttpException(int status, String code, String message) {
    super(code, message);
    this.status = status;
  }

  HttpReply toReply() {
    return HttpReply.createError(status, getCode(), getMessage());
  }
}
