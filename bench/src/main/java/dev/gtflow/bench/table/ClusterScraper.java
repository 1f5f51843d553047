package dev.gtflow.bench.table;

import dev.gtflow.bench.measure.NodeMetrics;
import dev.gtflow.client.ClientConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** Fetches the metrics of all nodes at about the same time. */
final class ClusterScraper {
  private final String token;
  private final Optional<SSLSocketFactory> tlsSockets;
  private final Map<String, String> urlsByNodeId;

  ClusterScraper(ClientConfig config, Map<String, String> urlsByNodeId)
      throws IOException, GeneralSecurityException {
    this.urlsByNodeId = urlsByNodeId;
    token = config.token();
    tlsSockets =
        config.tlsAuthority().isEmpty()
            ? Optional.empty()
            : Optional.of(createTlsSockets(config.tlsAuthority().get()));
  }

  private static SSLSocketFactory createTlsSockets(Path authorityFile)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream pem = Files.newInputStream(authorityFile)) {
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }

  /** Omits the nodes that do not answer. Each has a thread, so that none delays another. */
  Map<String, Scrape> scrapeNodes() throws InterruptedException {
    Map<String, Scrape> scrapes = new ConcurrentHashMap<>();
    var threads =
        urlsByNodeId.entrySet().stream()
            .map(
                node ->
                    new Thread(
                        () ->
                            scrapeNode(node.getValue())
                                .ifPresent(scrape -> scrapes.put(node.getKey(), scrape))))
            .toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    return scrapes;
  }

  private Optional<Scrape> scrapeNode(String url) {
    try {
      NodeMetrics metrics = NodeMetrics.fetchMetrics(url, token, this::trustCluster);
      return Optional.of(Scrape.parseLines(System.nanoTime(), metrics.lines()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private void trustCluster(URLConnection connection) {
    if (connection instanceof HttpsURLConnection https && tlsSockets.isPresent()) {
      https.setSSLSocketFactory(tlsSockets.get());
      // The authority signs only this cluster's nodes, and a certificate cannot name 1,000 hosts.
      https.setHostnameVerifier((host, session) -> true);
    }
  }
}
