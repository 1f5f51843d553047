package dev.gtflow.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.client.backup.ObjectStore;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.testsupport.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectStoreTest {
  @TempDir private Path directory;

  @Test
  void storesObjectsInPrivateFiles() throws IOException {
    Path root = directory.resolve("new/location");
    checkStore(new DirectoryStore(root), 3);
    assertThat(
            PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("chunks/1"))))
        .isEqualTo("rw-------");
  }

  @Test
  void storesObjectsInAnS3Server() throws Exception {
    assumeTrue(S3Server.isInstalled(), "SeaweedFS (weed) is not on the path");
    try (S3Server server =
        new S3Server(
            directory, ClusterLayout.withFreePorts(S3Server.PORT_PAIR_COUNT, 1).basePort())) {
      Map<String, String> environment = new HashMap<>(server.getEnvironment());
      S3Store.createClient(environment)
          .path("invoices")
          .method(HttpMethod.PUT)
          .retryMaxInterval(200, TimeUnit.MILLISECONDS)
          .retryMaxAttempts(600)
          .execute();
      // One page of a listing has 1,000 objects.
      checkStore(new S3Store("s3://invoices/eu west/Müller & Co+/", environment), 1002);

      assertThatThrownBy(() -> new S3Store("s3://missing", environment).listObjects("backups"))
          .hasMessageContainingAll("s3://missing", "NoSuchBucket");
      environment.put("AWS_SECRET_ACCESS_KEY", "mistyped");
      assertThatThrownBy(() -> new S3Store("s3://invoices", environment).listObjects("backups"))
          .hasMessageContaining("SignatureDoesNotMatch");
    }
  }

  @Test
  void refusesAnIncompleteOrUnknownLocation() {
    assertThatThrownBy(
            () ->
                new S3Store(
                    "s3://invoices",
                    Map.of("AWS_ACCESS_KEY_ID", "a", "AWS_SECRET_ACCESS_KEY", "b")))
        .hasMessageContaining("AWS_ENDPOINT_URL");
    assertThatThrownBy(() -> new S3Store("s3://", Map.of()))
        .hasMessageContaining("names no bucket");
    assertThatThrownBy(() -> BackupLocation.openRepository("gs://invoices"))
        .hasMessageContaining("s3://");
  }

  private static void checkStore(ObjectStore store, int objectCount) throws IOException {
    assertThat(store.listObjects("chunks")).isEmpty();
    Map<String, Long> expectedSizes = new HashMap<>();
    for (int index = 0; index < objectCount; index++) {
      store.putObject("chunks", String.valueOf(index), Bytes.wrap(new byte[index + 1]));
      expectedSizes.put(String.valueOf(index), index + 1L);
    }
    byte[] content = new byte[9 << 20];
    new Random(1).nextBytes(content);
    Bytes slice = Bytes.wrap(content).slice(5, content.length - 7);
    store.putObject("backups", "large", Bytes.encodeUtf8("replaced"));
    store.putObject("backups", "large", slice);
    store.deleteObject("chunks", "0");
    store.deleteObject("chunks", "0");
    expectedSizes.remove("0");

    assertThat(store.listObjects("chunks")).isEqualTo(expectedSizes);
    assertThat(store.getObject("backups", "large")).isEqualTo(slice);
  }
}
