package dev.gtflow.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.LineEncoder;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to one source, exactly once and in order, through any failures. Thread-safe.
 *
 * <p>Sending copies the record into a buffer that the network thread takes over as a whole, and
 * blocks only while too much is unacknowledged. Every method throws a {@link RequestException}
 * after a permanent failure.
 */
public final class Producer implements AutoCloseable {
  private static final int MAX_HANDOVER_BYTES = 4 << 20;
  private static final int MAX_WIDE_HANDOVER_BYTES = 16 << 20;
  private static final long HANDOVER_GRID_NANOS = MILLISECONDS.toNanos(50);
  private static final long HANDOVER_LEAD_MILLIS = 20;

  /** From this linger on, there are so many producers that reading their batches takes a while. */
  private static final long MIN_SPREAD_LINGER_NANOS = MILLISECONDS.toNanos(250);

  private static final long NEXT_SEQUENCE = -1;
  private static final int SPREAD_SLOT_COUNT = 3;
  private static final long SPREAD_SLOT_MILLIS = 35;

  private final LoopBridge bridge;
  private final EventLoop loop;
  private final AsyncProducer producer;
  private final JobEndpoints.Endpoint source;
  private final SourceTypeChecker typeChecker;
  private final KeyExtractor keyExtractor;
  private final @Nullable ThreadLocal<LineEncoder> lineEncoders;
  private final long spreadMillis =
      ThreadLocalRandom.current().nextInt(SPREAD_SLOT_COUNT) * SPREAD_SLOT_MILLIS;
  private final boolean isWide;
  private final boolean hasOwnSequences;
  private final int handoverBytes;
  private final long previouslyStoredCount;
  private final Object lock = new Object();

  // Guarded by lock.
  private RecordBuffer buffer = new RecordBuffer();
  private long minSequence;
  private int lastTag;
  private long handoverCount;
  private boolean isHandoverDue;
  private long lingerNanos;
  private Cancellable lingerTimer = Cancellable.NONE;
  private @Nullable RequestException failure;

  /** A race only repeats the check. */
  private boolean hasCheckedFirstRecord;

  /** Used on the loop only. */
  private RecordBuffer spareBuffer = new RecordBuffer();

  /** Wraps an open producer, on its loop. */
  Producer(LoopBridge bridge, EventLoop loop, AsyncProducer producer, ProducerOptions options) {
    this.bridge = bridge;
    this.loop = loop;
    this.producer = producer;
    source = producer.getSource();
    typeChecker = new SourceTypeChecker(source, producer.listSchemaChanges());
    keyExtractor = source.keyRule().createKeyExtractor();
    SourceKeyRule rule = source.keyRule();
    lineEncoders =
        rule.isParsedByProducers()
            ? ThreadLocal.withInitial(() -> rule.createLineEncoder().orElseThrow())
            : null;
    previouslyStoredCount = producer.getOverlapCount();
    hasOwnSequences = options.hasOwnSequences();
    minSequence = producer.getAcknowledgedCount();
    isWide = producer.hasWideFanOut();
    int maxHandoverBytes = isWide ? MAX_WIDE_HANDOVER_BYTES : MAX_HANDOVER_BYTES;
    handoverBytes = (int) Math.max(1, Math.min(maxHandoverBytes, options.bufferBytes() / 4));
    lingerNanos = producer.computeLingerNanos();
    producer.setCapacityListener(this::handOverIfDue);
    Futures.onCompletion(
        bridge.submit(loop, producer::whenClosed),
        (unused, cause) -> {
          synchronized (lock) {
            failure =
                cause == null ? AsyncProducer.createClosedError() : RequestException.from(cause);
            lock.notifyAll();
          }
        });
  }

  /** Returns whether the source takes text and finds its keys itself. */
  public boolean acceptsLines() {
    return source.acceptsLines();
  }

  /** Returns how a line names its event-time producer, if the job follows such producers' marks. */
  public Optional<SourceKeyRule> findEventTimeProducerRule() {
    return Optional.of(source.keyRule()).filter(rule -> source.isKeyEventTimeProducer());
  }

  /** Returns the format of a source of JSON or CSV. */
  public Optional<SourceFormat> findFormat() {
    return source.keyRule().format();
  }

  /** Returns the rule of a source that takes binary records. */
  public Optional<SourceKeyRule> findBinaryRule() {
    return Optional.of(source.keyRule()).filter(SourceKeyRule::takesBinaryRecords);
  }

  /**
   * Returns how many records after the resume point earlier instances had stored, or at least begun
   * to.
   */
  public long getPreviouslyStoredCount() {
    return previouslyStoredCount;
  }

  /**
   * Returns the furthest position of any hash range when this producer was opened. With {@link
   * #sendNumbered}, it has the number after one record, and that record's tag.
   */
  public StreamPosition getLatestStoredPosition() {
    return bridge.compute(loop, () -> producer.getLatestStoredPosition().getSentPrefix());
  }

