package dev.gtflow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.protocol.wire.Bytes;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses a body that would be acknowledged although its lines are not the sender's records. */
final class BodyEncoding {
  private static final Pattern CHARSET =
      Pattern.compile(";\\s*charset\\s*=\\s*\"?([^\\s;\"]+)", Pattern.CASE_INSENSITIVE);

  /** The types of text, and those that HTTP clients declare when their caller names none. */
  private static final Pattern LINE_MEDIA_TYPE =
      Pattern.compile(
          "|text/.+|application/(octet-stream|x-www-form-urlencoded|(x-)?csv"
              + "|(.+[+.]|x-)?(nd-?)?json(l|-?lines)?)",
          Pattern.CASE_INSENSITIVE);

  private BodyEncoding() {}

  /** Checks the headers that describe the body, and returns the charset that they declare. */
  static Charset checkHeaders(HttpHeaders headers) {
    requireCoding(headers, HttpHeaderNames.CONTENT_ENCODING, "identity");
    requireCoding(headers, HttpHeaderNames.TRANSFER_ENCODING, "chunked");
    String type = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
    String mediaType = type.split(";", -1)[0].strip();
    if (!LINE_MEDIA_TYPE.matcher(mediaType).matches()) {
      throw createError(mediaType + "; send lines as text/plain");
    }
    Matcher charset = CHARSET.matcher(type);
    try {
      return charset.find() ? Charset.forName(charset.group(1)) : UTF_8;
    } catch (IllegalArgumentException e) {
      throw createError("charset " + charset.group(1));
    }
  }

  /** Accepts another charset where it agrees with UTF-8, as many clients declare ISO-8859-1. */
  static void checkCharset(Bytes body, Charset charset) {
    if (!charset.equals(UTF_8)
        && !charset.decode(body.asByteBuffer()).equals(UTF_8.decode(body.asByteBuffer()))) {
      throw createError("charset " + charset);
    }
  }

  static HttpException createError(String actualEncoding) {
    return new HttpException(
        415, "unsupported_body", "the body must be plain UTF-8 lines, not " + actualEncoding);
  }

  private static void requireCoding(HttpHeaders headers, CharSequence name, String expected) {
    for (String coding : headers.getAll(name)) {
      if (!coding.equalsIgnoreCase(expected)) {
        throw createError(name + " " + coding);
      }
    }
  }
}
