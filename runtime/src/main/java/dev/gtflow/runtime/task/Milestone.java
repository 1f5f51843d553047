package dev.gtflow.runtime.task;

/**
 * A point that one epoch of a parent or child has reached in a split or merge.
 *
 * @param channelName the stable name of a channel for {@link Kind#DELIVERED}, and otherwise empty
 */
public record Milestone(Kind kind, String channelName) {
  /** A running parent has shortened its log, which its children may now fetch. */
  public static final Milestone TRIMMED = new Milestone(Kind.TRIMMED, "");

  /** A child has its code, its log, and its parents' checkpoints so far. */
  public static final Milestone PREPARED = new Milestone(Kind.PREPARED, "");

  /** A child's own log holds all of its state. */
  public static final Milestone STARTED = new Milestone(Kind.STARTED, "");

  /** A parent's log holds its last state and input positions. */
  public static final Milestone FINAL = new Milestone(Kind.FINAL, "");

  /** A parent has delivered the output of all channels. */
  public static final Milestone FINISHED = new Milestone(Kind.FINISHED, "");

  /** See the constants of the same names. */
  public enum Kind {
    TRIMMED,
    PREPARED,
    STARTED,
    FINAL,
    /** The receivers of one channel have committed all output of a parent and its ancestors. */
    DELIVERED,
    FINISHED
  }

  public static Milestone createDelivered(String channelName) {
    return new Milestone(Kind.DELIVERED, channelName);
  }
}
