package dev.gtflow.server.access;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.admin.StateRoute;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ChangeRange;
import dev.gtflow.protocol.admin.CheckHealth;
import dev.gtflow.protocol.admin.CheckUpgradeSupport;
import dev.gtflow.protocol.admin.DeployJob;
import dev.gtflow.protocol.admin.FinalizeUpgrade;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.FlushJob;
import dev.gtflow.protocol.admin.GetNextJobId;
import dev.gtflow.protocol.admin.GetStatus;
import dev.gtflow.protocol.admin.RepartitionJob;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.TokenMessages;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.admin.UploadChunk;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.BookmarkRequest;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.group.ListGroups;
import dev.gtflow.protocol.group.ReplaceGroup;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.FindUnlistedProducers;
import dev.gtflow.protocol.ingest.ListProducersRequest;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.RetireProducerRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.ingest.WaitingInputReport;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.route.UnreachableOwnerReport;
import dev.gtflow.runtime.route.RouteService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** What a scoped token needs for each message of a client. One without a rule is refused. */
public final class MessagePolicy {
  private final ClusterView cluster;
  private final LongPredicate isDeleted;
  private final Map<Class<?>, BiConsumer<Caller, Message>> rules = new HashMap<>();
  private final Map<Long, Map<String, SourceKeyRule>> keyRulesByJob = new HashMap<>();

  /** {@code isDeleted} tells the id of a deleted job from one that this node has yet to learn. */
  public MessagePolicy(ClusterView cluster, LongPredicate isDeleted) {
    this.isDeleted = isDeleted;
    this.cluster = cluster;
    cluster.addListener(keyRulesByJob::clear);
    addCommonRules();
    addProducerRules();
    addReaderRules();
    addManagementRules();
  }

  public boolean hasRule(Class<?> messageType) {
    return rules.containsKey(messageType);
  }

  void checkMessage(Caller caller, Message message) {
    rules.getOrDefault(message.getClass(), MessagePolicy::refuseMessage).accept(caller, message);
  }

  private void addCommonRules() {
    for (Class<? extends Message> type :
        List.of(
            Membership.Query.class,
            CheckHealth.class,
            CheckUpgradeSupport.class,
            UnreachableOwnerReport.class)) {
      addRule(type, (caller, message) -> {});
    }
    addRule(RouteRequest.class, (caller, request) -> requireGrant(caller, request.jobName()));
    addRule(FlushJob.class, (caller, request) -> requireGrant(caller, request.name()));
    addRule(GetStatus.class, (caller, request) -> caller.requireStatus());
  }

  private void addProducerRules() {
    addRule(
        ProducerRequest.class,
        (caller, request) -> requireProducer(caller, request.partition(), request.producerId()));
    addRule(
        BookmarkRequest.class,
        (caller, request) -> requireProducer(caller, request.partition(), request.producerId()));
    addRule(ProduceBatch.class, this::checkBatch);
    addRule(
        BatchBundle.class,
        (caller, bundle) -> {
          BatchBundle.SourceGeneration source = bundle.source();
          caller.requireAccess(Access.PRODUCE, getJobName(source.jobId()), source.sourceName());
          if (caller.hasRestrictedKeys()) {
            bundle.decodeBatches().forEach(batch -> checkBatch(caller, batch));
          }
        });
    addRule(
        WaitingInputReport.class,
        (caller, report) ->
            report.tasks().forEach(task -> requireGrant(caller, getJobName(task.jobId()))));
  }

  private void addReaderRules() {
    addRule(
        ReadRequest.class,
        (caller, request) -> requireSink(caller, request.task(), request.sinkName()));
    addRule(
        FindOffset.class,
        (caller, request) -> requireSink(caller, request.task(), request.sinkName()));
    addRule(
        SyncMember.class,
        (caller, request) -> requireSink(caller, request.task(), request.group().sinkName()));
    addRule(
        ListGroups.class,
        (caller, request) -> requireSink(caller, request.task(), request.sinkName()));
    addRule(
        StateRoute.Request.class,
        (caller, request) ->
            caller.requireAccess(Access.READ_STATE, request.jobName(), request.stageName()));
    addRule(
        StateRoute.EncodeKeys.class,
        (caller, request) ->
            caller.requireAccess(Access.READ_STATE, request.jobName(), request.stageName()));
    addRule(
        ReadKeys.class,
        (caller, request) ->
            caller.requireAccess(
                Access.READ_STATE, getJobName(request.task().jobId()), request.stageName()));
  }

