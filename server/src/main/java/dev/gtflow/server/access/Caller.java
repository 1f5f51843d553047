package dev.gtflow.server.access;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.ClusterStatus.FailoverSummary;
import dev.gtflow.protocol.admin.ClusterStatus.MovedTask;
import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * An authenticated client, and the checks of its scope that all interfaces share. Each throws a
 * {@link RequestException} that names only what the client has stated itself.
 *
 * @param scope empty for a configured token, which only its permission limits
 */
public record Caller(Principal principal, Optional<TokenScope> scope) {
  /** Throws if the token of {@code principal} is no longer valid. */
  public static Caller of(Principal principal, Authenticator authenticator) {
    return new Caller(
        principal,
        principal.isScoped() ? Optional.of(authenticator.getScope(principal)) : Optional.empty());
  }

  public void requireAccess(Access access, String jobName, String target) {
    if (!allows(each -> each.allows(access, jobName, target))) {
      throw createRefusal(
          switch (access) {
            case PRODUCE -> "sending to source \"" + target + "\" of this job";
            case READ -> "reading sink \"" + target + "\" of this job";
            case READ_STATE -> "reading the state of stage \"" + target + "\" of this job";
            case MANAGE -> "managing this job";
          });
    }
  }

  /** Requires that the token may read the sink that a job of its own is to read. */
  public void requireSinkAccess(SinkLink link) {
    if (!allows(each -> each.allows(Access.READ, link.jobName(), link.sinkName()))) {
      throw createRefusal("reading " + link);
    }
  }

  public void requireProducerId(String producerId) {
    if (!allows(each -> producerId.startsWith(each.producerPrefix()))) {
      throw createRefusal(
          "producer id \"%s\"; use an id that starts with \"%s\""
              .formatted(producerId, scope.orElseThrow().producerPrefix()));
    }
  }

  public void requireConfiguredToken() {
    if (scope.isPresent()) {
      throw createRefusal("this request, which needs the administration token");
    }
  }

  public void requireStatus() {
    if (!allows(TokenScope::allowsStatus)) {
      throw createRefusal("status or metrics");
    }
  }

  public boolean hasRestrictedKeys() {
    return !allows(each -> each.eventTimeProducers().isEmpty());
  }

  /** Checks the keys of length-prefixed {@code lines}. One without a key moves no mark. */
  public void requireKeys(SourceKeyRule rule, Bytes lines) {
    if (!hasRestrictedKeys()) {
      return;
    }
    if (rule.kind() == SourceKeyRule.Kind.NONE
        || rule.kind() == SourceKeyRule.Kind.PRODUCER_SUPPLIED) {
      throw createRefusal("this source, whose lines have no field for an event-time producer");
    }
    List<String> names = scope.orElseThrow().eventTimeProducers();
    KeyExtractor extractor = rule.createKeyExtractor();
    for (RecordCursor line = new RecordCursor(lines); line.advance(); ) {
      String key =
          extractor
              .extractKey(Text.wrap(line.getArray(), line.getOffset(), line.getLength()))
              .toString();
      if (!key.isEmpty() && !names.contains(key)) {
        throw createRefusal("event-time producer \"" + key + "\", but only " + names);
      }
    }
  }

  /** The cluster's warnings, the causes of its failovers and the nodes' disks can name any job. */
  public ClusterStatus filterStatus(ClusterStatus status) {
    if (scope.isEmpty()) {
      return status;
    }
    return new ClusterStatus(
        status.reportingNode(),
        status.connected(),
        status.timeMillis(),
        status.tolerance(),
        status.missingServerCount(),
        List.of(),
        status.nodes().stream().map(node -> node.withDisk(DiskUsage.UNKNOWN)).toList(),
        status.jobs().stream().filter(job -> maySeeJob(job.name())).toList(),
        status.failovers().stream()
            .map(this::filterFailover)
            .filter(failover -> !failover.tasks().isEmpty())
            .toList());
  }

  public boolean maySeeJob(String jobName) {
    return allows(each -> each.allowsStatusOf(jobName));
  }

  private FailoverSummary filterFailover(FailoverSummary failover) {
    List<MovedTask> tasks =
        failover.tasks().stream().filter(task -> maySeeJob(task.job())).toList();
    return new FailoverSummary(failover.timeMillis(), failover.node(), "", tasks.size(), tasks);
  }

  /** A scoped token sees only the series with the label of one of its jobs. */
  public boolean maySee(Metrics.Sample sample) {
    List<String> labels = sample.labels();
    for (int index = 0; scope.isPresent() && index < labels.size(); index += 2) {
      if (labels.get(index).equals("job")) {
        return scope.get().allowsStatusOf(labels.get(index + 1));
      }
    }
    return scope.isEmpty();
  }

  boolean allows(Predicate<TokenScope> condition) {
    return scope.isEmpty() || condition.test(scope.get());
  }

  RequestException createRefusal(String action) {
    return new RequestException(
        RequestException.FORBIDDEN,
        "token \"" + principal.tokenName() + "\" does not allow " + action);
  }
}
