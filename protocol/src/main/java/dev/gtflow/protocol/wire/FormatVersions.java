package dev.gtflow.protocol.wire;

/** Checks the version of stored data. */
public final class FormatVersions {
  private FormatVersions() {}

  /**
   * Refuses data that another release wrote. It is intact, so the exception is not the {@link
   * MalformedDataException} after which a reader may discard and rebuild it.
   */
  public static void requireVersion(String subject, long version, int expectedVersion) {
    requireVersion(subject, version, expectedVersion, expectedVersion);
  }

  /** Accepts every version from {@code minVersion} to {@code maxVersion}. */
  public static void requireVersion(String subject, long version, int minVersion, int maxVersion) {
    if (version < minVersion || version > maxVersion) {
      String range = minVersion + (minVersion == maxVersion ? "" : " to " + maxVersion);
      throw new IllegalStateException(
          "cannot read %s: its format version is %d, but this release reads version %s"
              .formatted(subject, version, range));
    }
  }
}
