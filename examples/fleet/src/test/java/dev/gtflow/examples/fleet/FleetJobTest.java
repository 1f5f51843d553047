package dev.gtflow.examples.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.gtflow.api.codec.Text;
import dev.gtflow.testkit.JobTester;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FleetJobTest {
  private static final Text TRUCK = Text.of("T1");

  /** In jurisdiction 1, whose tax is 12 millicents per ml, and inside {@link #BOX}. */
  private static final String POSITION = "26,-124";

  private static final String BOX = "25,-125,27,-123";

  @Test
  void computesSegmentsTaxAndBilling() {
    runTest(
        tester -> {
          tester.sendLines("plans", "T1,7,C1,3," + BOX);
          tester.sendLines(
              "telemetry",
              "T1,4,1000,26,-124,5000,100,50,1,,7",
              " T1 ,5,2000,27,-123,5100,110,50,1,,7",
              "T1,6,9999,27.000001,-123,5130,115,50,1,,7",
              "T1,7,10000,25,-125,5135,115,50,0,,7");
          tester.flush();

          long orderHash = ((5 * 1_000_003L + 6) * 1_000_003 + 7) % (1L << 32);
          assertThat(readSegments(tester))
              .containsExactly(
                  new Segment(TRUCK, 1, 4, 6, 3, 1000, 9999, 1, 7, 130, 30, 15, orderHash),
                  new Segment(TRUCK, 2, 7, 7, 1, 10_000, 10_000, 1, 7, 5, 0, 0, 8));
          assertThat(tester.readSink("fuel-tax", FuelTax.class))
              .containsExactly(
                  new FuelTax(TRUCK, 1, 1, 130, 15, 180), new FuelTax(TRUCK, 2, 1, 5, 0, 0));
          assertThat(readBilling(tester))
              .containsExactly(
                  new BillingLine("C1", 1, TRUCK, 1, 300, 300),
                  new BillingLine("C1", 2, TRUCK, 2, 15, 315));
        });
  }

  @Test
  void neitherSortsNorDeduplicatesAndIgnoresCounterDecreases() {
    runTest(
        tester -> {
          String repeated = "T1,9,5000,0,0,100,100,0,1,,0";
          tester.sendLines(
              "telemetry",
              repeated,
              repeated,
              "T1,3,4000,0,0,10,10,0,1,,0",
              "T1,2,3000,0,0,10,14,0,0,,0");
          tester.flush();

          assertThat(readSegments(tester))
              .extracting(
                  Segment::firstSeq,
                  Segment::lastSeq,
                  Segment::eventCount,
                  Segment::startMs,
                  Segment::endMs)
              .containsExactly(tuple(9L, 2L, 4L, 5000L, 3000L));
          assertThat(tester.readSink("fuel-tax", FuelTax.class))
              .containsExactly(new FuelTax(TRUCK, 1, 0, 0, 4, 0));
          assertThat(readBilling(tester)).isEmpty();
        });
  }

  @Test
  void holdsOnlyTheTruckWhosePlanIsMissing() {
    runTest(
        tester -> {
          IntStream.range(0, 2000).forEach(index -> sendEvent(tester, "T1", index, true, 7));
          sendEvent(tester, "T1", 2000, false, 0);
          sendEvent(tester, "T2", 0, false, 0);
          tester.sendLines("plans", "T1,8,C1,1," + BOX, "T2,7,C1,1," + BOX);
          tester.advanceTime(Duration.ofDays(1));
          assertThat(readSegments(tester))
              .extracting(Segment::truckId)
              .containsExactly(Text.of("T2"));
          assertThat(tester.readSink("fuel-tax", FuelTax.class)).isEmpty();

          tester.sendLines("plans", "T1,7,C1,1," + BOX);
          tester.flush();
          assertThat(readSegments(tester))
              .extracting(Segment::planId, Segment::eventCount)
              .endsWith(tuple(7L, 2000L), tuple(0L, 1L));
        });
  }

  @Test
  void treatsALowerPlanAsNoneAndKeepsTheFirstOfEqualPlans() {
    runTest(
        tester -> {
          tester.sendLines("plans", "T1,5,C5,5," + BOX, "T1,5,other,1," + BOX, "T1,6,C6,6," + BOX);
          sendEvent(tester, "T1", 0, true, 5);
          sendEvent(tester, "T1", 1, true, 5);
          tester.flush();
          tester.sendLines("plans", "T1,5,other,1," + BOX);
          sendEvent(tester, "T1", 2, true, 4);
          sendEvent(tester, "T1", 3, true, 0);
          sendEvent(tester, "T1", 13, true, 5);
          sendEvent(tester, "T1", 113, true, 6);
          sendEvent(tester, "T1", 200, false, 5);
          tester.flush();

          assertThat(readSegments(tester))
              .extracting(Segment::planId)
              .containsExactly(5L, 0L, 5L, 6L, 0L);
          assertThat(readBilling(tester))
              .extracting(BillingLine::customerId, BillingLine::amountMillicents)
              .containsExactlyInAnyOrder(tuple("C5", 5L), tuple("C5", 50L), tuple("C6", 600L));
        });
  }

  @Test
  void billsRateZeroAndLargeAmountsButNotAnInvertedBox() {
    runTest(
        tester -> {
          tester.sendLines(
              "plans",
              "T1,1,free,0," + BOX,
              "T2,1,inverted,9,27,-123,25,-125",
              "T3,1,large,99999," + BOX);
          for (String truck : List.of("T1", "T2", "T3")) {
            sendEvent(tester, truck, 0, true, 1);
            sendEvent(tester, truck, 999_999_999_999L, false, 1);
          }
          tester.flush();

          assertThat(readBilling(tester))
              .extracting(BillingLine::customerId, BillingLine::amountMillicents)
              .containsExactlyInAnyOrder(
                  tuple("free", 0L), tuple("large", 99_998_999_999_900_001L));
        });
  }

  @Test
  void mergesTrucksIntoOneLedgerAndKeepsEachTrucksOrder() {
    runTest(
        tester -> {
          for (int truck = 0; truck < 8; truck++) {
            tester.sendLines("plans", "T" + truck + ",1,C1,2," + BOX);
            for (int odometerM = 0; odometerM <= 10; odometerM++) {
              sendEvent(tester, "T" + truck, odometerM, false, 1);
            }
          }
          tester.flush();

          List<BillingLine> lines = readBilling(tester);
          assertThat(lines)
              .extracting(BillingLine::lineNo)
              .isEqualTo(LongStream.rangeClosed(1, 80).boxed().toList());
          assertThat(lines).allMatch(line -> line.balanceMillicents() == 2 * line.lineNo());
          assertThat(lines.stream().collect(Collectors.groupingBy(BillingLine::truckId)).values())
              .allSatisfy(
                  truckLines ->
                      assertThat(truckLines).extracting(BillingLine::segmentNo).isSorted());
        });
  }

  @Test
  void closesSegmentsAtJurisdictionAndWindowBoundaries() {
    JobTester.forEachSeed(
        new FleetJob(),
        Map.of("windowMs", "10"),
        tester -> {
          for (String timeAndPosition :
              List.of(
                  "0,24.999999,-125",
                  "0,25,-125",
                  "0,25,-125.000001",
                  "0,29,-118",
                  "0,49,-70",
                  "0,48.999999,-69.000001",
                  "0,48,-69",
                  "9,48,-69",
                  "10,48,-69",
                  "9,48,-69",
                  "20,48,-69")) {
            tester.sendLines("telemetry", "T1,0," + timeAndPosition + ",0,0,0,1,,0");
          }
          tester.flush();

          assertThat(readSegments(tester))
              .extracting(Segment::jurisdiction)
              .containsExactly(0L, 1L, 0L, 10L, 0L, 48L, 0L, 0L, 0L);
          assertThat(readSegments(tester)).extracting(Segment::endMs).endsWith(9L, 10L, 9L);
        });
  }

  private static void runTest(Consumer<JobTester> test) {
    JobTester.forEachSeed(new FleetJob(), test);
    JobTester.forEachSeed(new FleetJob(), Map.of("shuffle", "true"), test);
  }

  private static void sendEvent(
      JobTester tester, String truck, long odometerM, boolean ignition, long planId) {
    tester.sendLines(
        "telemetry",
        "%s,0,0,%s,%d,0,0,%d,,%d".formatted(truck, POSITION, odometerM, ignition ? 1 : 0, planId));
  }

  private static List<Segment> readSegments(JobTester tester) {
    return tester.readSink("segments", Segment.class);
  }

  private static List<BillingLine> readBilling(JobTester tester) {
    return tester.readSink("billing", BillingLine.class);
  }
}
