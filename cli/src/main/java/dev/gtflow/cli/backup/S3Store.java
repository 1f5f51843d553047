package dev.gtflow.cli.backup;

import com.github.davidmoten.aws.lw.client.BaseUrlFactory;
import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ServiceException;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import dev.gtflow.client.backup.ObjectStore;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Objects under one prefix of a bucket of Amazon S3 or a compatible store. */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";

  /** With doubling delays from 0.1 s, these span about 13 s. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final int READ_TIMEOUT_SECONDS = 60;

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
    sendRequest(
        createRequest(directory, name).method(HttpMethod.PUT).requestBody(content.toArray()));
  }

  @Override
  public Bytes getObject(String directory, String name) throws IOException {
    return Bytes.wrap(sendRequest(createRequest(directory, name)));
  }

  @Override
  public Map<String, Long> listObjects(String directory) throws IOException {
    String keyPrefix = prefix + directory + "/";
    Map<String, Long> sizes = new HashMap<>();
    Optional<String> token = Optional.empty();
    do {
      Request request = client.path(bucket).query("list-type", "2").query("prefix", keyPrefix);
      token.ifPresent(value -> request.query("continuation-token", value));
      XmlElement page = XmlElement.parse(new String(sendRequest(request), StandardCharsets.UTF_8));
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
    sendRequest(createRequest(directory, name).method(HttpMethod.DELETE));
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
        .retryStatusCodes(408, 429, 500, 502, 503, 504)
        .build();
  }

  private Request createRequest(String directory, String name) {
    return client.path(bucket, prefix + directory, name);
  }

  private byte[] sendRequest(Request request) throws IOException {
    try {
      return request.responseAsBytes();
    } catch (ServiceException e) {
      throw new IOException(location + " refused a request: " + e.getMessage(), e);
    } catch (MaxAttemptsExceededException | UncheckedIOException e) {
      throw new IOException("cannot reach " + location + ": " + e.getCause(), e);
    }
  }

  private static Optional<String> findVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
