package dev.gtflow.simulation;

import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a sink with one reader, whose order is the reference for readers that share the sink. */
final class WholeSink {
  private WholeSink() {}

  static CompletableFuture<List<SinkBatch>> readBatches(
      Simulator simulator, SimulatedCluster cluster, String jobName, String sinkName) {
    AsyncReader reader =
        new AsyncReader(
            cluster.connect(cluster.startClient(Permission.READ)),
            jobName,
            sinkName,
            ReaderOptions.TO_END);
    return collectBatches(simulator, reader, new ArrayList<>());
  }

  private static CompletableFuture<List<SinkBatch>> collectBatches(
      Simulator simulator, AsyncReader reader, List<SinkBatch> batches) {
    return reader
        .readNext()
        .thenComposeAsync(
            batch -> {
              batch.ifPresent(batches::add);
              return batch.isEmpty()
                  ? CompletableFuture.completedFuture(batches)
                  : collectBatches(simulator, reader, batches);
            },
            action -> simulator.schedule(0, action));
  }
}
