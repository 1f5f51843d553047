package dev.gtflow.server.artifact;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.plan.LoadedJob;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.zip.ZipException;

/**
 * Loads one job's jar. Of the node's own class path it exposes only the job API and the logging
 * facade, so a job may bundle its own version of any other library.
 */
public final class JobClassLoader extends URLClassLoader {
  private static final List<String> SHARED_PACKAGES =
      List.of("dev.gtflow.api.", "org.slf4j.", "org.jspecify.");

  static {
    registerAsParallelCapable();
  }

  private final Path jar;

  public JobClassLoader(Path jar) throws IOException {
    super("job", new URL[] {jar.toUri().toURL()}, getPlatformClassLoader());
    this.jar = jar;
  }

  /** Finds the jar's job and builds its graph. */
  public LoadedJob loadJob(Map<String, String> parameters) throws IOException {
    try {
      new JarFile(jar.toFile()).close();
    } catch (ZipException e) {
      throw new IllegalArgumentException("the file is not a jar: " + e.getMessage(), e);
    }
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(this);
    try {
      return Jobs.load(this, parameters);
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return SHARED_PACKAGES.stream().anyMatch(name::startsWith)
        ? JobClassLoader.class.getClassLoader().loadClass(name)
        : super.loadClass(name, resolve);
  }
}
