package dev.gtflow.simulation;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The faults that a run may draw. Each run enables a random subset, so that each can dominate. */
enum Fault {
  KILL,
  KILL_CONTROLLER,
  PAUSE,
  POWER_LOSS,
  POWER_LOSS_DURING_SYNC,
  POWER_LOSS_EVERYWHERE,
  FAILED_SYNC,
  ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  PARTIAL_PARTITION,
  UNRELIABLE_NETWORK,
  MAJORITY_SWITCH,
  TRIGGERED_FAULTS,
  SLOW_DISK,
  FULL_DISK,
  EMPTY_DISK,
  OLD_DISK,
  TRUNCATED_FILE,
  FLIPPED_BIT,
  DAMAGED_TAIL,
  LATENT_CORRUPTION,
  LASTING_DISK_FAULT,
  LASTING_SILENCE,
  IDLE_PERIOD,
  UNMOUNTED_VOLUMES,
  OLD_VOLUMES,
  FOREIGN_VOLUMES,
  COPIED_CONFIGURATION,
  FOREIGN_ADDRESS,
  ROTATED_ADDRESSES,
  CLONED_SERVER,
  REPLACED_SERVER,
  CLOCK_STEP,
  WRONG_CLOCK,
  RETENTION,
  REPLACED_PRODUCER,
  REPLACED_READER,
  FLUSH_AND_READ,
  STOP_AND_RESUME,
  UPGRADE,
  CODE_CHANGE,
  REPARTITION,
  ABORTED_CHANGE,
  SLOW_STAGES,
  DEPLOY_AND_DELETE,
  DRAIN_AND_RESTART,
  MEMBERSHIP_CHANGE,
  RESIZE,
  ROLE_CHANGE,
  RESTART_OF_SURVIVORS,
  TOLERATED_FAILURES,
  CLUSTER_RESTORE;

  /** The faults that find known defects. A run draws them only on request. */
  private static final Set<Fault> FAILING = EnumSet.of(LASTING_DISK_FAULT);

  static List<Fault> listDefaults() {
    return Stream.of(values()).filter(fault -> !FAILING.contains(fault)).toList();
  }
}
