package dev.gtflow.control.metadata;

import dev.gtflow.protocol.auth.ScopedToken;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.Tag;
import java.util.List;
import java.util.Optional;

/** A call to one of the catalogs, as data. */
public sealed interface Change {
  /** An unconditional creation, which only the Raft logs of earlier releases hold. */
  @Tag(0)
  record CreateJob(String name, JobState state, List<TaskGroup> groups, Bytes definition)
      implements Change {}

  /** See {@code JobCatalog.updateJob}. Version 0 creates the job, if its id is the next one. */
  @Tag(5)
  record UpdateJob(JobInfo job, boolean restartTasks, Optional<Long> expectedEpochSum)
      implements Change {}

  /** See {@code JobCatalog.changeRanges}. A present {@code jobVersion} is a precondition. */
  @Tag(50)
  record ChangeRanges(long jobId, int groupId, RangeStep step, Optional<Long> jobVersion)
      implements Change {}

  /** See {@code JobCatalog.deleteJob}. */
  @Tag(1)
  record DeleteJob(long jobId) implements Change {}

  /** See {@code JobCatalog.restartTask}. */
  @Tag(4)
  record RestartTask(TaskId task, long epoch) implements Change {}

  /** See {@code JobCatalog.raiseEpochs}. */
  @Tag(40)
  record RaiseEpochs(long jobId, long minEpoch) implements Change {}

  /** See {@code JobCatalog.recordTime}. */
  @Tag(20)
  record RecordTime(ClockReading reading, @Since(FormatLevel.V3) boolean isAfterOutage)
      implements Change {}

  /** See {@code LogCatalog.publishSegments}. */
  @Tag(42)
  record PublishEncodedSegments(
      LogId log, long epoch, long expectedVersion, List<EncodedSegment> segments)
      implements Change {}

  /** Only the Raft logs of earlier releases hold this form of {@link PublishEncodedSegments}. */
  @Tag(3)
  record PublishSegments(LogId log, long epoch, long expectedVersion, List<Segment> segments)
      implements Change {
    public PublishEncodedSegments encodeSegments() {
      return new PublishEncodedSegments(
          log, epoch, expectedVersion, segments.stream().map(EncodedSegment::of).toList());
    }
  }

  /** See {@code NodeCatalog.finalizeUpgrade}. */
  @Tag(41)
  record RaiseFeatureLevel(int level) implements Change {}

  /** See {@code TokenCatalog}. */
  @Tag(70)
  record CreateToken(ScopedToken token, long revocationCount) implements Change {}

  /** See {@code TokenCatalog}. */
  @Tag(71)
  record RevokeToken(TokenId id) implements Change {}

  /** See {@code NodeCatalog}. */
  @Tag(2)
  record DrainNode(String nodeId, boolean isRemoval) implements Change {}

  /** Records why the sender fails its self-check; an empty {@code fault} means that it passes. */
  @Tag(6)
  record SetFault(String nodeId, String fault) implements Change {}

  /** See {@code FailureReporter.reportTaskFailure}. */
  @Tag(30)
  record FailTask(TaskId task, long epoch, String nodeId, boolean isNodeFault, long timeMillis)
      implements Change {}

  /** See {@code FailureReporter.reportSuspension}. It needs format level 3. */
  @Tag(31)
  record SuspendTask(TaskId task, long epoch, String cause) implements Change {}
}
