package dev.gtflow.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.gtflow.protocol.wire.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the encoded types with the checked-in description of each format level. Only names may
 * be edited in the description of a released level. Those below {@code FormatLevel.MIN_RUNNING}
 * have only stored types, since no process of those levels can connect.
 */
class FormatDescriptionTest {
  /** A stored record, a message and a response are each named by a class literal. */
  private static final List<Class<?>> ROOTS =
      new ClassFileImporter()
              .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
              .importPackages("dev.gtflow")
              .stream()
              .flatMap(type -> type.getReferencedClassObjects().stream())
              .map(ReferencedClassObject::getValue)
              .filter(JavaClass::isRecord)
              .<Class<?>>map(JavaClass::reflect)
              .toList();

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.V1, FormatLevel.V2, FormatLevel.V3})
  void keepsEveryDescribedEncoding(int level) throws IOException {
    Set<String> actualLines = FormatDescription.describeTypes(ROOTS, level);
    assertThat(Files.readAllLines(getPath(level)))
        .isNotEmpty()
        .filteredOn(line -> !actualLines.contains(line))
        .as("lines of %s that no type matches; add components with @Since", getPath(level))
        .isEmpty();
  }

  @Test
  void describesExactlyTheCurrentEncodings() throws IOException {
    assertThat(FormatDescription.describeTypes(ROOTS, FormatLevel.CURRENT))
        .as("raise the level if it was released, then run with -Dgtflow.describeFormats=true")
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(getPath(FormatLevel.CURRENT)));
  }

  @Test
  @EnabledIfSystemProperty(named = "gtflow.describeFormats", matches = "true")
  void writeDescription() throws IOException {
    Files.write(
        getPath(FormatLevel.CURRENT), FormatDescription.describeTypes(ROOTS, FormatLevel.CURRENT));
  }

  private static Path getPath(int level) {
    return Path.of("src/test/resources/formats/level-" + level + ".txt");
  }
}
