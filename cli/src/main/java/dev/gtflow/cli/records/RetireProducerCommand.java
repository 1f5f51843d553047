package dev.gtflow.cli.records;

import dev.gtflow.cli.ClientOptions;
import dev.gtflow.client.GtflowClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Retires a producer id. */
@Command(
    name = "retire-producer",
    description = "Makes a source refuse a producer id from now on, which frees its slot.")
public final class RetireProducerCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;

  @Parameters(index = "0", paramLabel = "JOB")
  private String jobName;

  @Parameters(index = "1", paramLabel = "SOURCE")
  private String sourceName;

  @Parameters(index = "2", paramLabel = "ID")
  private String producerId;

  @Override
  public Integer call() throws IOException {
    try (GtflowClient client = GtflowClient.connect(clientOptions.loadConfig())) {
      client.retireProducer(jobName, sourceName, producerId);
    }
    return 0;
  }
}
