package dev.gtflow.server;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.net.Peer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * A node's port for Kafka producers. Its module and Kafka's libraries are not on the node's class
 * path, so a node without {@code kafka.enabled} never opens them.
 */
public interface KafkaListener extends AutoCloseable {
  KafkaListener NONE = acceptLoop -> {};

  /** The service that the module provides. */
  interface Factory {
    KafkaListener createListener(
        Node node,
        MemoryBudget nodeMemory,
        Authenticator authenticator,
        Peer address,
        @Nullable SslContext tls);
  }

  void bind(EventLoopGroup acceptLoop) throws IOException;

  @Override
  default void close() {}

  /** Loads the module from the directory {@code connectors} beside this class's jar. */
  static Factory loadFactory() throws IOException {
    Path directory;
    try {
      URL jar = KafkaListener.class.getProtectionDomain().getCodeSource().getLocation();
      directory = Path.of(jar.toURI()).resolveSibling("connectors");
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
    List<URL> urls = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> jars = Files.newDirectoryStream(directory, "*.jar")) {
        for (Path jar : jars) {
          urls.add(jar.toUri().toURL());
        }
      }
    }
    ClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), KafkaListener.class.getClassLoader());
    return ServiceLoader.load(Factory.class, loader)
        .findFirst()
        .orElseThrow(
            () -> new IOException("kafka.enabled needs gtflow-kafka-port's jar in " + directory));
  }
}
