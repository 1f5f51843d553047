package dev.gtflow.server.admin;

import static dev.gtflow.api.Guarantee.orderedBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.simulator.SimulatedProcess;
import java.io.IOError;
import java.io.IOException;

/** Sums lines of the form {@code key,amount} by key. Its parameters stand for code changes. */
final class SumJob implements Job {
  record Sum(String key, long total) {
    Sum add(Sum other) {
      return new Sum(key, total + other.total);
    }
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    long factor = parameters.getLong("factor", 1);
    int radix = (int) parameters.getLong("radix", 10);
    String failingNodes = parameters.getString("failingNodes", "");
    boolean isDiskError = parameters.getBoolean("isDiskError", false);
    Key<String> key = Key.ofString("key");
    var amounts =
        pipeline
            .readLines("lines")
            .map(
                parameters.getString("parser", "parse"),
                Codecs.ofRecord(Sum.class),
                line -> {
                  failOnListedNodes(failingNodes, isDiskError);
                  String[] fields = line.toString().split(",", -1);
                  return new Sum(fields[0], factor * Long.parseLong(fields[1], radix));
                });
    if (parameters.getBoolean("hasGrandTotal", false)) {
      Key<String> constant = Key.ofString("constant");
      amounts
          .map("relabel", Codecs.ofRecord(Sum.class), amount -> new Sum("all", amount.total()))
          .keyBy(constant, Sum::key)
          .reduceCommutative("grand-total", Sum::add)
          .writeTo("grand-totals", orderedBy(constant).exactlyOnce());
    }
    amounts
        .keyBy(key, Sum::key)
        .reduceCommutative(parameters.getString("stage", "sum"), Sum::add)
        .writeTo("sums", orderedBy(key).exactlyOnce());
  }

  private static void failOnListedNodes(String nodeIds, boolean isDiskError) {
    if (SimulatedProcess.findRunning()
        .filter(process -> nodeIds.contains(process.getAddress().host()))
        .isPresent()) {
      throw isDiskError
          ? new IOError(new IOException("Input/output error"))
          : new NoClassDefFoundError("example/Missing");
    }
  }
}
