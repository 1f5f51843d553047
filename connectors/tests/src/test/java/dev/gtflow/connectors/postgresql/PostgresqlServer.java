package dev.gtflow.connectors.postgresql;

import dev.gtflow.connectors.ChildProcess;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A PostgreSQL server in a temporary directory, on loopback. */
final class PostgresqlServer {
  private final Path binaryDirectory;
  private final Path directory;
  private final int port = ChildProcess.findFreePort();

  PostgresqlServer(Path binaryDirectory, Path directory) throws Exception {
    this.binaryDirectory = binaryDirectory;
    this.directory = directory;
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    runProgram(
        "initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C");
  }

  /** Returns the directory of the server's programs, in Debian's layout or on the path. */
  static Optional<Path> findBinaryDirectory() {
    File[] versions =
        Objects.requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]);
    return Stream.concat(
            Stream.of(versions).map(version -> version.toPath().resolve("bin")),
            Stream.of(System.getenv("PATH").split(File.pathSeparator)).map(Path::of))
        .filter(candidate -> Files.isExecutable(candidate.resolve("initdb")))
        .findFirst();
  }

  int getPort() {
    return port;
  }

  String getUrl() {
    return formatUrl(port);
  }

  static String formatUrl(int port) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
  }

  List<List<String>> executeStatement(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(getUrl())) {
      return new Database(connection).executeStatement(sql);
    }
  }

  void startServer() throws Exception {
    runProgram("pg_ctl", "start", "--log=server.log", "-o", "-h 127.0.0.1 -k '' -p " + port);
  }

  /** Ends every server process without a shutdown, so that the next start needs crash recovery. */
  void crashServer() throws Exception {
    runProgram("pg_ctl", "stop", "--mode=immediate");
  }

  private void runProgram(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    // PostgreSQL does not run as root.
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("runuser", "-u", "postgres", "--"));
    }
    command.addAll(List.of(binaryDirectory.resolve(program).toString(), "--pgdata=data"));
    command.addAll(List.of(arguments));
    ChildProcess.startCommand(directory, command).awaitExit(0);
  }
}
