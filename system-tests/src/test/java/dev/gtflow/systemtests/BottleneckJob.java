package dev.gtflow.systemtests;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Reads lines with a key, and has the bottleneck that the parameter {@code kind} names. */
public final class BottleneckJob implements Job {
  record Reading(String gateway, String key, long millis) {}

  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> OUTPUT = new Output<>("output", Codecs.STRING);

  /** Old objects that stay reachable make each full collection long. */
  private static final List<long[]> RETAINED = new ArrayList<>();

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    String kind = parameters.getString("kind", "none");
    if (kind.equals("event-time")) {
      defineEventTimeStage(pipeline);
      return;
    }
    Flow<String, KeyOrdered, ExactlyOnce> keys =
        pipeline.readLines("lines", KEY, ',', 0).map("parse", Codecs.STRING, Object::toString);
    if (kind.equals("call")) {
      Executor service = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);
      keys =
          keys.keyBy(KEY, key -> key)
              .mapAsync(
                  "lookup",
                  Codecs.STRING,
                  AsyncOptions.of(4, Duration.ofSeconds(10)),
                  (key, id) -> CompletableFuture.supplyAsync(() -> key, service));
    }
    keys.keyBy(KEY, key -> key)
        .process(
            "profile",
            Guarantee.orderedBy(KEY).exactlyOnce(),
            context -> createProfiler(context, kind.equals("state") ? 4000 : 16),
            OUTPUT)
        .get(OUTPUT)
        .filter("score", key -> runWork(kind))
        .map("format", Codecs.STRING, key -> "<b>" + key + "</b>")
        .writeTo("results", Guarantee.unordered().exactlyOnce());
  }

  private static void defineEventTimeStage(Pipeline pipeline) {
    pipeline
        .readEvents(
            "lines",
            RecordFormat.ofJson(Reading.class),
            "gateway",
            Completeness.of(reading -> Instant.ofEpochMilli(reading.millis), List.of("north")))
        .keyBy(KEY, Reading::key)
        .process(
            "score",
            Codecs.STRING,
            (context, output) -> reading -> output.emit(reading.key + runWork("compute")))
        .writeTo("results", Guarantee.unordered().exactlyOnce());
  }

  private static OneInputOperator<String> createProfiler(KeyedContext<String> context, int size) {
    ValueState<byte[]> profile = context.getValueState("profile", Codecs.BYTES);
    Emitter<String> output = context.getEmitter(OUTPUT);
    return key -> {
      if (profile.getOrDefault(new byte[0]).length == 0) {
        byte[] bytes = new byte[size];
        ThreadLocalRandom.current().nextBytes(bytes);
        profile.set(bytes);
      }
      output.emit(key);
    };
  }

  private static boolean runWork(String kind) {
    switch (kind) {
      case "compute" -> {
        long endNanos = System.nanoTime() + 2_000_000;
        while (System.nanoTime() < endNanos) {
          Thread.onSpinWait();
        }
      }
      case "blocked" -> LockSupport.parkNanos(20_000_000);
      case "collector" -> replaceRetainedObjects();
      default -> {}
    }
    return true;
  }

  private static void replaceRetainedObjects() {
    synchronized (RETAINED) {
      for (int count = 0; count < 2000; count++) {
        if (RETAINED.size() < 3_000_000) {
          RETAINED.add(new long[2]);
        } else {
          RETAINED.set(ThreadLocalRandom.current().nextInt(RETAINED.size()), new long[2]);
        }
      }
    }
  }
}
