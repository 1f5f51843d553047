package dev.gtflow.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.RequestChecksums.Comparison;
import dev.gtflow.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestChecksumsTest {
  private RequestChecksums history = new RequestChecksums();
  private final Map<String, StreamPosition> positions = new HashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifiesEveryRangeOfRecentRequestsAfterARestore(boolean isSnapshot) {
    addRecords("a", 5);
    addRecords("a", 1);
    addRecords("a", 6);
    if (isSnapshot) {
      history.beginSnapshot();
    }
    Bytes section = Bytes.concatenate(history.writeSection().parts());
    history = new RequestChecksums();
    history.restoreSection(section);

    for (int start = 0; start < 12; start++) {
      for (int end = start + 1; end < 15; end++) {
        assertThat(compareRecords("a", start, end, -1)).isEqualTo(Comparison.EQUAL);
        for (int changed = start; changed < Math.min(end, 12); changed++) {
          assertThat(compareRecords("a", start, end, changed)).isEqualTo(Comparison.DIFFERENT);
        }
      }
    }
  }

  @Test
  void oldRequestsAreUnknownUnlessTheRepeatReachesKnownPositions() {
    for (int index = 0; index < 300; index++) {
      addRecords("a", 2);
    }

    assertThat(compareRecords("a", 0, 2, -1)).isEqualTo(Comparison.UNKNOWN);
    assertThat(compareRecords("a", 2, 600, -1)).isEqualTo(Comparison.UNKNOWN);
    assertThat(compareRecords("a", 2, 600, 590)).isEqualTo(Comparison.DIFFERENT);
    assertThat(compareRecords("a", 0, 599, -1)).isEqualTo(Comparison.EQUAL);
  }

  @Test
  void otherProducersEvictRecordHashesButNotRequestBoundaries() {
    addRecords("a", 10);
    addRecords("a", 10);
    for (int index = 0; index < 8; index++) {
      addRecords("bulk" + index, 140_000);
    }

    assertThat(compareRecords("a", 10, 25, -1)).isEqualTo(Comparison.EQUAL);
    assertThat(compareRecords("a", 10, 16, 12)).isEqualTo(Comparison.UNKNOWN);
    assertThat(compareRecords("bulk7", 100_001, 100_003, -1)).isEqualTo(Comparison.EQUAL);
    history.beginSnapshot();
    assertThat(Bytes.concatenate(history.writeSection().parts()).length())
        .isLessThan(5 * RequestChecksums.MAX_HASH_COUNT);
  }

  @Test
  void restoredHistoryEvictsTheOldestHashesFirst() {
    addRecords("a", 10);
    for (int index = 0; index < 4; index++) {
      addRecords("bulk" + index, 120_000);
    }
    addRecords("a", 10);
    history.beginSnapshot();
    Bytes section = Bytes.concatenate(history.writeSection().parts());
    history = new RequestChecksums();
    history.restoreSection(section);

    addRecords("bulk4", 120_000);

    assertThat(compareRecords("a", 13, 25, -1)).isEqualTo(Comparison.EQUAL);
  }

  @Test
  void requestThatBeganWithAnOverlapCanBeRepeatedWithoutRecordHashes() {
    addRecords("a", 10);
    positions.put(
        "a",
        history.addRequest(
            "a", 5, positions.get("a"), new NumberedRecords(10, 10, encodeRecords(10, 20, -1))));
    for (int index = 0; index < 8; index++) {
      addRecords("bulk" + index, 140_000);
    }

    assertThat(compareRecords("a", 5, 20, -1)).isEqualTo(Comparison.EQUAL);
    assertThat(compareRecords("a", 5, 20, 6)).isEqualTo(Comparison.DIFFERENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 3})
  void consecutiveReplaysAreComparedAtTheFirstKnownPosition(int changedIndex) {
    for (int index = 0; index < 300; index++) {
      addRecords("a", 2);
    }

    List<Comparison> comparisons = new ArrayList<>();
    for (int start = 0; start < 600; start += 10) {
      NumberedRecords body =
          new NumberedRecords(start, 10, encodeRecords(start, start + 10, changedIndex));
      for (int attempt = 0; attempt < 2; attempt++) {
        comparisons.add(
            history.compareRepeat("a", body, positions.get("a"), List.of(), /* isReplay= */ true));
      }
    }

    assertThat(comparisons)
        .filteredOn(Comparison.DIFFERENT::equals)
        .hasSize(changedIndex < 0 ? 0 : 2);
  }

  @Test
  @KnownIssue(title = "replay=true skips old records unverified", failurePattern = "UNKNOWN")
  void firstDifferentReplayIsRefused() {
    for (int index = 0; index < 300; index++) {
      addRecords("a", 2);
    }
    NumberedRecords body = new NumberedRecords(2, 2, encodeRecords(2, 4, 3));

    assertThat(
            history.compareRepeat("a", body, positions.get("a"), List.of(), /* isReplay= */ true))
        .isEqualTo(Comparison.DIFFERENT);
  }

  private void addRecords(String producerId, int recordCount) {
    StreamPosition start = positions.getOrDefault(producerId, StreamPosition.START);
    Bytes records =
        encodeRecords((int) start.recordCount(), (int) start.recordCount() + recordCount, -1);
    positions.put(
        producerId,
        history.addRequest(
            producerId,
            start.recordCount(),
            start,
            new NumberedRecords(start.recordCount(), recordCount, records)));
  }

  private Comparison compareRecords(String producerId, int start, int end, int changedIndex) {
    return history.compareRepeat(
        producerId,
        new NumberedRecords(start, end - start, encodeRecords(start, end, changedIndex)),
        positions.get(producerId));
  }

  private static Bytes encodeRecords(int start, int end, int changedIndex) {
    WireWriter records = new WireWriter();
    for (int index = start; index < end; index++) {
      records.writeString(index == changedIndex ? "changed" : "r" + index);
    }
    return records.toBytes();
  }
}
