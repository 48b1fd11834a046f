package io.fenceline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class EtcdReceiptsTest {
  @Test
  void aSweepGivesEachPercentilesBestAndPassesOverAnOverloadedRun() {
    ObjectNode overloaded = Report.of("etcd-receipts").put("pack_ms", 0);

    ObjectNode best = EtcdReceipts.best(List.of(overloaded, run(6, 13, 45), run(10, 15, 25)));

    assertThat(best.get("complete_ms")).hasToString("{\"p50\":13,\"p99\":25}");
    assertThat(best.get("pack_ms")).hasToString("{\"p50\":6,\"p99\":10}");
  }

  private static ObjectNode run(int packMillis, int p50, int p99) {
    ObjectNode report = Report.of("etcd-receipts").put("pack_ms", packMillis);
    report.putObject("complete_ms").put("p50", p50).put("p99", p99);
    return report;
  }
}
