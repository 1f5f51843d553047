package dev.gtflow.server.access;

import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ChangeRange;
import dev.gtflow.protocol.admin.DeployJob;
import dev.gtflow.protocol.admin.FlushJob;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.admin.RepartitionJob;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.admin.TokenMessages;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.ingest.RetireProducerRequest;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.read.TrimRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the administrative requests that a token was allowed to make. It omits parameters and state,
 * which may be confidential.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_RECENT_OPERATION_COUNT = 64;

  private final ClusterView cluster;

  /** A client repeats an operation until it is complete. Main loop only. */
  private final Deque<Long> recentOperationIds = new ArrayDeque<>();

  AuditLog(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Any thread may call this. */
  public static void recordReplacement(Principal principal, ReplaceState request) {
    writeLine(
        principal,
        "replace the state of key %s in stage %s of job %s"
            .formatted(request.key(), request.stageName(), request.jobName()));
  }

  void recordMessage(Principal principal, Message message) {
    if (message instanceof ReplaceState request) {
      recordReplacement(principal, request);
      return;
    }
    String action = describeAction(message);
    if (action != null && !(message instanceof Operation operation && isRepeat(operation))) {
      writeLine(principal, action);
    }
  }

  private boolean isRepeat(Operation operation) {
    if (recentOperationIds.contains(operation.operationId())) {
      return true;
    }
    recentOperationIds.add(operation.operationId());
    if (recentOperationIds.size() > MAX_RECENT_OPERATION_COUNT) {
      recentOperationIds.remove();
    }
    return false;
  }

  private @Nullable String describeAction(Message message) {
    if (message instanceof DeployJob request) {
      return "deploy job " + request.name();
    } else if (message instanceof UpgradeJob request) {
      return "upgrade " + describeJob(request.job().jobId());
    } else if (message instanceof RepartitionJob request) {
      return "repartition " + describeJob(request.job().jobId());
    } else if (message instanceof ChangeRange request) {
      return "split or merge ranges of " + describeJob(request.job().jobId());
    } else if (message instanceof ChangeJob request) {
      return formatVerb(request.action()) + " " + describeJob(request.job().jobId());
    } else if (message instanceof ChangeNode request) {
      return formatVerb(request.action()) + " node " + request.nodeId();
    } else if (message instanceof BackupMessages.CutJob request) {
      return "back up " + describeJob(request.jobId());
    } else if (message instanceof BackupMessages.BeginRestore request) {
      return "restore job " + request.name() + " from backup " + request.backupId();
    } else if (message instanceof TrimRequest request) {
      return "trim partition %d of sink %s of %s"
          .formatted(
              request.task().partition(), request.sinkName(), describeJob(request.task().jobId()));
    } else if (message instanceof RetireProducerRequest request) {
      return "retire %d producers of source %s of %s"
          .formatted(
              request.producerIds().size(),
              request.partition().sourceName(),
              describeJob(request.partition().task().jobId()));
    } else if (message instanceof TokenMessages.CreateToken request) {
      return "create token " + request.name() + " with " + request.scope();
    } else if (message instanceof TokenMessages.RevokeToken request) {
      return "revoke token " + request.id().name();
    }
    return message instanceof Operation && !(message instanceof FlushJob)
        ? message.getClass().getSimpleName()
        : null;
  }

  private String describeJob(long jobId) {
    return "job " + cluster.findJob(jobId).map(JobInfo::name).orElse("#" + jobId);
  }

  private static String formatVerb(Enum<?> action) {
    return action.name().toLowerCase(Locale.ROOT);
  }

  /** A client's text must not start a line of its own. */
  private static void writeLine(Principal principal, String action) {
    LOG.info("{} requests: {}", principal.tokenName(), action.replaceAll("\\p{Cc}", "?"));
  }
}
