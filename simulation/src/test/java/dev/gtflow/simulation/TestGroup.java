package dev.gtflow.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncGroupReader;
import dev.gtflow.client.GroupOptions;
import dev.gtflow.client.ReaderGroups;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Members of one reader group of a {@link RangeTestJob}, which a test drives step by step. */
final class TestGroup {
  static final GroupId ID = new GroupId(RangeTestJob.SINK, "group");

  /** Less than a partition has in one round, so that polls end within a batch. */
  private static final int POLL_RECORD_COUNT = 24;

  /** The records that members have committed, in the order of their delivery. */
  final List<String> records = new ArrayList<>();

  private final RangeTestJob job;

  TestGroup(RangeTestJob job) {
    this.job = job;
  }

  Member addMember(GroupOptions options) {
    return new Member(options);
  }

  List<Member> addFollowers(int count) {
    return Stream.generate(() -> addMember(GroupOptions.FOLLOW)).limit(count).toList();
  }

  /**
   * Lets the members poll and commit in turn, the last first, until there are that many records.
   */
  void consumeRecords(List<Member> members, int recordCount) {
    long deadlineNanos = job.simulator.nowNanos() + SECONDS.toNanos(60);
    while (records.size() < recordCount) {
      assertThat(job.simulator.nowNanos())
          .as("the time of record %d", records.size())
          .isLessThan(deadlineNanos);
      for (int index = members.size() - 1; index >= 0; index--) {
        members.get(index).consumeBatch();
      }
    }
  }

  /** Runs a new member that does not follow, and returns its records. */
  List<String> readToEnd() {
    Member member = addMember(GroupOptions.TO_END);
    List<String> read = new ArrayList<>();
    for (int pollCount = 0; !member.reader.isAtEnd(); pollCount++) {
      assertThat(pollCount).isLessThan(1_000);
      read.addAll(member.consumeBatch());
    }
    job.await(member.reader.close());
    return read;
  }

  ReaderGroups connectAdmin() {
    return new ReaderGroups(job.watchRoutes());
  }

  GroupSummary fetchSummary() {
    List<GroupSummary> summaries = job.await(connectAdmin().listGroups(ID.sinkName()));
    assertThat(summaries).hasSize(1);
    return summaries.get(0);
  }

  final class Member {
    final SimulatedProcess process = job.cluster.startClient(Permission.READ);
    final AsyncGroupReader reader;
    int recordCount;

    Member(GroupOptions options) {
      RouteWatcher routes =
          job.await(job.cluster.connect(process).watchRoutes(RangeTestJob.NAME).whenResolved());
      reader = new AsyncGroupReader(routes, RangeTestJob.NAME, ID, options);
      job.await(reader.whenOpen());
    }

    List<String> pollRecords(Duration timeout) {
      return job.await(reader.poll(timeout.toNanos(), POLL_RECORD_COUNT)).stream()
          .flatMap(batch -> batch.decode(Codecs.STRING).stream())
          .toList();
    }

    List<String> consumeBatch() {
      List<String> batch = pollRecords(Duration.ofMillis(50));
      job.await(reader.commit());
      records.addAll(batch);
      recordCount += batch.size();
      return batch;
    }
  }
}
