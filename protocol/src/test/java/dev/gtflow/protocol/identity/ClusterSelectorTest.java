package dev.gtflow.protocol.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterSelectorTest {
  private final ClusterSelector selector =
      new ClusterSelector(List.of(toPeer("a"), toPeer("b"), toPeer("c")));

  @Test
  void oneAnswerSufficesIfItListsMostConfiguredServers() {
    putAnswer("a", 1, "a", "b", "d");
    assertThat(selector.findMajorityCluster()).map(Membership::clusterId).hasValue(1L);
  }

  @Test
  void clusterThatOnlyReusesAnIpAddressIsNeverChosen() {
    putAnswer("c", 2, "staging");
    assertThat(selector.findBestCluster()).isEmpty();

    putAnswer("a", 1, "a", "d", "e");
    assertThat(selector.findMajorityCluster()).isEmpty();
    assertThat(selector.findBestCluster()).map(Membership::clusterId).hasValue(1L);
  }

  @Test
  void aliasesIdentifyAClusterOnceMostHaveAnswered() {
    putAnswer("a", 1, "x", "y", "z");
    assertThat(selector.findMajorityCluster()).isEmpty();

    putAnswer("b", 1, "x", "y", "z");
    assertThat(selector.findMajorityCluster()).map(Membership::clusterId).hasValue(1L);
  }

  @Test
  void equalMatchesAreAmbiguous() {
    putAnswer("a", 1, "a", "d", "e");
    putAnswer("c", 2, "c");

    assertThat(selector.findBestCluster()).isEmpty();
    assertThat(selector.describeAmbiguity()).contains("cluster 1", "cluster 2");
  }

  private void putAnswer(String host, long clusterId, String... serverHosts) {
    List<ServerAddress> servers =
        Stream.of(serverHosts).map(name -> new ServerAddress(name, toPeer(name))).toList();
    selector.putAnswer(toPeer(host), new Membership(clusterId, true, 1, servers, List.of()));
  }

  private static Peer toPeer(String host) {
    return new Peer(host, 1);
  }
}
