package dev.gtflow.systemtests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which packages each module may use. Maven alone would also allow transitive dependencies. */
class ModuleDependencyTest {
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("gtflow.projectDirectory"));

  @Test
  void packagesHaveNoCycles() throws IOException {
    try (Stream<Path> paths =
        Files.find(PROJECT_DIRECTORY, 4, (path, attributes) -> path.endsWith("target/classes"))) {
      slices()
          .matching("dev.gtflow.(**)")
          .should()
          .beFreeOfCycles()
          .check(new ClassFileImporter().importPaths(paths.toList()));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          api                  | api         | ''
          protocol             | protocol    | ''
          client               | client      | api protocol
          storage              | storage     | protocol
          control              | control     | protocol
          runtime              | runtime     | api protocol storage
          server               | server      | api protocol client storage control runtime
          kafka-port           | kafka       | api protocol client control runtime server
          cli                  | cli         | api protocol client server
          testkit              | testkit     | api protocol runtime
          bench                | bench       | api protocol client cli
          bench                | bench.check | bench.workload
          examples/fleet       | examples    | api
          examples/word-count  | examples    | api
          examples/miswired    | examples    | api
          examples/clickstream | examples    | api
          examples/invoicing   | examples    | api
          examples/statements  | examples    | api
          """)
  void usesOnlyAllowedPackages(String moduleDirectory, String packageName, String allowedNames) {
    JavaClasses classes =
        new ClassFileImporter()
            .importPath(PROJECT_DIRECTORY.resolve(moduleDirectory).resolve("target/classes"));
    String[] allowedPackages =
        Arrays.stream((packageName + " " + allowedNames).split(" "))
            .map(name -> "dev.gtflow." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(allowedPackages[0])
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.gtflow..").and(resideOutsideOfPackages(allowedPackages)))
        .check(classes);
  }
}
