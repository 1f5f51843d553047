package dev.gtflow.cli;

import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.PlanReport;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.artifact.JobBuilder;
import dev.gtflow.server.artifact.JobClassLoader;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Type-checks a job in this process. */
@Command(
    name = "check",
    description = "Type-checks a job without a cluster, and prints each channel's type and cost.")
final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private JarOptions jar;
  @Mixin private PartitionOptions partitions;

  @Option(names = "--no-fusion", description = "Plans a task of its own for each stage.")
  private boolean isFusionDisabled;

  @Override
  public Integer call() throws IOException {
    PlanOptions options =
        new PlanOptions(
            partitions.findDefaultCount().orElse(1),
            partitions.getStageCounts(),
            !isFusionDisabled,
            0);
    Map<String, String> parameters = jar.getParameters();
    Bytes content = jar.readJar();
    try {
      ExecutionPlan plan =
          Planner.createPlan(JobClassLoader.loadJob(content, parameters).graph(), options);
      command.commandLine().getOut().append(PlanReport.format(plan)).flush();
    } catch (RuntimeException e) {
      throw JobBuilder.convertFailure(e);
    }
    return 0;
  }
}
