package dev.gtflow.server.relay;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.env.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Which accepted records of each HTTP producer are not known to be stored: those of unfinished
 * transfers, and those that were lost with an earlier relay. See journal/http-relay.md.
 */
final class TransferTable {
  /**
   * The changes, or in a snapshot everything.
   *
   * @param missingRecords by producer id; a value without bits removes the entry
   */
  record Section(
      boolean isSnapshot,
      List<Transfer> transfers,
      List<Long> finishedNumbers,
      Map<String, MissingRecords> missingRecords) {}

  private record Waiter(long recordCount, Runnable action) {}

  private static final class Progress {
    final List<OpenTransfer> transfers = new ArrayList<>(1);
    final List<Waiter> waiters = new ArrayList<>(1);
  }

  private static final class OpenTransfer {
    final Transfer transfer;
    int openPartCount;

    OpenTransfer(Transfer transfer) {
      this.transfer = transfer;
    }
  }

  private final Map<Long, OpenTransfer> transfersByNumber = new LinkedHashMap<>();
  private final Map<String, MissingRecords> missingByProducer = new LinkedHashMap<>();

  /** Only of producers with an unfinished transfer. */
  private final Map<String, Progress> progressByProducer = new HashMap<>();

  /**
   * Repeats that had no missing record. Each counts as unfinished until its change of the missing
   * records is durable, because a successor would otherwise ask for its records again.
   */
  private final List<OpenTransfer> emptyTransfers = new ArrayList<>();

  private Section changes = createEmptySection();
  private long nextNumber;

  /** Transfers with lower numbers are those of earlier relays. */
  private long firstOwnNumber;

  Optional<MissingRecords> findMissingRecords(String producerId) {
    return Optional.ofNullable(missingByProducer.get(producerId));
  }

  /** Returns whether more of the producer's records may turn out to be missing. */
  boolean hasInheritedTransfer(String producerId) {
    Progress progress = progressByProducer.get(producerId);
    return progress != null && progress.transfers.get(0).transfer.number() < firstOwnNumber;
  }

  /** Returns the sequence below which all accepted records are stored. */
  long getStoredLimit(String producerId) {
    long limit =
        findMissingRecords(producerId).map(MissingRecords::firstSequence).orElse(Long.MAX_VALUE);
    Progress progress = progressByProducer.get(producerId);
    if (progress != null) {
      for (OpenTransfer open : progress.transfers) {
        limit = Math.min(limit, open.transfer.firstSequence());
      }
    }
    return limit;
  }

  /**
   * Runs {@code action} when the first {@code recordCount} records, none of them missing, are
   * stored.
   */
  Cancellable awaitRecords(String producerId, long recordCount, Runnable action) {
    if (getStoredLimit(producerId) >= recordCount) {
      action.run();
      return Cancellable.NONE;
    }
    List<Waiter> waiters = requireNonNull(progressByProducer.get(producerId)).waiters;
    Waiter waiter = new Waiter(recordCount, action);
    waiters.add(waiter);
    return () -> waiters.remove(waiter);
  }

  long takeNumber() {
    return nextNumber++;
  }

  /**
   * Adds a transfer that includes all missing records below {@code endSequence}, and returns its
   * parts.
   */
  List<Transfer.Part> addTransfer(Transfer transfer, long endSequence) {
    findMissingRecords(transfer.producerId())
        .ifPresent(
            missing ->
                changeMissingRecords(transfer.producerId(), missing.removeBefore(endSequence)));
    OpenTransfer open = new OpenTransfer(transfer);
    if (transfer.partitions().length == 0) {
      emptyTransfers.add(open);
    } else {
      transfersByNumber.put(transfer.number(), open);
      changes.transfers().add(transfer);
    }
    return trackParts(open);
  }

