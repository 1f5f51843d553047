package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import dev.gtflow.connectors.common.SinkPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class StartPositionTest extends PostgresqlTestBase {
  @TempDir private static Path clusterDirectory;
  private static WordCountCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new WordCountCluster(clusterDirectory, 1);
    cluster.deployJob();
    cluster.deployJar("examples/word-count/target/word-count.jar", "--name=empty");
    cluster.sendLine("first");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void savesTheFirstOffsetsOfAnEmptySink() throws Exception {
    startCopy("empty", "idle", "idle").awaitExit(0);

    String position =
        server
            .executeStatement("SELECT cursor FROM gtflow_cursors WHERE name = 'idle'")
            .get(0)
            .get(0);
    assertThat(position).isNotNull();
    assertThat(SinkPosition.decode(position).cursor().offsets().values()).containsOnly(0L);
  }

  @Test
  void reportsRecordsThatAreDeletedBeforeItsFirstCommit() throws Exception {
    cluster.deployJar("examples/word-count/target/word-count.jar", "--name=trimmed");
    try (GtflowClient client = cluster.connectClient();
        Producer producer = client.openProducer("trimmed", "lines", ProducerOptions.DEFAULT)) {
      producer.sendLine("lost");
    }
    server.executeStatement(
        """
        CREATE FUNCTION fail_insert() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
          PERFORM nextval('attempts'); RAISE serialization_failure;
        END $$;
        CREATE SEQUENCE attempts;
        CREATE TABLE failing (word text, count bigint, failure integer DEFAULT fail_insert())\
        """);
    cluster.runCommand("flush trimmed");
    String arguments = " trimmed counts --cursor=" + clusterDirectory.resolve("cursor");
    cluster.runCommand("read" + arguments);
    ChildProcess connector = startCopy("trimmed", "failing", "failing");
    connector.waitUntil(
        () -> !server.executeStatement("SELECT 1 FROM attempts WHERE is_called").isEmpty());

    cluster.runCommand("trim" + arguments);

    assertThat(connector.awaitExit(1)).contains("deleted");
  }

  @Test
  void refusedStartDoesNotClaimTheRow() throws Exception {
    startCopy("words", "reused", "reused").awaitExit(0);

    assertThat(startCopy("words", "reused", "other").awaitExit(1)).contains("has copied records");
    assertThat(startCopy("empty", "reused", "reused").awaitExit(1)).contains("the cursor is for");

    assertThat(server.executeStatement("SELECT epoch FROM gtflow_cursors WHERE name = 'reused'"))
        .containsExactly(List.of("1"));
  }

  @Test
  void refusesACursorTableThatShadowsItsPosition() throws Exception {
    startCopy("words", "billing", "billing").awaitExit(0);
    // The user's schema is first in the default search_path.
    server.executeStatement(
        "CREATE SCHEMA test; CREATE TABLE test.gtflow_cursors (LIKE public.gtflow_cursors INCLUDING ALL)");
    try {
      assertThat(startCopy("words", "billing", "billing").awaitExit(1))
          .contains("public.gtflow_cursors has another position");

      server.executeStatement("INSERT INTO test.gtflow_cursors TABLE public.gtflow_cursors");
      startCopy("words", "billing", "billing").awaitExit(0);
      assertThat(server.executeStatement("SELECT word FROM billing"))
          .containsExactly(List.of("first"));
    } finally {
      server.executeStatement("DROP SCHEMA test CASCADE");
    }
  }

  private static ChildProcess startCopy(String job, String name, String table) throws IOException {
    return cluster.startConnector(
        PostgresqlSinkCommand.class,
        "postgresql-sink %s counts --name=%s --table=%s --until-end --url=%s"
            .formatted(job, name, table, server.getUrl()));
  }
}
