package dev.gtflow.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.server.access.Caller;
import dev.gtflow.server.relay.KafkaBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Serves the produce requests of one connection. */
final class ProduceHandler {
  /** Clients close a connection after 30 s without a response, and then learn no cause. */
  private static final int MAX_TIMEOUT_MILLIS = 25_000;

  /** A response follows two checkpoints, so a shorter timeout could never succeed. */
  private static final int MIN_TIMEOUT_MILLIS = 5_000;

  /** Bounds how long one client can delay idle timers after a node has failed. */
  private static final int MAX_RETRY_MILLIS = 300_000;

  /** The memory of a batch's objects here and in its call. */
  private static final int BATCH_OVERHEAD_BYTES = 512;

  /** An idempotent producer has at most this many unanswered requests on a connection. */
  private static final int MAX_IN_FLIGHT_COUNT = 5;

  /** A request with unfinished batches. */
  private static final class Request {
    final ProduceResponseData response = new ProduceResponseData();
    final Consumer<ProduceResponseData> responder;
    final long startNanos;

    /** As the client states it. */
    final int timeoutMillis;

    /** Starts at 1, so that the request cannot end while its batches are being added. */
    int openCount = 1;

    Request(Consumer<ProduceResponseData> responder, long startNanos, int timeoutMillis) {
      this.responder = responder;
      this.startNanos = startNanos;
      this.timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, timeoutMillis);
    }

    boolean hasExpired(long nowNanos) {
      return nowNanos - startNanos
          >= MILLISECONDS.toNanos(Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS));
    }

    /** librdkafka waits for twice the timeout by default, and then needs new metadata. */
    int computeRetryMillis() {
      return (int) Math.min(2L * timeoutMillis + MIN_TIMEOUT_MILLIS, MAX_RETRY_MILLIS);
    }
  }

  private final KafkaPort port;
  private final Runnable progressListener;
  private final Map<SourcePartition, RelayLane> lanesByRelay = new LinkedHashMap<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private long pendingBytes;

  ProduceHandler(KafkaPort port, Runnable progressListener) {
    this.port = port;
    this.progressListener = progressListener;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Passes the response to {@code responder}, possibly before it returns. */
  void handleRequest(
      Caller caller,
      String clientName,
      ProduceRequestData data,
      Consumer<ProduceResponseData> responder) {
    Request request = new Request(responder, port.loop.nowNanos(), data.timeoutMs());
    requests.add(request);
    port.decoder.startRequest();
    for (TopicProduceData topic : data.topicData()) {
      TopicProduceResponse topicResponse = new TopicProduceResponse().setName(topic.name());
      request.response.responses().add(topicResponse);
      for (PartitionProduceData partition : topic.partitionData()) {
        // A source keeps no log, so its records have no offsets.
        PartitionProduceResponse result =
            new PartitionProduceResponse().setIndex(partition.index()).setBaseOffset(-1);
        topicResponse.partitionResponses().add(result);
        try {
          submitBatch(caller, clientName, topic.name(), partition, request, result);
        } catch (ApiException e) {
          port.reportRefusal(clientName, topic.name() + ": " + e.getMessage());
          result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
        }
      }
    }
    finishPart(request);
  }

  /** Ends all requests once one has timed out, since later batches depend on earlier ones. */
  void expireRequests() {
    if (!requests.isEmpty() && requests.element().hasExpired(port.loop.nowNanos())) {
      abortRequests(
          "the job has not acknowledged the records yet; \"gtflow status\" has the cause");
    }
  }

  void abortRequests(String message) {
    lanesByRelay.values().forEach(lane -> lane.abortBatches(message));
  }

  private void submitBatch(
      Caller caller,
      String clientName,
      String topicName,
      PartitionProduceData partition,
      Request request,
      PartitionProduceResponse result) {
    Topic topic = port.topics.getTopic(caller, topicName);
    KafkaBatch batch = decodeBatch(caller, topic, partition);
    RelayLane lane =
        lanesByRelay.computeIfAbsent(
            topic.selectRelay(partition.index()),
            relay ->
                new RelayLane(
                    port,
                    topic,
                    relay,
                    clientName,
                    request.computeRetryMillis(),
                    progressListener));
    MemoryBudget memory = port.getJobMemory(topic.jobName());
    int byteCount = batch.records().array().length + BATCH_OVERHEAD_BYTES;
    if (!memory.tryAcquireBytes(byteCount)) {
      lane.refuseBatch(
          batch,
          (error, message) -> result.setErrorCode(error.code()).setErrorMessage(message),
          "this node's buffer for the job is full");
      return;
    }
    request.openCount++;
    pendingBytes += byteCount;
    lane.addBatch(
        batch,
        /* mayOthersFollow= */ requests.size() < MAX_IN_FLIGHT_COUNT,
        (error, message) -> {
          memory.releaseBytes(byteCount);
          pendingBytes -= byteCount;
          if (error != Errors.NONE) {
            result.setErrorCode(error.code()).setErrorMessage(message);
          }
          finishPart(request);
        });
  }

  private KafkaBatch decodeBatch(Caller caller, Topic topic, PartitionProduceData partition) {
    if (partition.index() < 0 || partition.index() >= topic.getPartitionCount()) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(
          "the topic has %d partitions, and so no partition %d"
              .formatted(topic.getPartitionCount(), partition.index()));
    }
    if (!(partition.records() instanceof MemoryRecords records)) {
      throw new InvalidRecordException("the partition has no batch");
    }
    KafkaBatch batch = port.decoder.decodeBatch(topic, partition.index(), records);
    try {
      caller.requireKeys(topic.source().keyRule(), batch.records());
    } catch (RequestException e) {
      throw Errors.TOPIC_AUTHORIZATION_FAILED.exception(e.getMessage());
    }
    return batch;
  }

  private void finishPart(Request request) {
    if (--request.openCount == 0) {
      requests.remove(request);
      request.responder.accept(request.response);
    }
  }
}
