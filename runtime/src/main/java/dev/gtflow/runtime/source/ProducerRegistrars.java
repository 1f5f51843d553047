package dev.gtflow.runtime.source;

import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.task.TaskComponent;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The registrars of one source task or relay task, by source name. */
record ProducerRegistrars(Map<String, ProducerRegistrar> registrars) implements TaskComponent {
  ProducerRegistrar getRegistrar(SourcePartition partition) {
    ProducerRegistrar registrar = registrars.get(partition.sourceName());
    if (registrar == null) {
      throw new RequestException(
          ProducerErrors.UNKNOWN_SOURCE,
          "task " + partition.task() + " has no source \"" + partition.sourceName() + "\"");
    }
    return registrar;
  }

  @Override
  public void close() {
    registrars.values().forEach(ProducerRegistrar::close);
  }

  @Override
  public CompletableFuture<Void> finishRestore() {
    registrars.values().forEach(ProducerRegistrar::finishRestore);
    return CompletableFuture.completedFuture(null);
  }
}
