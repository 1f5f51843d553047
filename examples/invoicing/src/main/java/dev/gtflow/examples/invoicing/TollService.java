package dev.gtflow.examples.invoicing;

import dev.gtflow.examples.invoicing.InvoicingJob.Charge;
import dev.gtflow.examples.invoicing.InvoicingJob.Leg;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/** Posts the form fields truck, zone and km to a service, which answers with a toll. */
final class TollService {
  /** The service has refused a leg, so a retry would fail too. */
  static final class RejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RejectedException(String message) {
      super(message);
    }
  }

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final URI address;

  TollService(URI address) {
    this.address = address;
  }

  CompletableFuture<Charge> priceLeg(Leg leg, String idempotencyKey) {
    String form =
        "truck=%s&zone=%s&km=%s"
            .formatted(encodeField(leg.truck()), encodeField(leg.zone()), leg.km().toPlainString());
    HttpRequest request =
        HttpRequest.newBuilder(address)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .header("Idempotency-Key", idempotencyKey)
            .POST(HttpRequest.BodyPublishers.ofString(form))
            .build();
    return CLIENT
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> Charge.ofAmount(leg.customer(), parseToll(response)));
  }

  private static BigDecimal parseToll(HttpResponse<String> response) {
    return switch (response.statusCode()) {
      case HttpURLConnection.HTTP_OK -> new BigDecimal(response.body().strip());
      case HttpURLConnection.HTTP_BAD_REQUEST -> throw new RejectedException(response.body());
      default ->
          throw new IllegalStateException("the toll service answered " + response.statusCode());
    };
  }

  private static String encodeField(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8);
  }
}