  /** Returns a number below which the source had all records when this producer was opened. */
  public long getLowestStoredSequence() {
    return bridge.compute(loop, producer::getLowestStoredSequence);
  }

  /** For a caller with its own numbers that continues a position of format level 3 or lower. */
  public CountedRepeat createCountedRepeat() {
    return bridge.compute(
        loop,
        () ->
            new CountedRepeat(
                source.keyRule(), producer.getResumeToken(), producer.createCountedOverlap()));
  }

  /**
   * Sends one line, without its terminator, to a source of text. An empty one is a record too, so
   * that {@link ResumeToken#recordCount} counts the calls.
   */
  public void sendLine(String line) {
    typeChecker.checkCodec(Codecs.TEXT);
    byte[] record = Text.of(line).getArray();
    send(record, 0, record.length);
  }

  /**
   * Sends the records of a whole file to a source of text, as the command {@code send} does. For
   * CSV, this is the method that reads a header; single lines have the columns in declared order.
   */
  public void sendFile(InputStream content) throws IOException {
    typeChecker.checkCodec(Codecs.TEXT);
    RecordSplitter.splitRecords(
        content,
        findFormat(),
        (record, lineNumber) -> send(record.getArray(), record.getOffset(), record.getLength()));
  }

  /** Sends one value to a source without keys. */
  public <T> void send(Codec<T> codec, T value) {
    typeChecker.checkCodec(codec);
    byte[] record = Codecs.normalize(codec).encode(value);
    send(record, 0, record.length);
  }

  /** Sends one encoded record; for a source of text, a line without its terminator. */
  public void send(byte[] record, int offset, int length) {
    sendRecord(record, offset, length, NEXT_SEQUENCE, 0);
  }

  /**
   * Sends one encoded record of a producer {@linkplain ProducerOptions#withOwnSequences with its
   * own numbers}.
   *
   * @param sequence above the previous record's, and at least the resume token's record count
   * @param tag any value that {@link #getLatestStoredPosition} should return with this record
   */
  public void sendNumbered(long sequence, int tag, byte[] record) {
    sendRecord(record, 0, record.length, checkSequence(sequence), tag);
  }

  /** Like {@link #sendNumbered}, for a source whose producers supply the encoded {@code key}. */
  public void sendNumberedKeyed(long sequence, int tag, byte[] key, byte[] record) {
    typeChecker.checkEncodedKey(key);
    typeChecker.checkEncodedRecord(record, 0, record.length);
    addRecord(
        Partitioner.computeRoutingHash(key, 0, key.length),
        record,
        0,
        record.length,
        checkSequence(sequence),
        tag);
  }

  private static long checkSequence(long sequence) {
    if (sequence < 0 || sequence == Long.MAX_VALUE) {
      throw new IllegalArgumentException("sequence " + sequence + " must be from 0 to 2^63 - 2");
    }
    return sequence;
  }

