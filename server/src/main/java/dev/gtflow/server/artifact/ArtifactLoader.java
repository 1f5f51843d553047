package dev.gtflow.server.artifact;

import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;

/** Turns a job's jar into its code. A simulation substitutes jobs that are already loaded. */
@FunctionalInterface
public interface ArtifactLoader {
  /** Runs user code, so it may block or throw anything. Never called on the main loop. */
  LoadedJob loadJob(Bytes artifact, Map<String, String> parameters);
}
