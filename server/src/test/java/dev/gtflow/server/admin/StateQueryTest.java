package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.AsyncStateReader;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.client.admin.StateRoute;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.spec.TaskSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Queries of committed state, on three simulated servers with one task. */
class StateQueryTest {
  private static final String STAGE = "store";
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<Long> OUTPUT = new Output<>("out", Codecs.LONG);

  private enum Field {
    COUNT
  }

  private interface Before {
    record Note(long number) {}
  }

  private interface After {
    record Note(long number, Optional<String> text) {}
  }

  private int processedCount;
  private final AdminCluster cluster =
      new AdminCluster(1, TaskSettings.DEFAULT, unused -> this::defineJob);
  private final StateDirectory directory = cluster.admin.getStateDirectory();
  private final AsyncStateReader reader = createReader();

  StateQueryTest() {
    cluster.awaitResult(cluster.deployJob(Map.of(), Optional.of(1)));
  }

  @Test
  void readsEveryKindOfStateInOrderWithoutACheckpoint() {
    sendAndFlush("a,2", "b,3000");
    cluster.simulator.runFor(Duration.ofMinutes(3));
    long checkpointCount = cluster.sumMetric("gtflow_checkpoints_total");

    List<KeyState> states = await(() -> reader.readStates(List.of("b", "absent", "a")));

    cluster.simulator.runFor(Duration.ofMinutes(3));
    assertThat(cluster.sumMetric("gtflow_checkpoints_total")).isEqualTo(checkpointCount);
    assertThat(states).map(KeyState::isEmpty).containsExactly(false, true, false);
    assertThat(states.get(0).toJson()).contains("2998,2999]", "[2999,2999]", "\"position\":2999");
    assertThat(states.get(2).toJson())
        .contains(
            "\"row\":{\"COUNT\":1},\"last\":\"a,2\",\"list\":[0,1],\"map\":[[0,0],[1,1]],"
                + "\"ordered\":[{\"position\":0,\"id\":0,\"value\":0},");
  }

  @Test
  void queryAfterACheckpointSyncsNoDisk() {
    await(() -> reader.readState("a"));
    cluster.awaitResult(cluster.sendLines("a,1"));
    cluster.simulator.runFor(Duration.ofSeconds(2));
    long syncCount = countSyncs();

    assertThat(await(() -> reader.readState("a")).isEmpty()).isFalse();

    assertThat(countSyncs()).isEqualTo(syncCount);
  }

