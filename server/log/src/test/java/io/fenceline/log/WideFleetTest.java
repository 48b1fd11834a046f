package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.RenewalRequests;
import io.fenceline.protocol.pb.Seal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What reaches the leader in a storm depends on the feeders, and not on how many hosts they have.
 */
class WideFleetTest {
  @ParameterizedTest
  @CsvSource({"2000, false", "10000, false", "2000, true", "10000, true"})
  void aRoundBringsOneSummaryAndAtMostOneBatchOfRenewalsForEachFeeder(
      int hosts, boolean feedersMerge, @TempDir Path directory) throws IOException {
    try (WideFleet fleet = new WideFleet(directory, hosts, feedersMerge)) {
      for (int i = 0; i < 20; i++) {
        fleet.round(true);
      }
      for (int i = 0; i < 100; i++) {
        List<PeerMessage> sent = new ArrayList<>();
        fleet.onMessage = sent::add;
        fleet.hostsNamed = 0;
        Seal seal = fleet.leader.sealOf(fleet.round(true)).orElseThrow();

        assertThat(seal.getExpiredTablesCount() + seal.getFencedCount()).isZero();
        assertThat(sent)
            .flatMap(PeerMessage::getSummariesList)
            .hasSize(WideFleet.FEEDERS)
            .noneMatch(summary -> summary.hasList() || summary.getExceptedCount() > 0);
        assertThat(sent)
            .noneMatch(
                each -> each.hasClean() || each.getReportsCount() + each.getFromAgentsCount() > 0);
        assertThat(sent)
            .flatMap(PeerMessage::getRenewalsList)
            .hasSizeLessThanOrEqualTo(WideFleet.FEEDERS)
            .flatMap(RenewalRequests::getTablesList)
            .hasSize(hosts / 5);
        if (feedersMerge) {
          assertThat(fleet.hostsNamed)
              .as("feeds and clock questions")
              .isLessThan(2 * WideFleet.FEEDERS);
        }
      }
    }
  }
}
