package dev.gtflow.kafka;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.server.access.Caller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** The topics in a node's metadata. The main loop updates them, and any thread may read them. */
final class TopicDirectory {
  private record JobTopics(long jobVersion, List<Topic> topics) {}

  private final ClusterView cluster;
  private Map<Long, JobTopics> topicsByJobId = Map.of();

  /** A job's name may contain a dot, so a topic's name may have several meanings. */
  private volatile Map<String, List<Topic>> topicsByName = Map.of();

  TopicDirectory(ClusterView cluster) {
    this.cluster = cluster;
    cluster.addListener(this::updateTopics);
    updateTopics();
  }

  /** Returns the names for which {@link #getTopic} succeeds. */
  List<String> listNames(Caller caller) {
    List<String> names = new ArrayList<>();
    for (String name : topicsByName.keySet()) {
      if (findError(caller, name, topicsByName.getOrDefault(name, List.of())).isEmpty()) {
        names.add(name);
      }
    }
    return names;
  }

  /** Throws an {@link ApiException} unless {@code caller} can produce to the topic. */
  Topic getTopic(Caller caller, String name) {
    List<Topic> topics = topicsByName.getOrDefault(name, List.of());
    Optional<ApiException> error = findError(caller, name, topics);
    if (error.isPresent()) {
      throw error.get();
    }
    return topics.get(0);
  }

  /** The check of the token comes first, so that it reveals no other job's name. */
  private static Optional<ApiException> findError(Caller caller, String name, List<Topic> topics) {
    boolean isAllowed =
        topics.size() == 1
            ? mayProduce(caller, topics.get(0).jobName(), topics.get(0).source().name())
            : mayProduceToAnyMeaning(caller, name);
    if (!isAllowed) {
      return Optional.of(
          Errors.TOPIC_AUTHORIZATION_FAILED.exception(
              "the token does not allow sending to " + name));
    }
    if (topics.isEmpty()) {
      return Optional.of(
          Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(name + " is not the JOB.SOURCE of any job"));
    }
    if (topics.size() > 1) {
      return Optional.of(
          Errors.INVALID_TOPIC_EXCEPTION.exception(name + " names sources of several jobs"));
    }
    JobEndpoints.Endpoint source = topics.get(0).source();
    return source.acceptsLines() || source.keyRule().takesBinaryRecords()
        ? Optional.empty()
        : Optional.of(
            Errors.INVALID_TOPIC_EXCEPTION.exception(
                name + " takes neither text nor binary records; use gtflow's Java client"));
  }

  private static boolean mayProduceToAnyMeaning(Caller caller, String name) {
    boolean isAllowed = caller.principal().permission().includes(Permission.PRODUCE);
    for (int dot = name.indexOf('.'); !isAllowed && dot >= 0; dot = name.indexOf('.', dot + 1)) {
      isAllowed = mayProduce(caller, name.substring(0, dot), name.substring(dot + 1));
    }
    return isAllowed;
  }

  private static boolean mayProduce(Caller caller, String jobName, String sourceName) {
    return caller
        .scope()
        .map(scope -> scope.allows(Access.PRODUCE, jobName, sourceName))
        .orElseGet(() -> caller.principal().permission().includes(Permission.PRODUCE));
  }

  private void updateTopics() {
    Map<Long, JobTopics> updated = new HashMap<>();
    Map<String, List<Topic>> names = new TreeMap<>();
    for (JobInfo job : cluster.getJobs()) {
      JobTopics known = topicsByJobId.get(job.id());
      JobTopics current =
          known != null && known.jobVersion() == job.version()
              ? known
              : new JobTopics(job.version(), describeTopics(job));
      updated.put(job.id(), current);
      for (Topic topic : current.topics()) {
        names
            .computeIfAbsent(job.name() + "." + topic.source().name(), unused -> new ArrayList<>())
            .add(topic);
      }
    }
    topicsByJobId = updated;
    topicsByName = names;
  }

  /** A job has no relays while it is being deployed. */
  private static List<Topic> describeTopics(JobInfo job) {
    Optional<TaskGroup> group = job.findGroup(JobDefinition.RELAY_GROUP_ID);
    if (group.isEmpty()) {
      return List.of();
    }
    List<TaskId> relays = group.get().listTasks(job.id());
    JobEndpoints endpoints = RouteService.describeEndpoints(job);
    return endpoints.sources().stream()
        .filter(JobEndpoints.Endpoint::hasProducers)
        .map(source -> new Topic(job.name(), source, relays, endpoints.latencyMillis()))
        .toList();
  }
}
