package dev.gtflow.protocol.admin;

import java.util.function.ToIntFunction;

/** The recent share of each {@link Activity} in a task's time, in permille. */
public record TimeShares(
    int compute,
    int blocked,
    int state,
    int call,
    int commit,
    int backpressure,
    int collector,
    int idle) {
  public static final TimeShares NONE = create(activity -> 0);

  public static TimeShares create(ToIntFunction<Activity> permille) {
    return new TimeShares(
        permille.applyAsInt(Activity.COMPUTE),
        permille.applyAsInt(Activity.BLOCKED),
        permille.applyAsInt(Activity.STATE),
        permille.applyAsInt(Activity.CALL),
        permille.applyAsInt(Activity.COMMIT),
        permille.applyAsInt(Activity.BACKPRESSURE),
        permille.applyAsInt(Activity.COLLECTOR),
        permille.applyAsInt(Activity.IDLE));
  }

  /** Returns the share in which the task could not take more input, for causes of its own. */
  public int computeOccupiedPermille() {
    return compute + blocked + state + call + collector;
  }

  public int getPermille(Activity activity) {
    return switch (activity) {
      case COMPUTE -> compute;
      case BLOCKED -> blocked;
      case STATE -> state;
      case CALL -> call;
      case COMMIT -> commit;
      case BACKPRESSURE -> backpressure;
      case COLLECTOR -> collector;
      case IDLE -> idle;
    };
  }
}
