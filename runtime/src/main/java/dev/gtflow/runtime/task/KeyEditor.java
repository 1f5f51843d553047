package dev.gtflow.runtime.task;

import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.query.KeyImage;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.HexFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies an administrator's replacement of one key's state, between two invocations. */
final class KeyEditor {
  private static final Logger LOG = LoggerFactory.getLogger(KeyEditor.class);

  private final TaskSpec spec;
  private final TaskFailureHandler failures;

  KeyEditor(TaskSpec spec, TaskFailureHandler failures) {
    this.spec = spec;
    this.failures = failures;
  }

  /** Returns the new image, which no checkpoint holds yet. */
  KeyImage.Response replaceState(ChainDriver chain, KeyImage.Request request) {
    KeyImage.Response response;
    try {
      response =
          KeyImage.replaceImage(
              chain.getStore(),
              chain.getCode().graph().getStage(request.stageName()),
              chain.getOperators().hasTimerCallback(request.stageName()),
              request);
    } catch (Error e) {
      // Only an exception rolls the edit back, so the store may hold a partly edited key.
      failures.handleFailure("the access to a key's state failed", e);
      throw TaskErrors.createUnavailableError(spec.id(), "failed to access its state: " + e);
    }
    LOG.warn(
        "an administrator replaces the state of key 0x{} in stage {} of job {}",
        HexFormat.of().formatHex(request.key().toArray()),
        request.stageName(),
        spec.job().name());
    return response;
  }
}
