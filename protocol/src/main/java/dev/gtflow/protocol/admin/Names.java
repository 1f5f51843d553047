package dev.gtflow.protocol.admin;

/** The rule for job names and node identifiers, which appear in URLs, logs and metric labels. */
public final class Names {
  private Names() {}

  /** Returns {@code name}, or throws {@link IllegalArgumentException} if it is invalid. */
  public static String checkName(String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,127}")) {
      throw new IllegalArgumentException(
          "name \""
              + name
              + "\" must have 1 to 128 characters of A-Z a-z 0-9 . _ - and start with a letter or digit");
    }
    return name;
  }
}
