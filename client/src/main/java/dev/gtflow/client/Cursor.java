package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A position in one sink. It stays valid across failovers, upgrades and repartitioning.
 *
 * @param offsets the next offset of each partition; an absent partition is at offset 0, and {@link
 *     ReadRequest#EARLIEST} marks one that a reader without a cursor has not reached yet
 */
public record Cursor(long jobId, String sinkName, Map<TaskId, Long> offsets) {
  private static final int FORMAT_VERSION = 1;

  public Cursor {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
  }

  /** Parses the result of {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static Cursor decode(String text) {
    return TokenText.decode(Cursor.class, FORMAT_VERSION, text);
  }

  /** Returns URL-safe text. */
  public String encode() {
    return TokenText.encode(Cursor.class, FORMAT_VERSION, this);
  }

  /** Throws a {@link RequestException} if this is a cursor of another sink or job. */
  public void checkSink(long expectedJobId, String expectedSinkName) {
    if (jobId != expectedJobId || !sinkName.equals(expectedSinkName)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for sink \"%s\" of job %s, not sink \"%s\" of job %s"
              .formatted(sinkName, jobId, expectedSinkName, expectedJobId));
    }
  }
}
