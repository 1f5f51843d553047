package dev.gtflow.simulation;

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
  SLOW_DISK,
  FULL_DISK,
  EMPTY_DISK,
  OLD_DISK,
  TRUNCATED_FILE,
  FLIPPED_BIT,
  CLOCK_STEP,
  REPLACED_PRODUCER,
  REPLACED_READER
}
