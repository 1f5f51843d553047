package dev.gtflow.simulation;

import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a range of seeds on several threads, until some have failed, or one seed with the nodes'
 * logs.
 */
public final class SimulationMain {
  private static final String LOG_PROPERTY_PREFIX = "org.slf4j.simpleLogger.";

  private static final int DEFAULT_MAX_FAILURE_COUNT = 20;
  private static final int PROGRESS_SEED_COUNT = 250;
  private static final int REPORTED_FRAME_COUNT = 8;

  /** In an unfiltered batch of this size, every feature is expected about ten times or more. */
  private static final int MIN_COVERING_SEED_COUNT = 1000;

  private SimulationMain() {}

  public static void main(String[] commandLine) throws InterruptedException {
    RunPlan.Filter filter = RunPlan.Filter.NONE;
    int maxFailureCount = DEFAULT_MAX_FAILURE_COUNT;
    String[] arguments = commandLine;
    for (; arguments.length >= 2; arguments = Arrays.copyOfRange(arguments, 2, arguments.length)) {
      Stream<String> names = Stream.of(arguments[1].split(","));
      if (arguments[0].equals("--faults")) {
        filter = new RunPlan.Filter(filter.jobKinds(), names.map(Fault::valueOf).toList());
      } else if (arguments[0].equals("--jobs")) {
        filter = new RunPlan.Filter(names.map(JobKind::valueOf).toList(), filter.faults());
      } else if (arguments[0].equals("--max-failures")) {
        maxFailureCount = Integer.parseInt(arguments[1]);
      } else {
        break;
      }
    }
    if (arguments.length == 0 || arguments.length > 3) {
      System.err.println(
          "usage: simulate [--jobs JOB,...] [--faults FAULT,...] [--max-failures COUNT]"
              + " FIRST_SEED [SEED_COUNT [THREAD_COUNT]]");
      System.err.println("jobs: " + List.of(JobKind.values()));
      System.err.println("faults: " + List.of(Fault.values()));
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    if (arguments.length == 1) {
      traceSeed(firstSeed, filter);
      return;
    }
    int threadCount =
        arguments.length == 3
            ? Integer.parseInt(arguments[2])
            : Runtime.getRuntime().availableProcessors();
    long seedCount = Long.parseLong(arguments[1]);
    System.exit(runSeeds(firstSeed, seedCount, threadCount, filter, maxFailureCount) ? 0 : 1);
  }

  private static boolean runSeeds(
      long firstSeed, long seedCount, int threadCount, RunPlan.Filter filter, int maxFailureCount)
      throws InterruptedException {
    System.setProperty(LOG_PROPERTY_PREFIX + "defaultLogLevel", "off");
    Queue<SeedRun.Result> results = new ConcurrentLinkedQueue<>();
    AtomicInteger failureCount = new AtomicInteger();
    // A hook, so that an interrupted run reports too.
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> printSummary(List.copyOf(results), failureCount.get())));
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    LongStream.range(firstSeed, firstSeed + seedCount)
        .forEach(
            seed ->
                executor.execute(
                    () -> {
                      try {
                        if (failureCount.get() < maxFailureCount) {
                          results.add(SeedRun.runSimulation(new Simulator(seed), filter));
                          if ((seed + 1 - firstSeed) % PROGRESS_SEED_COUNT == 0) {
                            System.out.println(results.size() + " have passed so far");
                          }
                        }
                      } catch (Error | RuntimeException e) {
                        failureCount.incrementAndGet();
                        System.out.println("seed " + seed + ": " + describeFailure(e));
                      }
                    }));
    executor.shutdown();
    executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    boolean mustCoverAll =
        seedCount >= MIN_COVERING_SEED_COUNT && filter.equals(RunPlan.Filter.NONE);
    return results.size() == seedCount
        && (!mustCoverAll || countFeatures(results).listUnreached().isEmpty());
  }

  /** Names where an exception began, since a race between threads would not replay. */
  private static String describeFailure(Throwable failure) {
    if (failure instanceof Violation) {
      return String.valueOf(failure.getMessage()).lines().findFirst().orElseThrow();
    }
    Throwable origin =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .reduce((effect, cause) -> cause)
            .orElseThrow();
    return failure.toString().lines().findFirst().orElseThrow()
        + " at "
        + Stream.of(origin.getStackTrace()).limit(REPORTED_FRAME_COUNT).toList();
  }

  private static FeatureCounts countFeatures(Collection<SeedRun.Result> results) {
    return new FeatureCounts(results.stream().map(SeedRun.Result::features).toList());
  }

  private static void printSummary(List<SeedRun.Result> results, int failureCount) {
    FeatureCounts features = countFeatures(results);
    System.out.println("passing runs that reached each feature: " + features);
    System.out.println("never reached: " + features.listUnreached());
    System.out.printf(
        "%d faults and %d input records in the passing runs%n",
        results.stream().mapToLong(SeedRun.Result::faultCount).sum(),
        results.stream().mapToLong(SeedRun.Result::recordCount).sum());
    System.out.printf("%d passed, %d failed%n", results.size(), failureCount);
  }

  private static void traceSeed(long seed, RunPlan.Filter filter) {
    System.setProperty(LOG_PROPERTY_PREFIX + "showThreadName", "false");
    System.setProperty(LOG_PROPERTY_PREFIX + "showShortLogName", "true");
    Simulator simulator = new Simulator(seed);
    long startNanos = simulator.nowNanos();
    System.setErr(
        new PrintStream(System.out, true, StandardCharsets.UTF_8) {
          @Override
          public void println(@Nullable String line) {
            String process =
                SimulatedProcess.findRunning()
                    .map(running -> running.getAddress().host())
                    .orElse("-");
            super.println(
                String.format(
                    "%8.3f %s %s", (simulator.nowNanos() - startNanos) / 1e9, process, line));
          }
        });
    System.out.println(SeedRun.runSimulation(simulator, filter));
  }
}
