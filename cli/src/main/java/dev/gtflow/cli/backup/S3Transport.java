package dev.gtflow.cli.backup;

import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends the S3 client's requests. A short response body, and a transfer that stalls in either
 * direction, fail with an {@link IOException}, which that client retries. Its default transport
 * returns the short body, and has no timeout for writes.
 */
final class S3Transport implements com.github.davidmoten.aws.lw.client.HttpClient {
  /** The JDK sets these itself. */
  private static final Set<String> RESTRICTED_HEADERS = Set.of("host", "content-length");

  private static final Set<String> CREDENTIAL_HEADERS =
      Set.of("authorization", "x-amz-security-token");
  private static final Set<Integer> REDIRECT_STATUS_CODES = Set.of(301, 302, 307, 308);
  private static final int MAX_REDIRECT_COUNT = 5;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(CONNECT_TIMEOUT)
          .build();

  @Override
  public ResponseInputStream request(
      URL url,
      String method,
      Map<String, String> headers,
      byte @Nullable [] requestBody,
      int connectTimeoutMillis,
      int readTimeoutMillis)
      throws IOException {
    return sendRequest(
        URI.create(url.toString()), method, headers, requestBody, readTimeoutMillis, 0);
  }

  private ResponseInputStream sendRequest(
      URI uri,
      String method,
      Map<String, String> headers,
      byte @Nullable [] requestBody,
      int readTimeoutMillis,
      int redirectCount)
      throws IOException {
    AtomicLong progressNanos = new AtomicLong(System.nanoTime());
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).method(method, createPublisher(requestBody, progressNanos));
    headers.forEach(
        (name, value) -> {
          if (!RESTRICTED_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
            request.header(name, value);
          }
        });
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    HttpResponse<Void> response =
        awaitResponse(
            client.sendAsync(
                request.build(),
                HttpResponse.BodyHandlers.ofByteArrayConsumer(
                    part -> {
                      progressNanos.set(System.nanoTime());
                      part.ifPresent(body::writeBytes);
                    })),
            progressNanos,
            readTimeoutMillis);
    Optional<URI> target = findRedirectTarget(response);
    if (target.isPresent() && redirectCount < MAX_REDIRECT_COUNT) {
      Map<String, String> targetHeaders = new HashMap<>(headers);
      if (!Objects.equals(uri.getAuthority(), target.get().getAuthority())) {
        targetHeaders
            .keySet()
            .removeIf(name -> CREDENTIAL_HEADERS.contains(name.toLowerCase(Locale.ROOT)));
      }
      return sendRequest(
          target.get(), method, targetHeaders, requestBody, readTimeoutMillis, redirectCount + 1);
    }
    return new ResponseInputStream(
        () -> {},
        response.statusCode(),
        response.headers().map(),
        new ByteArrayInputStream(body.toByteArray()));
  }

  /** The JDK's redirect policy would discard S3's wrong-region error, a 301 without a location. */
  private static Optional<URI> findRedirectTarget(HttpResponse<Void> response) {
    return response
        .headers()
        .firstValue("location")
        .filter(unused -> REDIRECT_STATUS_CODES.contains(response.statusCode()))
        .map(response.uri()::resolve)
        .filter(target -> response.uri().getScheme().equalsIgnoreCase(target.getScheme()));
  }

  private static HttpRequest.BodyPublisher createPublisher(
      byte @Nullable [] body, AtomicLong progressNanos) {
    if (body == null || body.length == 0) {
      return HttpRequest.BodyPublishers.noBody();
    }
    return HttpRequest.BodyPublishers.fromPublisher(
        HttpRequest.BodyPublishers.ofInputStream(
            () ->
                new ByteArrayInputStream(body) {
                  @Override
                  public synchronized int read(byte[] buffer, int offset, int length) {
                    progressNanos.set(System.nanoTime());
                    return super.read(buffer, offset, length);
                  }
                }),
        body.length);
  }

  private static HttpResponse<Void> awaitResponse(
      CompletableFuture<HttpResponse<Void>> response, AtomicLong progressNanos, int timeoutMillis)
      throws IOException {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (true) {
      long lastProgressNanos = progressNanos.get();
      try {
        return response.get(
            lastProgressNanos + timeoutNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        if (progressNanos.get() == lastProgressNanos) {
          response.cancel(true);
          throw new HttpTimeoutException("no data was transferred for " + timeoutMillis + " ms");
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
      } catch (InterruptedException e) {
        response.cancel(true);
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the request was interrupted");
      }
    }
  }
}
