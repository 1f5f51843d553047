package dev.gtflow.cli.setup;

import dev.gtflow.client.config.ConfigFile;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/** Generates the self-signed certificate that all nodes share, with the JDK's keytool. */
final class ClusterCertificate {
  private static final String ALIAS = "gtflow";
  private static final String PASSWORD_VARIABLE = "GTFLOW_KEYSTORE_PASSWORD";
  // Every TLS handshake carries the names, and only HTTPS clients verify them.
  private static final int MAX_HOST_NAMES = 32;

  private ClusterCertificate() {}

  static void generate(Path certificateFile, Path keyFile, List<String> hosts) throws IOException {
    Path keyStoreFile = keyFile.resolveSibling(keyFile.getFileName() + ".p12");
    String password = ClusterFiles.generateToken();
    try {
      runKeytool(keyStoreFile, password, hosts);
      KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password.toCharArray());
      writePem(certificateFile, "CERTIFICATE", keyStore.getCertificate(ALIAS).getEncoded());
      writePem(keyFile, "PRIVATE KEY", keyStore.getKey(ALIAS, password.toCharArray()).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the generated key store " + keyStoreFile, e);
    } finally {
      Files.deleteIfExists(keyStoreFile);
    }
  }

  private static void runKeytool(Path keyStoreFile, String password, List<String> hosts)
      throws IOException {
    String names =
        hosts.stream()
            .distinct()
            .limit(MAX_HOST_NAMES)
            .map(
                host ->
                    (NetUtil.createByteArrayFromIpAddressString(host) == null ? "dns:" : "ip:")
                        + host)
            .collect(Collectors.joining(","));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-alias", ALIAS, "-dname", "CN=gtflow", "-validity", "3650"));
    command.addAll(List.of("-ext", "san=" + names, "-keystore", keyStoreFile.toString()));
    command.addAll(List.of("-storepass:env", PASSWORD_VARIABLE));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put(PASSWORD_VARIABLE, password);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("keytool could not generate the certificate: " + output.strip());
    }
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    ConfigFile.writePrivateFile(
        file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }
}
