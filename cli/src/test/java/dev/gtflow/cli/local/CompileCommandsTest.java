package dev.gtflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JVM ignores a command that matches no method, so a rename would only slow the nodes. */
class CompileCommandsTest {
  private static final Pattern TARGET =
      Pattern.compile(",(dev\\.gtflow\\.[\\w.]+)\\*?::(\\w*)(\\*?)");

  @ParameterizedTest
  @ValueSource(strings = {"node.options", "early-compilation.options"})
  void namesOnlyExistingCode(String fileName) {
    List<String> commands =
        JvmOptions.readOptions(fileName).stream()
            .filter(option -> option.contains("dev.gtflow."))
            .toList();

    assertThat(commands).isNotEmpty().allMatch(CompileCommandsTest::hasTarget);
  }

  private static boolean hasTarget(String command) {
    Matcher target = TARGET.matcher(command);
    assertThat(target.find()).as(command).isTrue();
    ClassLoader loader = CompileCommandsTest.class.getClassLoader();
    if (target.group(1).endsWith(".")) {
      return loader.getResource(target.group(1).replace('.', '/')) != null;
    }
    String methodPattern = target.group(2) + target.group(3).replace("*", ".*");
    try {
      return Stream.of(Class.forName(target.group(1), false, loader).getDeclaredMethods())
          .anyMatch(method -> method.getName().matches(methodPattern));
    } catch (ClassNotFoundException e) {
      return false;
    }
  }
}
