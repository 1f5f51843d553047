package dev.gtflow.cli.records;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.ingest.ProducerSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Retires producer ids. */
@Command(
    name = "retire-producer",
    description =
        "Makes a source refuse producer ids from now on: the given ones, or those that the options select.")
public final class RetireProducerCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Mixin private ProducerFilter filter;
  @Spec private CommandSpec command;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SOURCE")
  private String sourceName;

  @Parameters(index = "2..*", paramLabel = "ID")
  private List<String> producerIds = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (producerIds.isEmpty() == filter.selectsAll()) {
      throw new ParameterException(
          command.commandLine(), "give either producer ids, or --prefix or --idle");
    }
    try (GtflowClient client = GtflowClient.connect(clientOptions.loadConfig())) {
      List<String> selectedIds =
          producerIds.isEmpty()
              ? filter.listProducers(client, jobName, sourceName).stream()
                  .map(ProducerSummary::id)
                  .toList()
              : producerIds;
      client.retireProducers(jobName, sourceName, selectedIds);
      command
          .commandLine()
          .getErr()
          .printf("Retired producer ids: %d.%n", selectedIds.size())
          .flush();
    }
    return 0;
  }
}
