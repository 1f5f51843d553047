package dev.gtflow.server.artifact;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.guard.JobGuard;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.jspecify.annotations.Nullable;

/**
 * Loads one job's jar from memory, so that no fault of the local disk reaches a task. Of the node's
 * own class path it exposes only the job API and the logging facade, so a job may bundle its own
 * version of any other library.
 */
public final class JobClassLoader extends URLClassLoader {
  private static final List<String> SHARED_PACKAGES =
      List.of("dev.gtflow.api.", JobGuard.class.getName(), "org.slf4j.", "org.jspecify.");

  static {
    registerAsParallelCapable();
  }

  private final VerifiedJar jar;

  /** Keeps the job reachable for as long as its classes are, for {@link JobCodeCache}. */
  private @Nullable LoadedJob job;

  private JobClassLoader(VerifiedJar jar) {
    super("job", new URL[0], new SharedClassLoader());
    this.jar = jar;
  }

  /** Verifies a jar, finds its job and builds the graph. */
  public static LoadedJob loadJob(Bytes jar, Map<String, String> parameters) {
    byte[] content = jar.length() == jar.array().length ? jar.array() : jar.toArray();
    JobClassLoader loader = new JobClassLoader(new VerifiedJar(content));
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      loader.job = Jobs.load(loader, parameters);
      return loader.job;
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  VerifiedJar getJar() {
    return jar;
  }

  void releaseJob() {
    job = null;
  }

  @Override
  public @Nullable URL findResource(String name) {
    try {
      return jar.findEntry(name).isEmpty()
          ? null
          : new URL("job", "", -1, "/" + name, new EntryHandler());
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    ZipArchiveEntry entry =
        jar.findEntry(name.replace('.', '/') + ".class")
            .orElseThrow(() -> new ClassNotFoundException(name));
    definePackageOf(name);
    try {
      byte[] code = JobCodeInstrumenter.instrumentClass(jar.readEntry(entry));
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private synchronized void definePackageOf(String className) {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    if (!name.isEmpty() && getDefinedPackage(name) == null) {
      definePackage(name, jar.getManifest(), null);
    }
  }

  /**
   * Finds only the JDK's classes and the shared packages. Its parent serves {@link
   * java.util.ServiceLoader}, which looks for a module's providers along the chain of parents: JDK
   * 17 defines {@code jdk.random} to the application's loader.
   */
  private static final class SharedClassLoader extends ClassLoader {
    static {
      registerAsParallelCapable();
    }

    SharedClassLoader() {
      super("shared", getSystemClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      ClassLoader loader =
          SHARED_PACKAGES.stream().anyMatch(name::startsWith)
              ? JobClassLoader.class.getClassLoader()
              : getPlatformClassLoader();
      return loader.loadClass(name);
    }

    @Override
    public @Nullable URL getResource(String name) {
      return getPlatformClassLoader().getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
      return getPlatformClassLoader().getResources(name);
    }
  }

  /** Opens the URLs of the jar's resources. */
  private final class EntryHandler extends URLStreamHandler {
    @Override
    protected URLConnection openConnection(URL resource) throws IOException {
      ZipArchiveEntry entry =
          jar.findEntry(resource.getFile().substring(1))
              .orElseThrow(() -> new NoSuchFileException(resource.toString()));
      return new URLConnection(resource) {
        @Override
        public void connect() {}

        @Override
        public long getContentLengthLong() {
          return entry.getSize();
        }

        @Override
        public InputStream getInputStream() throws IOException {
          return jar.openEntry(entry);
        }
      };
    }
  }
}
