package dev.gtflow.runtime.source;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import dev.gtflow.runtime.task.TaskContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** The positions of a relay task's HTTP producers for one source, which age like any others. */
public final class HttpProducerTable {
  /** Its epoch records that the source's partitions have reserved the id for HTTP. */
  private static final Registration RESERVED =
      new Registration(Kind.HTTP, 1, 0, ProducerRequest.NO_GRANT);

  private final ProducerTable table;
  private final ProducerRegistrar registrar;

  /**
   * Adds the table to the task's checkpoints.
   *
   * @param boundaryFinder returns the earlier positions that are archived with an idle id
   * @param archiveListener receives the id after that
   */
  public HttpProducerTable(
      TaskContext context,
      String sourceName,
      SourceSettings settings,
      Metrics metrics,
      MemoryBudget archiveMemory,
      Function<String, Set<StreamPosition>> boundaryFinder,
      Consumer<String> archiveListener) {
    table =
        new ProducerTable(
            settings.maxProducerCount(),
            archiveMemory,
            context::getFeatureLevel,
            PositionConverter.WHOLE_STREAM,
            entry -> {
              if (entry.isArchived && !isActive(entry.id)) {
                archiveListener.accept(entry.id);
              }
            });
    table.setBoundaryFinder(boundaryFinder);
    registrar = new ProducerRegistrar(context, table, metrics.getStaleEpochCounter("source"));
    context.addParticipant("relay-producers/" + sourceName, table);
  }

  /** Lets clients list and retire the ids in a task's tables, given by source name. */
  public static void addComponent(TaskContext context, Map<String, HttpProducerTable> tables) {
    Map<String, ProducerRegistrar> registrars = new LinkedHashMap<>();
    tables.forEach((name, producers) -> registrars.put(name, producers.registrar));
    context.addComponent(new ProducerRegistrars(registrars));
  }

  /**
   * Returns a producer's position, which may not be durable yet, or throws if it is retired.
   *
   * @param isReserved whether the caller has reserved the id at the source's partitions
   * @return empty if the id must be reserved first
   */
  public Optional<StreamPosition> findPosition(String producerId, boolean isReserved) {
    ProducerEntry entry = table.findAnyEntry(producerId);
    if (entry != null && entry.registration.kind() == Kind.RETIRED) {
      throw ProducerErrors.createRetiredError(producerId);
    }
    if (entry != null && entry.registration.equals(RESERVED)) {
      table.recordContact(entry);
      return Optional.of(entry.received.getSentPrefix());
    }
    return isReserved
        ? Optional.of(table.register(producerId, RESERVED).received.getSentPrefix())
        : Optional.empty();
  }

  /** Returns whether any id is neither archived nor retired. */
  public boolean hasActiveProducer() {
    return table.streamEntries().anyMatch(entry -> entry.registration.kind() == Kind.HTTP);
  }

  public List<StreamPosition> listArchivedBoundaries(String producerId) {
    return table.listArchivedBoundaries(producerId);
  }

  public long getDurableCount(String producerId) {
    return requireNonNull(table.findAnyEntry(producerId)).durable.sequence();
  }

  /** Moves a position that {@link #findPosition} has just returned. */
  public void setPosition(String producerId, StreamPosition position) {
    ProducerEntry entry = requireNonNull(table.findEntry(producerId));
    entry.received = new ProducerPosition(position);
    entry.processed = entry.received;
    table.markChanged(entry);
  }

  /** Restores a position from format 1 of the relay's section, which did not record retirement. */
  public void restorePosition(String producerId, StreamPosition position) {
    table.restoreRow(
        new ProducerTable.Row(
            producerId,
            Registration.createWithoutGrant(Kind.HTTP),
            position,
            0,
            false,
            0,
            Optional.empty()),
        /* isConverted= */ true);
  }

  private boolean isActive(String producerId) {
    return table.findEntry(producerId) != null;
  }
}
