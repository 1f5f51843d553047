package dev.gtflow.api.internal.plan;

import java.util.Optional;

/**
 * A reason to refuse an upgrade if a stage has state. Only the new tasks can decide that, after the
 * old ones have processed their last record.
 *
 * @param keyHex the encoded key whose state conflicts, or empty if that of any key does
 * @param isProven whether a real record or a window definition shows the change
 */
public record StateConflict(
    String stageName, Optional<String> keyHex, boolean isProven, String reason, String remedy) {}
