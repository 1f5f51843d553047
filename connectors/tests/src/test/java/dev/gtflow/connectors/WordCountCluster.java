package dev.gtflow.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.cli.Main;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.audit.RetryingHttpClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real nodes that run the word count example as the job "words". */
public final class WordCountCluster implements AutoCloseable {
  public static final int WORD_COUNT = 500;

  private final Path directory;
  private final LocalCluster cluster;
  private final List<ChildProcess> connectors = new ArrayList<>();

  public WordCountCluster(Path directory) throws IOException {
    this(directory, 3);
  }

  public WordCountCluster(Path directory, int nodeCount) throws IOException {
    this(directory, nodeCount, /* servesKafka= */ false);
  }

  public WordCountCluster(Path directory, int nodeCount, boolean servesKafka) throws IOException {
    this.directory = directory;
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            ClusterLayout.withFreePorts(nodeCount, nodeCount),
            Map.of(
                LocalCluster.JVM_OPTIONS,
                "-XX:TieredStopAtLevel=1",
                "kafka.enabled",
                Boolean.toString(servesKafka)));
  }

  /** Returns the lines of one round: every word once. */
  public static List<String> listWords() {
    return IntStream.range(0, WORD_COUNT).mapToObj(index -> "w" + index).toList();
  }

  public void deployJob() throws IOException, InterruptedException {
    cluster.start();
    deployJar("examples/word-count/target/word-count.jar", "--name=words");
  }

  public void startNodes() throws IOException, InterruptedException {
    cluster.start();
  }

  /** Runs a gtflow command with space-separated arguments, and returns all that it prints. */
  public String runCommand(String arguments) throws IOException, InterruptedException {
    return startConnector(Main.class, arguments).awaitExit(0);
  }

  /** Returns the settings of a client of the nodes' own Kafka ports. */
  public Map<String, Object> createKafkaConfig() throws IOException {
    return Map.of(
        "bootstrap.servers",
        cluster.getNodes().stream().map(node -> "127.0.0.1:" + node.kafkaPort()).toList(),
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "PLAIN",
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=any password=\"%s\";"
            .formatted(ClientConfig.load(cluster.getClientConfigFile()).token()));
  }

  public RetryingHttpClient createHttpClient() throws IOException {
    return new RetryingHttpClient(ClientConfig.load(cluster.getClientConfigFile()), "words");
  }

  /** Deploys a jar, whose {@code path} is absolute or relative to this project. */
  public void deployJar(String path, String... options) {
    Path jar = Path.of(System.getProperty("gtflow.projectDirectory")).resolve(path);
    String[] arguments =
        Stream.concat(Stream.of("deploy", jar.toString(), getConfigOption()), Stream.of(options))
            .toArray(String[]::new);
    assertThat(Main.createCommandLine().execute(arguments)).isZero();
  }

  /** Sends one line, and waits until its output is committed. */
  public void sendLine(String line) throws IOException {
    try (GtflowClient client = connectClient();
        Producer producer = client.openProducer("words", "lines", ProducerOptions.DEFAULT)) {
      producer.sendLine(line);
    }
    flushJob();
  }

  public void flushJob() {
    executeCommand("flush", "words");
  }

  /** Runs a gtflow command in this process. */
  public void executeCommand(String... arguments) {
    String[] allArguments =
        Stream.concat(Stream.of(arguments), Stream.of(getConfigOption())).toArray(String[]::new);
    assertThat(Main.createCommandLine().execute(allArguments)).isZero();
  }

  public GtflowClient connectClient() throws IOException {
    return GtflowClient.connect(ClientConfig.load(cluster.getClientConfigFile()));
  }

  public void restartNode() throws IOException, InterruptedException {
    cluster.killNode(cluster.getNodes().get(0));
    cluster.start();
  }

  /** Starts a connector process with space-separated arguments. */
  public ChildProcess startConnector(Class<?> mainClass, String arguments) throws IOException {
    List<String> allArguments =
        Stream.concat(Stream.of(arguments.split(" ")), Stream.of(getConfigOption())).toList();
    ChildProcess connector = ChildProcess.startJava(directory, mainClass.getName(), allArguments);
    connectors.add(connector);
    return connector;
  }

  @Override
  public void close() throws IOException {
    connectors.forEach(ChildProcess::close);
    cluster.close();
  }

  public String getConfigOption() {
    return "--config=" + cluster.getClientConfigFile();
  }
}
