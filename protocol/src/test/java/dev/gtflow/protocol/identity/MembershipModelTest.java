package dev.gtflow.protocol.identity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the membership rules exhaustively. Each rejected rule shows that the check can fail. */
class MembershipModelTest {
  @ParameterizedTest
  @CsvSource({"3, 5", "4, 4", "5, 4"})
  void witnessesAcceptExactlyTheCompleteDisks(int serverCount, int maxEventCount) {
    StateExplorer.Result result =
        StateExplorer.exploreModel(
            new DiskCopyModel(serverCount, maxEventCount, DiskCopyModel.Rule.START_HISTORY));

    assertThat(result.counterexample()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource({"WRITE_COUNT_ONLY", "HIGHEST_TOKEN"})
  void weakerWitnessRuleAcceptsAnOldDisk(DiskCopyModel.Rule rule) {

    assertThat(StateExplorer.exploreModel(new DiskCopyModel(3, 5, rule)).counterexample())
        .endsWith("an old disk is accepted");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void wrongDisksLoseNoCommitAndBlockNoRestart(int serverCount) {
    StateExplorer.Result result =
        StateExplorer.exploreModel(
            new DiskReplacementModel(serverCount, DiskReplacementModel.Rule.CONFIGURATION_DECIDES));

    assertThat(result.counterexample()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "START_SUPERSEDES, a majority of current disks cannot resume",
    "REGISTRATION_SUPERSEDES, a majority of current disks cannot resume",
    "EMPTY_BOOTSTRAP_VOTER_VOTES, a majority without the last commit votes"
  })
  void otherAdmissionRuleHasCounterexample(DiskReplacementModel.Rule rule, String violation) {

    assertThat(StateExplorer.exploreModel(new DiskReplacementModel(3, rule)).counterexample())
        .endsWith(violation);
  }
}
