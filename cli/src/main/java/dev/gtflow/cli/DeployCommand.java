package dev.gtflow.cli;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Uploads a job, which the cluster checks and starts. */
@Command(
    name = "deploy",
    description =
        "Type-checks and starts a job. Its partitions follow the load, unless --partitions fixes them.")
final class DeployCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private JarOptions jar;
  @Mixin private PartitionOptions partitions;
  @Mixin private RetentionOptions retention;
  @Mixin private LatencyOption latency;
  @Mixin private ClientOptions client;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "JOB",
      description = "The job's name in the cluster.")
  private String name;

  @Option(names = "--no-fusion", description = "Runs each stage in tasks of its own.")
  private boolean isFusionDisabled;

  @Override
  public Integer call() throws IOException {

    DeployOptions options =
        new DeployOptions(
            jar.getParameters(),
            partitions.findDefaultCount(),
            partitions.getStageCounts(),
            !isFusionDisabled,
            retention.getRetentionMillis(),
            latency.findMillis().orElse(Latencies.NONE),
            partitions.findDefaultCount().isEmpty());
    Bytes content = jar.readJar();
    client.callAdmin(admin -> admin.deployJob(name, content, options));
    command.commandLine().getErr().println("Job " + name + " is running.");
    return 0;
  }
}
