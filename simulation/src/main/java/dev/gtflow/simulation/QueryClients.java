package dev.gtflow.simulation;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.client.AsyncStateReader;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.runtime.node.TaskErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Processes that keep querying a job's state, each by its own routes. An answer must be a state of
 * the model, and at least as new as all that any client knew to be committed before the query.
 */
final class QueryClients {
  private static final int CLIENT_COUNT = 2;
  private static final int MAX_BATCH_KEY_COUNT = 6;
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(400).toNanos();
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Set<String> EXPECTED_CODES =
      Set.of(ReadKeys.OVERLOADED, ReadKeys.STATE_TOO_LARGE);

  private record Target(String stageName, String key) {}

  private final Administrator administrator;
  private final StateModel model;
  private final RandomGenerator random;
  private final Map<Target, Integer> committedSequences = new HashMap<>();
  private final List<Client> clients = new ArrayList<>();
  private boolean isSuspended;
  private String lastFailure = "none";

  QueryClients(
      SimulatedCluster cluster,
      Administrator administrator,
      String jobName,
      StateModel model,
      RandomGenerator random) {
    this.administrator = administrator;
    this.model = model;
    this.random = random;
    for (int index = 0; index < CLIENT_COUNT; index++) {
      Client client = new Client(cluster.startAdminClient().getStateDirectory(), jobName);
      clients.add(client);
      client.directory.loop().execute(client::sendQueries);
    }
  }

  /** Precedes a flush, and returns the action for its completion. */
  Runnable prepareFlush() {
    Map<Target, Integer> covered = new HashMap<>();
    for (String stageName : model.listQueriedStages()) {
      model
          .collectFlushedSequences(stageName)
          .forEach((key, sequence) -> covered.put(new Target(stageName, key), sequence));
    }
    return () ->
        covered.forEach((target, count) -> committedSequences.merge(target, count, Math::max));
  }

  void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
    clients.forEach(client -> client.hasAnswer = false);
  }

  /** Describes a client that has had no answer since {@link #setSuspended}. */
  Optional<String> findUnansweredClient() {
    return clients.stream().allMatch(client -> client.hasAnswer)
        ? Optional.empty()
        : Optional.of("a client's queries are unanswered; the last failure was: " + lastFailure);
  }

  /** Ignores the pending answers too, since a restore may now roll the state back. */
  void stopQueries() {
    clients.forEach(client -> client.isStopped = true);
  }

  private static JsonNode parseState(KeyState state) {
    try {
      return MAPPER.readTree(state.toJson()).get("state");
    } catch (JsonProcessingException e) {
      throw new Violation("a query returned invalid JSON: " + e);
    }
  }

  private final class Client {
    final StateDirectory directory;
    private final String jobName;
    private final Map<String, AsyncStateReader> readersByStage = new HashMap<>();
    boolean hasAnswer;
    boolean isStopped;

    Client(StateDirectory directory, String jobName) {
      this.directory = directory;
      this.jobName = jobName;
    }

    /** Does not wait for the answers, so that queries also reach an owner that has just resumed. */
    void sendQueries() {
      if (isStopped) {
        return;
      }
      List<String> stageNames = model.listQueriedStages();
      String stageName = stageNames.get(random.nextInt(stageNames.size()));
      for (int count = isSuspended ? 0 : random.nextInt(MAX_BATCH_KEY_COUNT) + 1;
          count > 0;
          count--) {
        sendQuery(new Target(stageName, model.drawKey(random)));
      }
      directory.loop().schedule(random.nextLong(MAX_PAUSE_NANOS), this::sendQueries);
    }

    private void sendQuery(Target target) {
      int minSequence =
          Math.max(
              committedSequences.getOrDefault(target, 0),
              model.getReadSequence(target.stageName, target.key));
      AsyncStateReader reader =
          readersByStage.computeIfAbsent(
              target.stageName, name -> new AsyncStateReader(directory, jobName, name, List.of()));
      BooleanSupplier overlapsStop = administrator.watchStops(jobName);
      // The check is an action of its own, because a future would swallow a violation.
      Futures.onCompletion(
          reader.readState(target.key),
          (state, cause) ->
              directory
                  .loop()
                  .execute(() -> checkAnswer(target, minSequence, overlapsStop, state, cause)));
    }

    private void checkAnswer(
        Target target,
        int minSequence,
        BooleanSupplier overlapsStop,
        KeyState state,
        @Nullable Throwable cause) {
      if (isStopped) {
        return;
      }
      if (cause == null) {
        int sequence =
            model.findSequence(target.stageName, target.key, parseState(state), minSequence);
        committedSequences.merge(target, sequence, Math::max);
        hasAnswer = true;
        return;
      }
      RequestException failure = RequestException.from(cause);
      lastFailure = failure.getMessage();
      boolean isRefusedByStop =
          failure.getCode().equals(TaskErrors.TASK_NOT_PROCESSING) && overlapsStop.getAsBoolean();
      if (!failure.isTransient()
          && !isRefusedByStop
          && !EXPECTED_CODES.contains(failure.getCode())) {
        throw new Violation("the query of " + target + " failed: " + lastFailure);
      }
    }
  }
}
