package dev.gtflow.client.route;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.List;

/** Finds a job's source or sink by its name, or throws the reason why a client cannot use one. */
record EndpointLookup(String jobName, JobEndpoints endpoints) {
  JobEndpoints.Endpoint getSource(String name) {
    JobEndpoints.Endpoint source =
        getEndpoint(endpoints.sources(), "source", name, ProducerErrors.UNKNOWN_SOURCE);
    if (!source.hasProducers()) {
      throw new RequestException(
          ProducerErrors.UNKNOWN_SOURCE,
          "source \"%s\" reads %s, and takes no producers"
              .formatted(name, source.keyRule().link().orElseThrow()));
    }
    return source;
  }

  JobEndpoints.Endpoint getSink(String name) {
    return getEndpoint(endpoints.sinks(), "sink", name, ReadRequest.UNKNOWN_SINK);
  }

  private JobEndpoints.Endpoint getEndpoint(
      List<JobEndpoints.Endpoint> candidates, String kind, String name, String errorCode) {
    List<String> names = candidates.stream().map(JobEndpoints.Endpoint::name).toList();
    if (!names.contains(name)) {
      throw new RequestException(
          errorCode,
          "job \"%s\" has no %s \"%s\"; it has %s".formatted(jobName, kind, name, names));
    }
    return candidates.get(names.indexOf(name));
  }
}