  @Test
  void returnsTheDurableVersionWhileAChangeAndADeletionAreInFlight() {
    sendAndFlush("a,1", "b,1");
    AsyncStateReader smallStates = createReader("row", "last", "list", "map", "due");
    List<String> keys = List.of("a", "new");
    String before = await(() -> smallStates.readStates(keys)).toString();
    CompletableFuture<Void> sent = processWithoutCommit("a,2", "new,1", "b,0");

    String during = await(() -> smallStates.readStates(keys)).toString();
    CompletableFuture<KeyState> deleted = submit(() -> smallStates.readState("b"));
    CompletableFuture<KeyState> ordered = submit(() -> reader.readState("a"));
    cluster.simulator.runFor(Duration.ofMillis(100));

    assertThat(during).isEqualTo(before);
    assertThat(List.of(sent, deleted, ordered)).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.awaitResult(deleted).isEmpty()).isTrue();
    assertThat(cluster.awaitResult(ordered).toJson()).contains("\"COUNT\":2");
    assertThat(await(() -> smallStates.readState("a")).toJson()).contains("\"last\":\"a,2\"");
  }

  @Test
  void supersededOwnerDoesNotAnswer() {
    sendAndFlush("a,1");
    StateRoute route = findRoute();
    Peer owner = route.owners().values().iterator().next();
    await(() -> callOwner(route, 1));
    cluster
        .simulator
        .getNetwork()
        .partition(
            List.of(owner),
            Stream.of("a", "b", "c")
                .map(id -> cluster.getProcess(id).getAddress())
                .filter(peer -> !peer.equals(owner))
                .toList());

    assertThatThrownBy(() -> await(() -> callOwner(route, 1)))
        .matches(failure -> RequestException.from(failure).isTransient());
    sendAndFlush("a,1");
    assertThat(await(() -> reader.readState("a")).toJson()).contains("\"COUNT\":2");
  }

  @Test
  void refusesAHugeKeyButReadsItsSmallStates() {
    sendAndFlush("a,100000");

    assertThatThrownBy(() -> await(() -> reader.readState("a")))
        .hasMessageContaining("key \"a\": the key has more than 1048576 bytes");
    assertThat(await(() -> createReader("row").readState("a")).toJson())
        .endsWith("\"state\":{\"row\":{\"COUNT\":1}},\"timers\":{}}");
    assertThatThrownBy(() -> await(() -> createReader("rwo").readState("a")))
        .hasMessageContaining("has no state \"rwo\", only [");
  }

  @Test
  void boundsTheBytesOfABatch() {
    sendAndFlush("a,20000");

    assertThat(await(() -> reader.readStates(Collections.nCopies(20, "a")))).hasSize(20);
    assertThatThrownBy(() -> await(() -> reader.readStates(Collections.nCopies(200, "a"))))
        .hasMessageContaining("the batch has more than");
  }

  @Test
  void refusesQueriesBeyondTheLimitOfATask() {
    sendAndFlush("a,1");
    StateRoute route = findRoute();
    Peer owner = route.owners().values().iterator().next();
    Stream.of("a", "b", "c")
        .map(cluster::getProcess)
        .filter(process -> !process.getAddress().equals(owner))
        .forEach(process -> process.pause());

    List<CompletableFuture<ReadKeys.Response>> calls =
        IntStream.range(0, 20)
            .mapToObj(index -> submit(() -> callOwner(route, ReadKeys.MAX_KEY_COUNT)))
            .toList();
    cluster.simulator.runFor(Duration.ofMillis(100));

    assertThat(calls.stream().filter(CompletableFuture::isDone))
        .hasSize(4)
        .allSatisfy(
            call -> assertThatThrownBy(call::join).hasMessageContaining("too many pending"));
  }

  @Test
  void readerFollowsARepartitioningAStopAndANewDeployment() {
    sendAndFlush("a,1");
    String state = await(() -> reader.readState("a")).toJson();

    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(3), Map.of()));
    assertThat(await(() -> reader.readState("a")).toJson()).isEqualTo(state);
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));
    assertThatThrownBy(() -> await(() -> reader.readState("a"))).hasMessageContaining("read-only");
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.DELETE));
    assertThatThrownBy(() -> await(() -> reader.readState("a"))).hasMessageContaining("no job");
    cluster.awaitResult(cluster.deployJob(Map.of()));
    assertThat(await(() -> reader.readState("a")).isEmpty()).isTrue();
  }

  @Test
  void queriesWaitWhileNewTasksImportTheState() {
    sendAndFlush("a,1");
    AsyncStateReader lastReader = createReader("last");
    CompletableFuture<Void> change = cluster.upgradeJob(Map.of("isMigrated", "true"));
    assertThat(
            cluster.simulator.runUntil(
                () -> cluster.getJobState() == JobState.IMPORTING, AdminCluster.TIMEOUT))
        .isTrue();
    // Slow disks prolong the import beyond the reader's first retry.
    Stream.of("a", "b", "c")
        .forEach(id -> cluster.getProcess(id).getDisk().hangFor(Duration.ofMillis(600)));

    while (!change.isDone()) {
      assertThat(await(() -> lastReader.readState("a")).toJson()).contains("\"last\":\"a,1\"");
    }

    cluster.awaitResult(change);
  }

  /** A line "KEY,N" adds N entries to each collection, and "KEY,0" deletes the key. */
  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    var type = Guarantee.orderedBy(KEY).exactlyOnce();
    Codec<?> noteCodec =
        parameters.getBoolean("isMigrated", false)
            ? Codecs.ofRecord(After.Note.class)
            : Codecs.ofRecord(Before.Note.class);
    pipeline
        .readLines("lines", KEY, ',', 0)
        .keyBy(KEY, line -> line.toString().split(",", -1)[0])
        .process(STAGE, type, context -> createOperator(context, noteCodec), OUTPUT)
        .get(OUTPUT)
        .writeTo("out", type);
  }

  private OneInputOperator<Text> createOperator(KeyedContext<String> context, Codec<?> noteCodec) {
    var row = context.getRowState("row", Field.class);
    var last = context.getValueState("last", Codecs.STRING);
    var list = context.getListState("list", Codecs.LONG);
    var map = context.getMapState("map", Codecs.LONG, Codecs.LONG);
    var ordered = context.getOrderedMapState("ordered", Codecs.LONG, Codecs.LONG);
    context.getValueState("note", noteCodec);
    var timer = context.getTimer("due", timeMillis -> {});
    return line -> {
      processedCount++;
      long count = Long.parseLong(line.toString().split(",", -1)[1]);
      row.add(Field.COUNT, 1);
      last.set(line.toString());
      timer.set(Long.MAX_VALUE / 2 + count);
      for (long index = 0; index < count; index++) {
        list.add(index);
        map.put(index, index);
        ordered.put(index, index, index);
      }
      if (count == 0) {
        Stream.<Runnable>of(
                row::clear, last::clear, list::clear, map::clear, ordered::clear, timer::cancel)
            .forEach(Runnable::run);
      }
    };
  }

  private CompletableFuture<Void> processWithoutCommit(String... lines) {
    int expectedCount = processedCount + lines.length;
    CompletableFuture<Void> sent = cluster.sendLines(lines);
    cluster.simulator.runUntil(() -> processedCount == expectedCount, AdminCluster.TIMEOUT);
    Stream.of("a", "b", "c")
        .forEach(id -> cluster.getProcess(id).getDisk().hangFor(Duration.ofMillis(600)));
    return sent;
  }

  private long countSyncs() {
    return Stream.of("a", "b", "c")
        .mapToLong(id -> cluster.getProcess(id).getDisk().getSyncCount())
        .sum();
  }

  private StateRoute findRoute() {
    StateRoute.Request request = new StateRoute.Request(AdminCluster.JOB, STAGE, List.of());
    return await(() -> directory.routeFinder().apply(request));
  }

  private CompletableFuture<ReadKeys.Response> callOwner(StateRoute route, int keyCount) {
    Map.Entry<Integer, Peer> owner = route.owners().entrySet().iterator().next();
    ReadKeys request =
        new ReadKeys(
            new TaskId(route.jobId(), route.groupId(), owner.getKey()),
            STAGE,
            List.of(),
            route.schemaChecksum(),
            Collections.nCopies(keyCount, Bytes.encodeUtf8("a")),
            /* mayWait= */ true);
    return directory
        .messenger()
        .call(owner.getValue(), request, ReadKeys.Response.class, Duration.ofSeconds(30).toNanos());
  }

  private AsyncStateReader createReader(String... stateNames) {
    return new AsyncStateReader(directory, AdminCluster.JOB, STAGE, List.of(stateNames));
  }

  private void sendAndFlush(String... lines) {
    cluster.awaitResult(cluster.sendLines(lines));
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
  }

  private <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> query) {
    return CompletableFuture.completedFuture(query)
        .thenComposeAsync(Supplier::get, directory.loop());
  }

  private <T> T await(Supplier<CompletableFuture<T>> query) {
    return cluster.awaitResult(submit(query));
  }
}
