package dev.gtflow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.systemtests.InstalledProduct.Result;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.UUID;

/** A real etcd, API server, controller manager and scheduler on loopback, without a kubelet. */
final class KubernetesControlPlane implements AutoCloseable {
  private final Path directory;
  private final Deque<Process> processes = new ArrayDeque<>();

  KubernetesControlPlane(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  /** Listens on {@code port} and the next two. */
  void start(int port) throws Exception {
    writeCredentials(port);
    String etcdUrl = "http://127.0.0.1:" + (port + 1);
    startProgram(
        "etcd --unsafe-no-fsync --listen-client-urls=%s --advertise-client-urls=%s --listen-peer-urls=http://127.0.0.1:%d"
            .formatted(etcdUrl, etcdUrl, port + 2));
    startProgram(
        """
        kube-apiserver --etcd-servers=%s --secure-port=%d --bind-address=127.0.0.1
        --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --cert-dir=certificates
        --service-cluster-ip-range=10.0.0.0/24 --token-auth-file=tokens.csv
        --service-account-issuer=test --service-account-key-file=signing.key
        --service-account-signing-key-file=signing.key
        --disable-admission-plugins=TaintNodesByCondition,ServiceAccount
        --feature-gates=PodTopologyLabelsAdmission=true
        """
            .formatted(etcdUrl, port));
    FullStopUpgradeTest.waitUntil(
        () -> tryCommand("kubectl get --raw /readyz", "").exitCode() == 0);
    String options = " --kubeconfig=kubeconfig --secure-port=0 --leader-elect=false";
    startProgram("kube-scheduler" + options);
    startProgram(
        "kube-controller-manager --controllers=statefulset,disruption,persistentvolume-binder,pvc-protection"
            + options);
  }

  /** Adds a schedulable node, and a volume that any node can mount. */
  void addNode(String name, String zone) throws Exception {
    Result result =
        tryCommand(
            "kubectl create --filename -",
            """
            apiVersion: v1
            kind: Node
            metadata:
              name: %1$s
              labels: {kubernetes.io/hostname: %1$s, topology.kubernetes.io/zone: %2$s}
            status: {allocatable: {cpu: 16, memory: 64Gi, pods: 10}}
            ---
            apiVersion: v1
            kind: PersistentVolume
            metadata: {name: %1$s}
            spec: {accessModes: [ReadWriteOnce], capacity: {storage: 1Ti}, hostPath: {path: /unused}}
            """
                .formatted(name, zone));
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  JsonNode getResource(String arguments) throws Exception {
    return new ObjectMapper().readTree(runCommand("kubectl get --output json " + arguments));
  }

  /** Requires success without warnings, which include those of Pod Security. */
  String runCommand(String command) throws Exception {
    Result result = tryCommand(command, "");
    assertThat(result.exitCode()).as("%s: %s", command, result.errors()).isZero();
    assertThat(result.errors()).as(command).isEmpty();
    return result.output();
  }

  /** Runs {@code command}, whose arguments are separated by white space. */
  Result tryCommand(String command, String input) throws IOException, InterruptedException {
    Path errors = Files.createTempFile(directory, "stderr", "");
    Process process = createBuilder(command).redirectError(errors.toFile()).start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    Result result = new Result(process.waitFor(), output, Files.readString(errors));
    Files.delete(errors);
    return result;
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private void writeCredentials(int port) throws Exception {
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    Files.writeString(
        directory.resolve("signing.key"),
        "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
            .formatted(Base64.getEncoder().encodeToString(key)));
    UUID token = UUID.randomUUID();
    Files.writeString(directory.resolve("tokens.csv"), token + ",admin,admin,system:masters\n");
    Files.writeString(
        directory.resolve("kubeconfig"),
        """
        apiVersion: v1
        kind: Config
        current-context: test
        contexts: [{name: test, context: {cluster: test, user: test}}]
        users: [{name: test, user: {token: "%s"}}]
        clusters:
          - name: test
            cluster: {server: "https://127.0.0.1:%d", certificate-authority: certificates/apiserver.crt}
        """
            .formatted(token, port));
  }

  private void startProgram(String command) throws IOException {
    Path log = directory.resolve(command.substring(0, command.indexOf(' ')) + ".log");
    processes.push(
        createBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start());
  }

  private ProcessBuilder createBuilder(String command) {
    ProcessBuilder builder =
        new ProcessBuilder(command.strip().split("\\s+", -1)).directory(directory.toFile());
    // Keeps the programs away from the user's own clusters and caches.
    builder.environment().keySet().removeIf(name -> !name.equals("PATH"));
    builder.environment().put("HOME", directory.toString());
    builder.environment().put("KUBECONFIG", directory.resolve("kubeconfig").toString());
    return builder;
  }
}
