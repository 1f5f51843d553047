package dev.gtflow.client.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** A UTF-8 properties file whose errors name the file, the key and the valid values. */
public final class ConfigFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final Path path;
  private final Map<String, String> values = new TreeMap<>();
  private final Set<String> knownKeys = new TreeSet<>();

  private ConfigFile(Path path) {
    this.path = path.toAbsolutePath().normalize();
  }

  public static ConfigFile load(Path path) throws IOException {
    return load(path, Map.of());
  }

  /** Reads the file; entries of {@code overrides} replace those of the file. */
  public static ConfigFile load(Path path, Map<String, String> overrides) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(readText(path)));
    ConfigFile file = of(path, properties);
    overrides.forEach(file::putValue);
    return file;
  }

  /** Reads a UTF-8 file without its byte order mark. */
  public static String readText(Path path) throws IOException {
    String text = new String(Files.readAllBytes(path), StandardCharsets.UTF_8);
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
  }

  /** Returns entries as if they had been read from {@code path}. */
  public static ConfigFile of(Path path, Map<?, ?> entries) {
    ConfigFile file = new ConfigFile(path);
    entries.forEach((key, value) -> file.putValue(key.toString(), value.toString()));
    return file;
  }

  /** Creates a properties file that only its owner can read. */
  public static void write(Path path, String comment, Map<String, String> entries)
      throws IOException {
    StringBuilder text = new StringBuilder("# " + comment + "\n");
    new TreeMap<>(entries)
        .forEach((key, value) -> text.append(key + "=" + value.replace("\\", "\\\\") + "\n"));
    writePrivateFile(path, text.toString());
  }

  /** Creates a file that only its owner can read. Fails if it exists. */
  public static void writePrivateFile(Path path, String content) throws IOException {
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(path, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }

  /** Parses a comma-separated list, skipping empty elements. */
  public static <T> List<T> parseList(String text, Function<String, T> parser) {
    return Arrays.stream(text.split(",", -1))
        .map(String::strip)
        .filter(element -> !element.isEmpty())
        .map(parser)
        .toList();
  }

  /** Returns the parsed value, or empty if the key is missing or blank. */
  public <T> Optional<T> findValue(String key, Function<String, T> parser) {
    knownKeys.add(key);
    try {
      return Optional.ofNullable(values.get(key)).filter(value -> !value.isEmpty()).map(parser);
    } catch (IllegalArgumentException e) {
      throw createError(key + ": " + e.getMessage());
    }
  }

  public <T> T getValue(String key, Function<String, T> parser) {
    return findValue(key, parser).orElseThrow(() -> createError(key + " is required"));
  }

  public String getText(String key) {
    return getValue(key, value -> value);
  }

  public Optional<Integer> findInteger(String key, int minimum, int maximum) {
    return findValue(
        key,
        text -> {
          long value = text.matches("[0-9]{1,10}") ? Long.parseLong(text) : Long.MIN_VALUE;
          if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                "\"" + text + "\" is not an integer from " + minimum + " to " + maximum);
          }
          return (int) value;
        });
  }

  /** Returns the element of {@code choices} that the value names, in any letter case. */
  public <T> Optional<T> findChoice(String key, List<T> choices) {
    String names = choices.toString().toLowerCase(Locale.ROOT);
    return findValue(
        key,
        text ->
            choices.stream()
                .filter(choice -> choice.toString().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(
                    () -> new IllegalArgumentException("\"" + text + "\" is not one of " + names)));
  }

  /** Resolves a path against the directory of this file. */
  public Path resolvePath(String text) {
    return path.resolveSibling(text).normalize();
  }

  /** Rejects every key that no lookup has named, since it is probably misspelled. */
  public void rejectUnknownKeys() {
    for (String key : values.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError("unknown key " + key + "; valid keys: " + String.join(", ", knownKeys));
      }
    }
  }

  public IllegalArgumentException createError(String message) {
    return new IllegalArgumentException(path + ": " + message);
  }

  private void putValue(String key, String value) {
    values.put(key.toLowerCase(Locale.ROOT), value.strip());
  }
}
