package dev.gtflow.cli;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** The values of a repeatable {@code KEY=VALUE} option, which refuses two values for one key. */
final class OptionMap {
  private OptionMap() {}

  /** Parses {@code arguments} with {@code parser}, which throws a {@link ParameterException}. */
  static <V> Map<String, V> parseEntries(
      CommandSpec command,
      String optionName,
      List<String> arguments,
      BiFunction<String, String, V> parser) {
    Map<String, V> values = new TreeMap<>();
    for (String argument : arguments) {
      int separator = argument.indexOf('=');
      if (separator < 0) {
        throw new ParameterException(
            command.commandLine(),
            "%s takes KEY=VALUE, not \"%s\"".formatted(optionName, argument));
      }
      String key = argument.substring(0, separator);
      V value = parser.apply(key, argument.substring(separator + 1));
      if (!Objects.equals(values.computeIfAbsent(key, unused -> value), value)) {
        throw new ParameterException(
            command.commandLine(),
            "%s is given twice with different values".formatted((optionName + " " + key).strip()));
      }
    }
    return values;
  }
}