  /** Finishes an inherited part, given all that its partition has stored from earlier relays. */
  void resolvePart(Transfer.Part part, long storedCount) {
    Transfer transfer = part.transfer();
    if (storedCount < part.getEndCount()) {
      MissingRecords lost =
          MissingRecords.create(transfer.firstSequence(), part.findMissingRecords(storedCount));
      changeMissingRecords(
          transfer.producerId(),
          findMissingRecords(transfer.producerId()).map(lost::mergeWith).orElse(lost));
      // Other records will take these positions of the stream.
      transfer.endCounts()[part.index()] = 0;
      changes.transfers().add(transfer);
    }
    finishPart(part);
  }

  void finishPart(Transfer.Part part) {
    Transfer transfer = part.transfer();
    OpenTransfer open = requireNonNull(transfersByNumber.get(transfer.number()));
    if (--open.openPartCount > 0) {
      return;
    }
    transfersByNumber.remove(transfer.number());
    changes.finishedNumbers().add(transfer.number());
    finishTransfer(open);
  }

  /** Returns the action for when the changes so far are durable. */
  Runnable takeDurabilityAction() {
    List<OpenTransfer> written = List.copyOf(emptyTransfers);
    emptyTransfers.clear();
    return () -> written.forEach(this::finishTransfer);
  }

  private void finishTransfer(OpenTransfer open) {
    Transfer transfer = open.transfer;
    Progress progress = requireNonNull(progressByProducer.get(transfer.producerId()));
    progress.transfers.remove(open);
    if (progress.transfers.isEmpty()) {
      progressByProducer.remove(transfer.producerId());
    }
    long storedLimit = getStoredLimit(transfer.producerId());
    for (Waiter waiter : List.copyOf(progress.waiters)) {
      if (waiter.recordCount() <= storedLimit) {
        progress.waiters.remove(waiter);
        waiter.action().run();
      }
    }
  }

  boolean hasChanges() {
    return !changes.transfers().isEmpty()
        || !changes.finishedNumbers().isEmpty()
        || !changes.missingRecords().isEmpty();
  }

  /** Returns a section that must be encoded before the next change. */
  Section takeSection(boolean isSnapshot) {
    Section section =
        isSnapshot
            ? new Section(
                /* isSnapshot= */ true,
                transfersByNumber.values().stream().map(open -> open.transfer).toList(),
                List.of(),
                missingByProducer)
            : changes;
    changes = createEmptySection();
    return section;
  }

  void restoreSection(Section section) {
    if (section.isSnapshot()) {
      transfersByNumber.clear();
      missingByProducer.clear();
    }
    for (Transfer transfer : section.transfers()) {
      transfersByNumber.put(transfer.number(), new OpenTransfer(transfer));
      nextNumber = Math.max(nextNumber, transfer.number() + 1);
    }
    section.finishedNumbers().forEach(transfersByNumber::remove);
    section.missingRecords().forEach(this::putMissingRecords);
  }

  /** Returns the inherited parts, each of which needs {@link #resolvePart}. */
  List<Transfer.Part> finishRestore() {
    firstOwnNumber = nextNumber;
    List<Transfer.Part> parts = new ArrayList<>();
    transfersByNumber.values().forEach(open -> parts.addAll(trackParts(open)));
    return parts;
  }

  private List<Transfer.Part> trackParts(OpenTransfer open) {
    List<Transfer.Part> parts = open.transfer.listOpenParts();
    open.openPartCount = parts.size();
    progressByProducer
        .computeIfAbsent(open.transfer.producerId(), unused -> new Progress())
        .transfers
        .add(open);
    return parts;
  }

  private void changeMissingRecords(String producerId, MissingRecords missing) {
    changes.missingRecords().put(producerId, missing);
    putMissingRecords(producerId, missing);
  }

  private void putMissingRecords(String producerId, MissingRecords missing) {
    if (missing.bits().isEmpty()) {
      missingByProducer.remove(producerId);
    } else {
      missingByProducer.put(
          producerId, new MissingRecords(missing.firstSequence(), missing.bits().compact()));
    }
  }

  private static Section createEmptySection() {
    return new Section(
        /* isSnapshot= */ false, new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>());
  }
}
