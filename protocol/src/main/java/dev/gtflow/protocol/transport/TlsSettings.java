package dev.gtflow.protocol.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * PEM files for TLS 1.3. The authority must sign only this cluster's node certificates: holding one
 * identifies a node, so host names are not compared.
 *
 * @param certificateFile the node's certificate chain; null for a client
 * @param keyFile the node's PKCS#8 private key; null for a client
 */
public record TlsSettings(
    Path authorityFile, @Nullable Path certificateFile, @Nullable Path keyFile) {
  public static TlsSettings forClient(Path authorityFile) {
    return new TlsSettings(authorityFile, null, null);
  }

  /** Creates the context of a listening socket. */
  public SslContext createServerContext(ClientAuth clientAuth) throws IOException {
    if (certificateFile == null || keyFile == null) {
      throw new IllegalArgumentException("a node needs a TLS certificate file and a key file");
    }
    return buildContext(
        SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
            .clientAuth(clientAuth));
  }

  SslContext createClientContext() throws IOException {
    SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm(null);
    if (certificateFile != null && keyFile != null) {
      builder.keyManager(certificateFile.toFile(), keyFile.toFile());
    }
    return buildContext(builder);
  }

  private SslContext buildContext(SslContextBuilder builder) throws IOException {
    return builder.trustManager(authorityFile.toFile()).protocols("TLSv1.3").build();
  }
}
