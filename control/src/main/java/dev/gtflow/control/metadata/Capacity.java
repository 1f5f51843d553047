package dev.gtflow.control.metadata;

/**
 * The load that one run of a node can carry.
 *
 * @param millicores the lower of its container's CPU limit and its affinity
 * @param speedPermille the load that its tasks get from a busy core, relative to the median node
 */
public record Capacity(long startId, int millicores, int speedPermille) {
  public static final int FULL_SPEED = 1000;

  /** A node keeps a share, by which its speed can be measured again. */
  private static final int MIN_SPEED = 100;

  /** Returns the {@code speedPermille} for a measured ratio. */
  public static int limitSpeed(double relativeSpeed) {
    return (int) Math.max(MIN_SPEED, Math.min(FULL_SPEED, Math.round(FULL_SPEED * relativeSpeed)));
  }

  public int computeEffectiveMillicores() {
    return (int) Math.max(1, (long) millicores * speedPermille / FULL_SPEED);
  }
}
