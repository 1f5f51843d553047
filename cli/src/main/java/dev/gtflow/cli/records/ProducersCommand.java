package dev.gtflow.cli.records;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.ingest.ProducerSummary;
import dev.gtflow.server.http.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists producer ids. */
@Command(name = "producers", description = "Prints a source's recent producers as JSON lines.")
public final class ProducersCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Mixin private ProducerFilter filter;
  @Spec private CommandSpec command;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SOURCE")
  private String sourceName;

  @Override
  public Integer call() throws IOException {
    try (GtflowClient client = GtflowClient.connect(clientOptions.loadConfig())) {
      for (ProducerSummary producer : filter.listProducers(client, jobName, sourceName)) {
        command.commandLine().getOut().println(Json.encode(producer).decodeUtf8());
      }
    }
    return 0;
  }
}
