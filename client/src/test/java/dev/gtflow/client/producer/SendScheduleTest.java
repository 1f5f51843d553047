package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendScheduleTest {
  @ParameterizedTest
  @CsvSource({
    "50, false, 0, 30 80 130 180 230",
    "50, false, 250, 30 130 230 280 380",
    "50, false, 300, 30 80 180 280 330",
    "50, false, 100, 30 80 130 180 230",
    "100, false, 250, 80 180 280 380 480",
    "350, true, 350, 330 680 1030 1380 1730"
  })
  void aContinuousProducerSendsAtTheseTimes(
      long lingerMillis, boolean isWide, long intervalMillis, String expectedMillis) {
    SendSchedule schedule =
        new SendSchedule(
            MILLISECONDS.toNanos(lingerMillis), isWide, MILLISECONDS.toNanos(intervalMillis));
    StringJoiner sendTimes = new StringJoiner(" ");
    long nowMillis = 0;
    for (int index = 0; index < 5; index++) {
      nowMillis += 1 + NANOSECONDS.toMillis(schedule.computeDelayNanos(nowMillis + 1));
      sendTimes.add(Long.toString(nowMillis));
    }

    assertThat(sendTimes).hasToString(expectedMillis);
  }
}
