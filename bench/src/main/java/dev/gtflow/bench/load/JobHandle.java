package dev.gtflow.bench.load;

import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** One job of a running cluster, administered through the public client. */
public final class JobHandle implements AutoCloseable {
  private final String name;
  private final ClientConfig config;
  private final GtflowClient client;
  private final AdminClient admin;

  public JobHandle(Path clientConfigFile, String name) throws IOException {
    this.name = name;
    config = ClientConfig.load(clientConfigFile);
    client = GtflowClient.connect(config);
    admin = client.createAdminClient();
  }

  public String getName() {
    return name;
  }

  public ClientConfig getConfig() {
    return config;
  }

  public GtflowClient getClient() {
    return client;
  }

  public AdminClient getAdmin() {
    return admin;
  }

  public void deployJar(Path jar, DeployOptions options) throws IOException {
    admin.deployJob(name, Bytes.wrap(Files.readAllBytes(jar)), options).join();
  }

  public void flushJob(Duration timeout) {
    admin.flushJob(name, timeout).join();
  }

  public ClusterStatus fetchStatus() {
    return admin.getStatus().join();
  }

  /** Returns the tasks that run {@code stageName}, in hash order. */
  public List<TaskSummary> listTasks(ClusterStatus status, String stageName) {
    return status.findJob(name).stream()
        .flatMap(job -> job.tasks().stream())
        .filter(task -> task.stages().contains(stageName))
        .toList();
  }

  @Override
  public void close() {
    client.close();
  }
}
