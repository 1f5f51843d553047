package dev.gtflow.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StripeGroupPlannerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 9, 65, 100, 1000})
  void groupsAreEqualCoverAllServersAndAreStable(int serverCount) {
    List<NodeInfo> servers = createServers(serverCount, 3);
    StripeGroups groups = planGroups(StripeGroups.EMPTY, servers, 1);

    assertThat(groups.groups())
        .allSatisfy(
            group ->
                assertThat(group)
                    .hasSize(groups.computeWidth(serverCount))
                    .doesNotHaveDuplicates());
    assertThat(groups.groups().stream().flatMap(List::stream).distinct()).hasSize(serverCount);
    assertThat(planGroups(groups, servers, 2)).isEqualTo(groups);
  }

  @Test
  void everyGroupSurvivesTheLossOf450AdjacentIdentifiers() {
    for (int seed = 0; seed < 10; seed++) {
      for (List<String> group :
          planGroups(StripeGroups.EMPTY, createServers(1000, 1), seed).groups()) {
        for (int firstIndex = 0; firstIndex <= 550; firstIndex += 10) {
          assertThat(countMembers(group, firstIndex, firstIndex + 450)).isLessThanOrEqualTo(44);
        }
      }
    }
  }

  @Test
  void clusterThatGrewInIdentifierOrderSurvivesTheLossOfAdjacentIdentifiers() {
    List<NodeInfo> servers = createServers(1000, 1);
    StripeGroups groups = StripeGroups.EMPTY;
    for (int serverCount = 5; serverCount <= 1000; serverCount += 5) {
      groups = planGroups(groups, servers.subList(0, serverCount), serverCount);
    }

    for (List<String> group : groups.groups()) {
      for (int firstIndex = 0; firstIndex <= 550; firstIndex += 10) {
        assertThat(countMembers(group, firstIndex, firstIndex + 450)).isLessThanOrEqualTo(44);
      }
    }
  }

  @Test
  void balancesZonesThatBecomeKnownAfterTheGroupsWereDrawn() {
    StripeGroups initial = planGroups(StripeGroups.EMPTY, createServers(999, 1), 1);

    for (List<String> group : planGroups(initial, createServers(999, 3), 2).groups()) {
      for (int zone = 0; zone < 3; zone++) {
        assertThat(countMembers(group, 333 * zone, 333 * zone + 333)).isBetween(20L, 22L);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {999, 1001})
  void membershipChangeReplacesOneMemberOfAtMostTwoGroups(int newServerCount) {
    StripeGroups before = planGroups(StripeGroups.EMPTY, createServers(1000, 1), 1);
    StripeGroups after = planGroups(before, createServers(newServerCount, 1), 2);

    assertThat(
            IntStream.range(0, 16)
                .boxed()
                .flatMap(
                    index ->
                        after.groups().get(index).stream()
                            .filter(id -> !before.groups().get(index).contains(id))))
        .hasSizeBetween(1, 2);
  }

  @Test
  void toleranceFallsOnlyWhenEveryServerHasTheLowerSetting() {
    List<NodeInfo> servers = new ArrayList<>(createServers(5, 1));
    for (int index = 0; index < 5; index++) {
      assertThat(planGroups(StripeGroups.EMPTY, servers, 1).computeTolerance(5)).isEqualTo(2);
      servers.set(index, servers.get(index).withProfile(new NodeProfile("", 1, 0)));
    }
    assertThat(planGroups(StripeGroups.EMPTY, servers, 1).computeTolerance(5)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"90, 176, 44, 64", "91, 176, 45, 66", "354, 176, 176, 256", "1000, 499, 499, 726"})
  void stripesWidenWithTheCluster(
      int serverCount, int setting, int expectedTolerance, int expectedWidth) {
    List<NodeInfo> servers = createServers(serverCount, 1, setting);
    StripeGroups before = planGroups(StripeGroups.EMPTY, createServers(serverCount, 1, 44), 1);
    StripeGroups after = planGroups(before, servers, 2);

    assertThat(servers.get(0).profile().maxTolerance()).isEqualTo(44);
    assertThat(before.maxTolerance()).isEqualTo(44);
    assertThat(after.computeTolerance(serverCount)).isEqualTo(expectedTolerance);
    assertThat(after.groups()).extracting(List::size).containsOnly(expectedWidth);
    assertThat(after.groups().stream().flatMap(List::stream).distinct()).hasSize(serverCount);
  }

  /** The members of a group hold all shards of its segments. */
  @Test
  @KnownIssue(
      title = "Above 354 machines, not every minority may fail",
      failurePattern = "surviving members of a stripe group")
  void everyGroupKeepsAMemberAfterTheLossOfAnyMinority() {
    List<NodeInfo> servers = createServers(1000, 1, StripeGroups.MAX_TOLERANCE);
    int minorityCount = (servers.size() - 1) / 2;

    for (List<String> group : planGroups(StripeGroups.EMPTY, servers, 1).groups()) {
      // The worst minority includes as many members of this group as possible.
      assertThat(group.stream().skip(minorityCount))
          .as("surviving members of a stripe group")
          .isNotEmpty();
    }
  }

  private static StripeGroups planGroups(StripeGroups current, List<NodeInfo> servers, long seed) {
    return StripeGroupPlanner.planGroups(current, servers, seed);
  }

  private static long countMembers(List<String> group, int firstIndex, int endIndex) {
    return group.stream()
        .mapToInt(Integer::parseInt)
        .filter(index -> index >= firstIndex && index < endIndex)
        .count();
  }

  private static List<NodeInfo> createServers(int serverCount, int zoneCount) {
    return createServers(serverCount, zoneCount, StripeGroups.BASE_MAX_TOLERANCE);
  }

  private static List<NodeInfo> createServers(int serverCount, int zoneCount, int maxTolerance) {
    return IntStream.range(0, serverCount)
        .mapToObj(
            index ->
                new NodeInfo(
                        "%04d".formatted(index),
                        "",
                        NodeRole.SERVER,
                        new Peer("host", 1),
                        1,
                        1,
                        NodeState.UP,
                        0,
                        "",
                        "")
                    .withProfile(
                        new NodeProfile(
                            "zone-" + index * zoneCount / serverCount, maxTolerance, 0)))
        .toList();
  }
}
