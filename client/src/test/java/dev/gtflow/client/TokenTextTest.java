package dev.gtflow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.read.HistoryRun;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TokenTextTest {
  private static final TaskId TASK = new TaskId(7, 2, 1);
  private static final Cursor CURSOR =
      new Cursor(Long.MAX_VALUE, 7, "billing", Map.of(TASK, 1L << 40));

  @Test
  void roundTripsAsUrlSafeText() {
    ResumeToken token =
        new ResumeToken(
            9, 7, "lines", "gateway", 1L << 33, Map.of(TASK, new StreamPosition(1L << 33, -5)));

    assertThat(CURSOR.encode()).matches("[A-Za-z0-9_-]+");
    assertThat(Cursor.decode(CURSOR.encode() + "\r\n")).isEqualTo(CURSOR);
    assertThat(ResumeToken.decode(token.encode())).isEqualTo(token);
  }

  @Test
  void decodesACursorOfVersion1() {
    Cursor cursor = Cursor.decode("AQIGY291bnRzAQICANgEJR0Z0w");

    TaskId task = new TaskId(1, 1, 0);
    assertThat(cursor)
        .isEqualTo(
            new Cursor(
                0, 1, "counts", Map.of(task, 300L), Map.of(task, HistoryRun.INITIAL_HISTORY_ID)));
  }

  @Test
  void decodesAResumeTokenOfVersion1() {
    ResumeToken.Version1 stored =
        new ResumeToken.Version1(7, "lines", "gateway", 3, Map.of(TASK, new StreamPosition(3, -5)));

    assertThat(ResumeToken.decode(TokenText.encode(ResumeToken.Version1.class, 1, stored)))
        .isEqualTo(new ResumeToken(0, 7, "lines", "gateway", 3, stored.positions()));
  }

  @Test
  void rejectsTruncatedOrChangedText() {
    String text = CURSOR.encode();
    for (int index = 0; index < text.length() - 1; index++) {
      String truncated = text.substring(0, index);
      String changed =
          truncated + (text.charAt(index) == 'A' ? 'B' : 'A') + text.substring(index + 1);
      assertThatThrownBy(() -> Cursor.decode(truncated))
          .isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> Cursor.decode(changed)).isInstanceOf(IllegalArgumentException.class);
    }
  }
}
