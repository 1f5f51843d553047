package dev.gtflow.cli.backup;

import com.github.davidmoten.aws.lw.client.BaseUrlFactory;
import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import dev.gtflow.client.backup.ObjectStore;
import dev.gtflow.protocol.net.Backoff;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Objects under one prefix of a bucket of Amazon S3 or a compatible store. */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";

  /** For failed connections. With doubling delays from 0.1 s, these span about 13 s. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final int READ_TIMEOUT_SECONDS = 60;

  /** A store that answers is asked again for this long, which is half of a transfer's timeout. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(10);
  private static final Set<Integer> TRANSIENT_STATUS_CODES = Set.of(408, 429, 500, 502, 503, 504);

  /** S3 sends these with status 400 or 409. The last two follow a damaged or interrupted upload. */
  private static final Pattern TRANSIENT_ERROR =
      Pattern.compile("<Code>(RequestTimeout|OperationAborted|BadDigest|IncompleteBody)</Code>");

  /** Fails with an {@link XmlParseException} if the body is incomplete. */
  private interface BodyParser<T> {
    T parseBody(byte[] body);
  }

  private final String location;
  private final String bucket;
  private final String prefix;
  private final Client client;

  /** Takes the endpoint and credentials from {@code environment}, and from nowhere else. */
  S3Store(String location, Map<String, String> environment) {
    this.location = location;
    List<String> segments =
        Stream.of(location.substring(SCHEME.length()).split("/", -1))
            .filter(segment -> !segment.isEmpty())
            .toList();
    if (segments.isEmpty()) {
      throw new IllegalArgumentException("location " + location + " names no bucket");
    }
    bucket = segments.get(0);
    prefix = segments.stream().skip(1).map(segment -> segment + "/").collect(Collectors.joining());
    client = createClient(environment);
  }

  @Override
  public void putObject(String directory, String name, Bytes content) throws IOException {
    byte[] body = content.toArray();
    // A bucket with a default retention of Object Lock refuses an upload without a checksum.
    sendRequest(
        createRequest(directory, name)
            .method(HttpMethod.PUT)
            .header("Content-MD5", computeMd5(body))
            .requestBody(body),
        response -> response);
  }

  @Override
  public Bytes getObject(String directory, String name) throws IOException {
    return sendRequest(createRequest(directory, name), Bytes::wrap);
  }

  @Override
  public Map<String, Long> listObjects(String directory) throws IOException {
    String keyPrefix = prefix + directory + "/";
    Map<String, Long> sizes = new HashMap<>();
    Optional<String> token = Optional.empty();
    do {
      Request request = client.path(bucket).query("list-type", "2").query("prefix", keyPrefix);
      token.ifPresent(value -> request.query("continuation-token", value));
      XmlElement page =
          sendRequest(request, body -> XmlElement.parse(new String(body, StandardCharsets.UTF_8)));
      for (XmlElement object : page.childrenWithName("Contents")) {
        sizes.put(
            object.content("Key").substring(keyPrefix.length()),
            Long.valueOf(object.content("Size")));
      }
      token =
          Boolean.parseBoolean(page.content("IsTruncated"))
              ? Optional.of(page.content("NextContinuationToken"))
              : Optional.empty();
    } while (token.isPresent());
    return sizes;
  }

  @Override
  public void deleteObject(String directory, String name) throws IOException {
    sendRequest(createRequest(directory, name).method(HttpMethod.DELETE), response -> response);
  }

  @Override
  public String toString() {
    return location;
  }

  static Client createClient(Map<String, String> environment) {
    Optional<String> endpoint =
        findVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
            // The signature must match the Host header, which omits a default port.
            .map(
                url ->
                    url.replaceFirst("^(?:(http://[^/]+):80|(https://[^/]+):443)(?=/|$)", "$1$2"));
    Optional<String> region = findVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION");
    Optional<String> accessKey = findVariable(environment, "AWS_ACCESS_KEY_ID");
    Optional<String> secretKey = findVariable(environment, "AWS_SECRET_ACCESS_KEY");
    if (accessKey.isEmpty() || secretKey.isEmpty() || (endpoint.isEmpty() && region.isEmpty())) {
      throw new IllegalArgumentException(
          "an s3:// location needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,"
              + " and AWS_REGION for Amazon S3 or AWS_ENDPOINT_URL for another store");
    }
    if (endpoint.filter(url -> !url.matches("https?://.+")).isPresent()) {
      throw new IllegalArgumentException(
          "the S3 endpoint must start with https:// or http://, got " + endpoint.get());
    }
    return Client.s3()
        .region(region.orElse("us-east-1"))
        .credentials(
            findVariable(environment, "AWS_SESSION_TOKEN")
                .map(token -> Credentials.of(accessKey.get(), secretKey.get(), token))
                .orElseGet(() -> Credentials.of(accessKey.get(), secretKey.get())))
        .baseUrlFactory(
            endpoint.isPresent() ? (service, unused) -> endpoint.get() : BaseUrlFactory.DEFAULT)
        .httpClient(new S3Transport())
        .readTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .retryMaxAttempts(MAX_ATTEMPT_COUNT)
        .retryStatusCodes(List.of())
        .build();
  }

  private Request createRequest(String directory, String name) {
    return client.path(bucket, prefix + directory, name);
  }

  /** Repeats {@code request} after a transient error, or a listing that is not valid XML. */
  private <T> T sendRequest(Request request, BodyParser<T> parser) throws IOException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    Backoff backoff = new Backoff(Duration.ofMillis(100), MAX_RETRY_DELAY);
    while (true) {
      String failure;
      // The client's other methods drop a body that has no length and ends with its connection.
      try (ResponseInputStream response = request.responseInputStream()) {
        byte[] body = response.readAllBytes();
        if (response.statusCode() / 100 == 2) {
          return parser.parseBody(body);
        }
        failure =
            "status %d, %s"
                .formatted(response.statusCode(), new String(body, StandardCharsets.UTF_8));
        if (!TRANSIENT_STATUS_CODES.contains(response.statusCode())
            && !TRANSIENT_ERROR.matcher(failure).find()) {
          throw new IOException(location + " refused a request: " + failure);
        }
      } catch (XmlParseException e) {
        failure = "its listing is not valid XML: " + e.getMessage();
      } catch (MaxAttemptsExceededException | UncheckedIOException e) {
        throw new IOException("cannot reach " + location + ": " + e.getCause(), e);
      }
      if (System.nanoTime() > deadlineNanos) {
        throw new IOException(
            "%s failed a request for %d minutes: %s"
                .formatted(location, RETRY_TIMEOUT.toMinutes(), failure));
      }
      sleepWithJitter(backoff.takeDelayNanos());
    }
  }

  private static void sleepWithJitter(long maxNanos) throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.sleep(ThreadLocalRandom.current().nextLong(maxNanos / 2, maxNanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the request was interrupted");
    }
  }

  private static String computeMd5(byte[] content) {
    try {
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK has no MD5", e);
    }
  }

  private static Optional<String> findVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
