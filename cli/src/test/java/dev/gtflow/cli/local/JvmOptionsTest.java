package dev.gtflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.NodeRole;
import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  /** The JVM silently ignores a pattern that a renaming has outdated. */
  @Test
  void compileCommandsNameExistingCode() throws ClassNotFoundException {
    List<String> patterns =
        JvmOptions.selectOptions(NodeRole.SERVER, 0, List.of()).stream()
            .filter(option -> option.matches("-XX:CompileCommand=\\w+,dev\\.gtflow.*"))
            .map(option -> option.split(",", -1)[1])
            .toList();

    assertThat(patterns).isNotEmpty();
    for (String pattern : patterns) {
      String[] names = pattern.replace("*", "").split("::", -1);
      if (names[1].isEmpty()) {
        String suffix = names[0].endsWith(".") ? "" : ".class";
        assertThat(getClass().getResource("/" + names[0].replace('.', '/') + suffix))
            .as(pattern)
            .isNotNull();
      } else {
        assertThat(Class.forName(names[0]).getDeclaredMethods())
            .extracting(Method::getName)
            .contains(names[1]);
      }
    }
  }

  /** The JVM refuses an initial heap size above the maximum. */
  @Test
  void aSmallHeapLimitReplacesTheDefaultInitialSizes() {
    assertThat(JvmOptions.selectOptions(NodeRole.SERVER, 3, List.of("-Xmx256m")))
        .filteredOn(option -> option.matches("-Xm[sn].*"))
        .containsExactly("-Xms256m", "-Xmn64m");
  }

  @Test
  void theLastHeapLimitSelectsTheCollector() {
    assertThat(JvmOptions.selectOptions(NodeRole.SERVER, 3, List.of("-Xmx1g", "-Xmx8g")))
        .noneMatch(option -> option.startsWith("-Xmn"))
        .contains("-XX:+UseG1GC")
        .doesNotContain("-XX:+UseSerialGC");
    assertThat(JvmOptions.selectOptions(NodeRole.SERVER, 3, List.of("-Xmx8g", "-Xmx4096m")))
        .contains("-XX:+UseSerialGC")
        .doesNotContain("-XX:+UseG1GC");
  }
}