  private void addManagementRules() {
    addManagerRule(DeployJob.class, DeployJob::name);
    addManagerRule(ReplaceState.class, ReplaceState::jobName);
    addManagerRule(FindJob.class, FindJob::name);
    addManagerRule(BackupMessages.BeginRestore.class, BackupMessages.BeginRestore::name);
    addJobIdRule(UpgradeJob.class, request -> request.job().jobId());
    addJobIdRule(RepartitionJob.class, request -> request.job().jobId());
    addJobIdRule(ChangeRange.class, request -> request.job().jobId());
    addJobIdRule(TrimRequest.class, request -> request.task().jobId());
    addJobIdRule(ReplaceGroup.class, request -> request.task().jobId());
    addJobIdRule(RetireProducerRequest.class, request -> request.partition().task().jobId());
    addJobIdRule(ListProducersRequest.class, request -> request.partition().task().jobId());
    addJobIdRule(FindUnlistedProducers.class, request -> request.partition().task().jobId());
    addJobIdRule(BackupMessages.CutJob.class, BackupMessages.CutJob::jobId);
    addJobIdRule(BackupMessages.FinishRestore.class, BackupMessages.FinishRestore::jobId);
    addJobIdRule(BackupMessages.FindOwner.class, request -> request.task().jobId());
    addJobIdRule(BackupMessages.ReadLog.class, request -> request.range().log().task().jobId());
    addJobIdRule(BackupMessages.WriteLog.class, request -> request.log().task().jobId());
    addRule(
        BackupMessages.PinLogs.class,
        (caller, request) -> {
          requireManager(caller, request.jobId());
          request.pins().forEach(pin -> requireManager(caller, pin.log().task().jobId()));
        });
    addRule(
        ChangeJob.class,
        (caller, request) -> {
          // A deletion is polled until it is complete, when the job has no name any more.
          if (request.action() == ChangeJob.Action.DELETE
              && isDeleted.test(request.job().jobId())) {
            requireAnyManager(caller, request);
          } else {
            requireManager(caller, request.job().jobId());
          }
        });
    addRule(UploadChunk.class, MessagePolicy::requireAnyManager);
    addRule(GetNextJobId.class, MessagePolicy::requireAnyManager);
    for (Class<? extends Message> type :
        List.of(
            ChangeNode.class,
            FinalizeUpgrade.class,
            TokenMessages.ListTokens.class,
            TokenMessages.CreateToken.class,
            TokenMessages.RevokeToken.class)) {
      addRule(type, MessagePolicy::refuseMessage);
    }
  }

  private <M extends Message> void addRule(Class<M> type, BiConsumer<Caller, M> rule) {
    rules.put(type, (caller, message) -> rule.accept(caller, type.cast(message)));
  }

  private <M extends Message> void addManagerRule(Class<M> type, Function<M, String> jobName) {
    addRule(
        type, (caller, message) -> caller.requireAccess(Access.MANAGE, jobName.apply(message), ""));
  }

  private <M extends Message> void addJobIdRule(Class<M> type, ToLongFunction<M> jobId) {
    addRule(type, (caller, message) -> requireManager(caller, jobId.applyAsLong(message)));
  }

  /** A batch without an id needs the random instance id of a claim, whose id was checked. */
  private void checkBatch(Caller caller, ProduceBatch message) {
    SourcePartition partition = message.partition();
    caller.requireAccess(
        Access.PRODUCE, getJobName(partition.task().jobId()), partition.sourceName());
    if (!message.producerId().isEmpty()) {
      caller.requireProducerId(message.producerId());
    }
    if (caller.hasRestrictedKeys()) {
      caller.requireKeys(findKeyRule(partition), message.batch().decodeRecords());
    }
  }

  private SourceKeyRule findKeyRule(SourcePartition partition) {
    return keyRulesByJob
        .computeIfAbsent(partition.task().jobId(), this::collectKeyRules)
        .getOrDefault(partition.sourceName(), SourceKeyRule.NONE);
  }

  private Map<String, SourceKeyRule> collectKeyRules(long jobId) {
    return RouteService.describeEndpoints(cluster.findJob(jobId).orElseThrow()).sources().stream()
        .collect(Collectors.toMap(JobEndpoints.Endpoint::name, JobEndpoints.Endpoint::keyRule));
  }

  private void requireProducer(Caller caller, SourcePartition partition, String producerId) {
    caller.requireAccess(
        Access.PRODUCE, getJobName(partition.task().jobId()), partition.sourceName());
    caller.requireProducerId(producerId);
  }

  private void requireSink(Caller caller, TaskId task, String sinkName) {
    caller.requireAccess(Access.READ, getJobName(task.jobId()), sinkName);
  }

  private void requireManager(Caller caller, long jobId) {
    caller.requireAccess(Access.MANAGE, getJobName(jobId), "");
  }

  private static void requireGrant(Caller caller, String jobName) {
    if (!caller.allows(scope -> scope.hasGrantOn(jobName))) {
      throw caller.createRefusal("any use of this job");
    }
  }

  private static void requireAnyManager(Caller caller, Message message) {
    if (!caller.allows(scope -> scope.hasAccess(Access.MANAGE))) {
      throw caller.createRefusal("managing any job");
    }
  }

  private static void refuseMessage(Caller caller, Message message) {
    caller.requireConfiguredToken();
  }

  /** The metadata may learn of the job before the handler reads it, so the refusal is needed. */
  private String getJobName(long jobId) {
    return cluster
        .findJob(jobId)
        .map(JobInfo::name)
        .orElseThrow(() -> Retries.createUnavailable("this node knows no job " + jobId));
  }
}
