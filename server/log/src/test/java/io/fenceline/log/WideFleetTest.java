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
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What reaches the leader in a storm depends on the feeders, and not on how many hosts they have.
 */
class WideFleetTest {
  @ParameterizedTest
  @ValueSource(ints = {2_000, 10_000})
  void aRoundBringsOneSummaryAndAtMostOneBatchOfRenewalsForEachFeeder(
      int hosts, @TempDir Path directory) throws IOException {
    try (WideFleet fleet = new WideFleet(directory, hosts)) {
      for (int i = 0; i < 20; i++) {
        fleet.round(true);
      }
      for (int i = 0; i < 100; i++) {
        List<PeerMessage> sent = new ArrayList<>();
        fleet.onMessage = sent::add;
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
      }
    }
  }
}
