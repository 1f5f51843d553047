package dev.gtflow.protocol.wire;

/** Checks the version of stored data. */
public final class FormatVersions {
  private FormatVersions() {}

  /**
   * Refuses data that another release wrote. It is intact, so the exception is not the {@link
   * MalformedDataException} after which a reader may discard and rebuild it.
   */
  public static void requireVersion(String subject, long version, int expectedVersion) {
    if (version != expectedVersion) {
      throw new IllegalStateException(
          "cannot read %s: its format version is %d, but this release reads version %d"
              .formatted(subject, version, expectedVersion));
    }
  }
}
