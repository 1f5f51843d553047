package dev.gtflow.protocol.range;

/**
 * A finished task whose logs still hold sink records or shared runs. The job's sealed-log task owns
 * them.
 *
 * @param lastEpoch of the finished task. The owner adds its own, which fences every earlier writer
 */
public record SealedRange(HashRange range, long lastEpoch) {}
