package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.ConsentRow;
import io.fenceline.protocol.pb.ConsentRows;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Request;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ConsentRecordsTest extends OnOneNode {
  private static final Request READ = Request.newBuilder().setReadConsents(row(0, "")).build();

  @Test
  void onlyOneWriterReplacesARevision() {
    assertThat(write(0, "first")).isEqualTo(1);
    assertThat(write(0, "first")).as("a retry").isEqualTo(1);
    assertThat(write(0, "rival")).isZero();
    assertThat(write(1, "second")).isEqualTo(2);
    assertThat(write(0, "first")).as("a late retry").isZero();
    assertThat(node.ask(READ).getConsentsList())
        .containsExactly(ConsentRow.newBuilder().setRevision(2).setValue("second").build());
  }

  @Test
  void aRecordSaysThatItIsFromBeforeARestore() throws IOException {
    write(0, "first");
    var refound = LogEntry.parseFrom(node.entries.getFirst().data().duplicate()).toBuilder();
    refound
        .getFoundBuilder()
        .setCluster(7)
        .setRestoredCluster(node.ledger.cluster())
        .setRestoredEvent(node.ledger.event());
    node.ledger.restore(0);
    node.ledger.apply(1, refound.build(), ReadAhead.NONE, false);
    assertThat(node.ledger.read(READ).getConsents(0).getRestored()).isTrue();
  }

  private long write(long revision, String value) {
    Request request = Request.newBuilder().setWriteConsents(row(revision, value)).build();
    return node.ask(request).getConsents(0).getRevision();
  }

  private static ConsentRows.Builder row(long revision, String value) {
    return ConsentRows.newBuilder()
        .addRows(ConsentRow.newBuilder().setKey("k").setRevision(revision).setValue(value));
  }
}
