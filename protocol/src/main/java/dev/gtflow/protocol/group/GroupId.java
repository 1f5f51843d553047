package dev.gtflow.protocol.group;

import dev.gtflow.protocol.net.RequestException;
import java.util.regex.Pattern;

/** Names a reader group within its job. */
public record GroupId(String sinkName, String name) {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /** Throws a {@link RequestException} if the name is malformed. */
  public void checkName() {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new RequestException(
          GroupErrors.INVALID_REQUEST,
          "a group name has 1 to 128 ASCII letters, digits, '.', '_' or '-', and starts with a letter or digit");
    }
  }

  @Override
  public String toString() {
    return "group \"%s\" of sink \"%s\"".formatted(name, sinkName);
  }
}
