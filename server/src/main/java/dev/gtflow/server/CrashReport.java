package dev.gtflow.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * This JVM's fatal error log. Its other threads keep running during the commands of {@code
 * -XX:OnError}, with which the launchers send it SIGTERM and delay its end.
 */
final class CrashReport {
  private static final String DEFAULT_NAME = "hs_err_pid%p.log";
  private static final Pattern CURRENT_THREAD =
      Pattern.compile("^Current thread .*?\"([^\"]*)\"", Pattern.MULTILINE);

  private CrashReport() {}

  /** Returns the name of the thread that has crashed, if this JVM is crashing. */
  static Optional<String> findCrashedThreadName() {
    String configuredName =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ErrorFile")
            .getValue();
    long startMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
    for (String name : List.of(configuredName, DEFAULT_NAME, "/tmp/" + DEFAULT_NAME)) {
      Path file = Path.of(name.replace("%p", Long.toString(ProcessHandle.current().pid())));
      try {
        // In a container, an earlier run had the same process id.
        if (Files.isRegularFile(file) && Files.getLastModifiedTime(file).toMillis() > startMillis) {
          Matcher matcher =
              CURRENT_THREAD.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
          return Optional.of(matcher.find() ? matcher.group(1) : "");
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(CrashReport.class).warn("cannot read {}: {}", file, e.toString());
      }
    }
    return Optional.empty();
  }
}
