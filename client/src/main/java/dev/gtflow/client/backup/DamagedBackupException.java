package dev.gtflow.client.backup;

import java.io.IOException;

/** A backup lacks an object, or has one that does not match its checksum. */
public final class DamagedBackupException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedBackupException(String message) {
    super(message);
  }
}
