package dev.gtflow.protocol.admin;

/** The error codes of administration requests. */
public final class AdminErrors {
  /** The type checker refused the job, or an upgrade is incompatible with the running job. */
  public static final String JOB_REJECTED = "job_rejected";

  /** The jar holds no job, or its code failed while defining the graph. */
  public static final String INVALID_JOB = "invalid_job";

  /** The file is no jar, or does not match its checksums. */
  public static final String DAMAGED_JAR = "damaged_jar";

  public static final String INVALID_REQUEST = "invalid_request";
  public static final String CONCURRENT_CHANGE = "concurrent_change";
  public static final String JOB_EXISTS = "job_exists";
  public static final String UNKNOWN_JOB = "unknown_job";

  /** A task failed while starting. */
  public static final String TASK_SUSPENDED = "task_suspended";

  /** A repartitioning was abandoned; the job runs as before. */
  public static final String REPARTITION_FAILED = "repartition_failed";

  /** An upgrade was abandoned; the job runs as before. */
  public static final String UPGRADE_FAILED = "upgrade_failed";

  /** The request would delete data, and does not allow that. */
  public static final String DATA_LOSS = "data_loss";

  private AdminErrors() {}
}
