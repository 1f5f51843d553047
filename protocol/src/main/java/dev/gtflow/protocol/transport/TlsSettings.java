package dev.gtflow.protocol.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessMode;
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
        SslContextBuilder.forServer(toReadableFile(certificateFile), toReadableFile(keyFile))
            .clientAuth(clientAuth));
  }

  SslContext createClientContext() throws IOException {
    SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm(null);
    if (certificateFile != null && keyFile != null) {
      builder.keyManager(toReadableFile(certificateFile), toReadableFile(keyFile));
    }
    return buildContext(builder);
  }

  private SslContext buildContext(SslContextBuilder builder) throws IOException {
    return builder.trustManager(toReadableFile(authorityFile)).protocols("TLSv1.3").build();
  }

  /** Netty reports a missing or unreadable file as one with invalid content. */
  private static File toReadableFile(Path file) throws IOException {
    file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
    return file.toFile();
  }
}
