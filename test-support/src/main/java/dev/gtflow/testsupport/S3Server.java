package dev.gtflow.testsupport;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A SeaweedFS server in a temporary directory, on loopback and without telemetry. */
public final class S3Server implements AutoCloseable {
  private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

  /** Each service has two consecutive ports. */
  public static final int PORT_PAIR_COUNT = SERVICES.size();

  private final int basePort;
  private final Process process;

  public S3Server(Path directory, int basePort) throws IOException {
    this.basePort = basePort;
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}
        """);
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-dir=.",
                "-volume.max=32",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
    int port = basePort;
    for (String service : SERVICES) {
      command.add("-" + service + ".port=" + port++);
      command.add("-" + service + ".port.grpc=" + port++);
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("server.log").toFile())
            .start();
  }

  public static boolean isInstalled() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed")));
  }

  public Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL", "http://127.0.0.1:" + basePort,
        "AWS_ACCESS_KEY_ID", "test-key",
        "AWS_SECRET_ACCESS_KEY", "test-secret");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
