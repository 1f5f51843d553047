package dev.gtflow.client.config;

/** Checks what the JVM made of a command line. */
public final class CommandArguments {
  private static final int EXIT_USAGE = 2;

  private CommandArguments() {}

  /** Exits if an argument lost characters, which the JVM replaces silently when it decodes it. */
  public static void exitIfUndecodable(String[] arguments) {
    for (String argument : arguments) {
      if (argument.indexOf('\uFFFD') >= 0) {
        System.err.printf(
            "gtflow: argument \"%s\" is not valid in the locale's encoding, %s; pass UTF-8 text and set LC_ALL=C.UTF-8%n",
            argument, System.getProperty("native.encoding"));
        System.exit(EXIT_USAGE);
      }
    }
  }
}
