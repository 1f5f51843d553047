package dev.gtflow.server.artifact;

import dev.gtflow.api.Job;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.runtime.upgrade.CodeChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;

/** Compares the classes and resources of two versions of a job. */
public final class JarComparison {
  private static final String CLASS_SUFFIX = ".class";
  private static final String SERVICES_DIRECTORY = "META-INF/services/";

  /** The tags of constant pool entries, by section 4.4 of the JVM specification. */
  private static final int CLASS_TAG = 7;

  private static final int STRING_TAG = 8;

  /** An upgrade of a bundled library may change thousands of classes. */
  private static final int MAX_SCANNED_CLASS_COUNT = 256;

  private final VerifiedJar oldJar;
  private final VerifiedJar newJar;
  private final Set<String> changedNames = new TreeSet<>();

  private JarComparison(VerifiedJar oldJar, VerifiedJar newJar) {
    this.oldJar = oldJar;
    this.newJar = newJar;
    Stream.concat(oldJar.streamEntryNames(), newJar.streamEntryNames())
        .filter(name -> !name.endsWith("/"))
        .filter(name -> !name.startsWith("META-INF/") || name.startsWith(SERVICES_DIRECTORY))
        .filter(name -> !findChecksum(oldJar, name).equals(findChecksum(newJar, name)))
        .forEach(changedNames::add);
  }

  /** Describes an upgrade. A simulation's jobs have no jar, so any of their code may differ. */
  public static CodeChange describeChange(
      LoadedJob oldJob,
      Map<String, String> oldParameters,
      LoadedJob newJob,
      Map<String, String> newParameters,
      boolean isSameJar) {
    if (oldJob.classLoader() instanceof JobClassLoader oldLoader
        && newJob.classLoader() instanceof JobClassLoader newLoader) {
      JarComparison jars = new JarComparison(oldLoader.getJar(), newLoader.getJar());
      return new CodeChange(
          oldParameters, newParameters, jars::isConfinedTo, jars.listChangedConstants());
    }
    return new CodeChange(oldParameters, newParameters, classNames -> isSameJar, List.of());
  }

  /** Follows the references from the job's class, except into {@code excludedClassNames}. */
  private boolean isConfinedTo(Set<String> excludedClassNames) {
    if (changedNames.stream().anyMatch(name -> !name.endsWith(CLASS_SUFFIX))) {
      return false;
    }
    Set<String> visitedNames = new HashSet<>();
    excludedClassNames.forEach(name -> visitedNames.add(toEntryName(name)));
    Deque<String> pendingNames = new ArrayDeque<>(listServiceEntryNames());
    while (!pendingNames.isEmpty()) {
      String name = pendingNames.remove();
      if (visitedNames.add(name)) {
        if (changedNames.contains(name)
            && !Arrays.equals(readCode(oldJar, name), readCode(newJar, name))) {
          return false;
        }
        listConstants(newJar, name, CLASS_TAG)
            .forEach(className -> pendingNames.add(toEntryName(className)));
      }
    }
    return true;
  }

  private List<String> listServiceEntryNames() {
    byte[] services = readEntry(newJar, SERVICES_DIRECTORY + Job.class.getName()).orElseThrow();
    return new String(services, StandardCharsets.UTF_8)
        .lines()
        .map(line -> toEntryName(line.replaceFirst("#.*", "").strip()))
        .toList();
  }

  private List<String> listChangedConstants() {
    List<String> constants = new ArrayList<>();
    for (String name :
        changedNames.stream()
            .filter(each -> each.endsWith(CLASS_SUFFIX))
            .limit(MAX_SCANNED_CLASS_COUNT)
            .toList()) {
      Set<String> before = listConstants(oldJar, name, STRING_TAG);
      Set<String> after = listConstants(newJar, name, STRING_TAG);
      after.stream().filter(text -> !before.contains(text)).forEach(constants::add);
      before.stream().filter(text -> !after.contains(text)).forEach(constants::add);
    }
    return constants;
  }

  private static Set<String> listConstants(VerifiedJar jar, String entryName, int tag) {
    Set<String> constants = new TreeSet<>();
    readEntry(jar, entryName)
        .map(ClassReader::new)
        .ifPresent(
            reader -> {
              char[] buffer = new char[reader.getMaxStringLength()];
              for (int index = 1; index < reader.getItemCount(); index++) {
                // The index after a long or a double has the offset 0.
                int offset = reader.getItem(index);
                if (offset > 0 && reader.readByte(offset - 1) == tag) {
                  constants.add(reader.readUTF8(offset, buffer));
                }
              }
            });
    return constants;
  }

  /** Omits line numbers and the names of variables, and is empty for a missing class. */
  private static byte[] readCode(VerifiedJar jar, String entryName) {
    return readEntry(jar, entryName)
        .map(
            content -> {
              ClassWriter writer = new ClassWriter(0);
              new ClassReader(content).accept(writer, ClassReader.SKIP_DEBUG);
              return writer.toByteArray();
            })
        .orElse(new byte[0]);
  }

  private static Optional<byte[]> readEntry(VerifiedJar jar, String name) {
    Optional<ZipArchiveEntry> entry = jar.findEntry(name);
    try {
      return entry.isEmpty() ? Optional.empty() : Optional.of(jar.readEntry(entry.get()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<Long> findChecksum(VerifiedJar jar, String name) {
    return jar.findEntry(name).map(ZipArchiveEntry::getCrc);
  }

  private static String toEntryName(String className) {
    return className.replace('.', '/') + CLASS_SUFFIX;
  }
}
