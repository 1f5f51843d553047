package dev.gtflow.server.http;

import dev.gtflow.protocol.net.RequestException;
import java.util.Map;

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

  /** Gives {@code failure} the status of its code, if it has one. */
  static RequestException convertFailure(
      RequestException failure, Map<String, Integer> statusByCode) {
    Integer status = statusByCode.get(failure.getCode());
    return status == null
        ? failure
        : new HttpException(status, failure.getCode(), failure.getMessage());
  }
}