  private void sendRecord(byte[] record, int offset, int length, long sequence, int tag) {
    typeChecker.checkEncodedRecord(record, offset, length);
    if (!hasCheckedFirstRecord) {
      typeChecker.checkFirstRecord(Text.wrap(record, offset, length));
      hasCheckedFirstRecord = true;
    }
    if (lineEncoders == null) {
      addRecord(
          keyExtractor.computeRoutingHash(record, offset, length),
          record,
          offset,
          length,
          sequence,
          tag);
      return;
    }
    LineEncoder encoder = lineEncoders.get();
    Text encoded = encoder.encodeLine(Text.wrap(record, offset, length));
    Text key = encoder.getKey();
    addRecord(
        Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength()),
        encoded.getArray(),
        encoded.getOffset(),
        encoded.getLength(),
        sequence,
        tag);
  }

  /** Sends one value to a source whose producers supply the key. */
  public <K, T> void sendKeyed(Codec<K> keyCodec, K key, Codec<T> codec, T value) {
    typeChecker.checkKeyCodec(keyCodec);
    typeChecker.checkCodec(codec);
    byte[] keyBytes = keyCodec.encode(key);
    byte[] record = Codecs.normalize(codec).encode(value);
    addRecord(
        Partitioner.computeRoutingHash(keyBytes, 0, keyBytes.length),
        record,
        0,
        record.length,
        NEXT_SEQUENCE,
        0);
  }

  /**
   * Blocks until everything sent so far is acknowledged.
   *
   * @throws RequestException also if an earlier instance with this producer id sent different or
   *     more records
   */
  public void flush() {
    handOverBuffer();
    bridge.await(loop, producer::flush);
  }

  /**
   * Like {@link #flush}, but does not wait for acknowledgments. Call it when you hold input back
   * until they arrive, so that idle timers wait too.
   */
  public CompletableFuture<?> startFlush() {
    handOverBuffer();
    return bridge.submit(loop, producer::flush);
  }

  /**
   * Throws like {@link #flush} if an earlier instance sent different or more records, but waits for
   * no acknowledgment.
   */
  public void requireCompleteRepeat() {
    handOverBuffer();
    if (bridge.compute(
        loop,
        () -> producer.getOverlapCount() > 0 || producer.whenClosed().isCompletedExceptionally())) {
      flush();
    }
  }

  private void handOverBuffer() {
    synchronized (lock) {
      if (buffer.getRecordCount() > 0) {
        loop.execute(this::requestHandover);
        waitForHandover();
      }
    }
  }

  /** Throws the producer's permanent failure, if any, for a caller that has nothing to send. */
  public void throwIfFailed() {
    synchronized (lock) {
      if (failure != null) {
        throw failure;
      }
    }
  }

  /** Returns the length of the acknowledged prefix, counted from the producer id's first record. */
  public long getAcknowledgedCount() {
    return bridge.compute(loop, producer::getAcknowledgedCount);
  }

  /** Returns the token with which a new instance continues after the acknowledged prefix. */
  public ResumeToken getResumeToken() {
    return bridge.compute(loop, producer::getResumeToken);
  }

  /** Flushes, unless the producer has already ended, and then ends it. */
  @Override
  public void close() {
    try {
      flush();
    } catch (RequestException e) {
      if (!e.getCode().equals(AsyncProducer.CLOSED)) {
        // A copy, because try-with-resources cannot suppress an exception with itself.
        throw new RequestException(e.getCode(), e.getMessage());
      }
    } finally {
      abort();
    }
  }

  /** Ends the producer without flushing. Unacknowledged records may or may not be stored. */
  public void abort() {
    endProducer(producer::close);
  }

  /**
   * Flushes, ends the producer and makes the source delete its id. Call it only for an id that will
   * never be used again, since its records would no longer be recognized as repeats.
   */
  public void releaseId() {
    flush();
    endProducer(() -> producer.close(/* releasesId= */ true));
  }

  private void endProducer(Runnable closeAction) {
    bridge
        .submit(
            loop,
            () -> {
              closeAction.run();
              return producer.whenClosed();
            })
        .handle((unused, cause) -> true)
        .join();
  }

  private void addRecord(
      int routingHash, byte[] record, int offset, int length, long sequence, int tag) {
    if (hasOwnSequences == (sequence == NEXT_SEQUENCE)) {
      throw new IllegalStateException(
          "use sendNumbered exactly if the options have withOwnSequences");
    }
    synchronized (lock) {
      while (failure != null || buffer.getByteCount() >= handoverBytes) {
        waitForHandover();
      }
      if (hasOwnSequences && sequence < minSequence) {
        throw new IllegalArgumentException(
            "sequence " + sequence + " must be at least " + minSequence);
      }
      buffer.addRecord(routingHash, record, offset, length);
      if (hasOwnSequences) {
        buffer.setLastSequence(sequence);
        minSequence = sequence + 1;
        lastTag = tag;
      }
      if (buffer.getByteCount() >= handoverBytes) {
        loop.execute(this::requestHandover);
      } else if (buffer.getRecordCount() == 1) {
        lingerTimer = loop.schedule(computeHandoverDelayNanos(), this::requestHandover);
      }
    }
  }

  /**
   * Rounds the linger down to a grid on the wall clock, so that producers share socket writes and
   * the nodes' wake-ups. The grid leads the tasks' checkpoints, which fall on round times.
   */
  private long computeHandoverDelayNanos() {
    boolean isSpread = !isWide && lingerNanos >= MIN_SPREAD_LINGER_NANOS;
    long gridNanos =
        Math.max(1, isWide || isSpread ? lingerNanos : Math.min(lingerNanos, HANDOVER_GRID_NANOS));
    long leadMillis = HANDOVER_LEAD_MILLIS + (isSpread ? spreadMillis : 0);
    long nowNanos = MILLISECONDS.toNanos(System.currentTimeMillis() + leadMillis);
    return lingerNanos - (nowNanos + lingerNanos) % gridNanos;
  }

  private void waitForHandover() {
    long previousCount = handoverCount;
    try {
      while (failure == null && handoverCount == previousCount) {
        lock.wait();
      }
    } catch (InterruptedException e) {
      throw LoopBridge.convertInterrupt();
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void requestHandover() {
    synchronized (lock) {
      isHandoverDue = buffer.getRecordCount() > 0;
    }
    handOverIfDue();
  }

  private void handOverIfDue() {
    RecordBuffer records;
    int tag;
    synchronized (lock) {
      if (!isHandoverDue || !producer.hasCapacity()) {
        return;
      }
      records = buffer;
      tag = lastTag;
      buffer = spareBuffer;
      isHandoverDue = false;
      handoverCount++;
      lingerTimer.cancel();
      lingerNanos = producer.computeLingerNanos();
      lock.notifyAll();
    }
    producer.append(records, tag);
    records.clear();
    spareBuffer = records;
  }
}
