package dev.gtflow.connectors.kafka;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Charges 0.10 for each km after 50 ms, and answers every 50th request with an error. */
final class MockTollService implements AutoCloseable {
  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Semaphore arrivals = new Semaphore(0);
  private final Map<String, BigDecimal> tollsByIdempotencyKey = new ConcurrentHashMap<>();

  MockTollService() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.setExecutor(executor);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getAddress() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/tolls";
  }

  /** Returns false if fewer than {@code count} requests arrive within 2 minutes. */
  boolean tryAwaitRequests(int count) throws InterruptedException {
    return arrivals.tryAcquire(count, 2, TimeUnit.MINUTES);
  }

  /** Returns the number of different idempotency keys. */
  int getLegCount() {
    return tollsByIdempotencyKey.size();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String form = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      BigDecimal toll =
          tollsByIdempotencyKey.computeIfAbsent(
              exchange.getRequestHeaders().getFirst("Idempotency-Key"),
              key -> new BigDecimal(form.substring(form.indexOf("km=") + 3)).movePointLeft(1));
      arrivals.release();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
      byte[] body = toll.toPlainString().getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(
          requestCount.incrementAndGet() % 50 == 0
              ? HttpURLConnection.HTTP_UNAVAILABLE
              : HttpURLConnection.HTTP_OK,
          body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
