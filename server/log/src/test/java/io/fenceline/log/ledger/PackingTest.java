package io.fenceline.log.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Renewals;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.Tidy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ledger that entries of release 0.4.0 have filled. */
class PackingTest {
  private static final int GRANTS = 9_000;
  private static final long END_MICROS = 1_900_000_000_000_000L;

  private final CountingStore store = new CountingStore();
  private final List<Event> events = new ArrayList<>();
  private final List<Target> targets =
      IntStream.range(0, GRANTS).mapToObj(PackingTest::target).toList();
  private Ledger ledger = open();
  private long index;

  @BeforeEach
  void fill() {
    apply(
        4,
        LogEntry.newBuilder().setFound(Founded.newBuilder().setCluster(1).setLeaseMillis(3_500)));
    apply(4, granting(targets));
  }

  @Test
  void itsRowsArePackedInStepsAndSayTheSame() {
    Request lookup =
        Request.newBuilder().setLookup(LookupRequest.newBuilder().addAllTargets(targets)).build();
    List<GrantState> before = ledger.read(lookup).getGrantsList();
    assertThat(rowsOfGrants())
        .as("what a node of 0.4.0 may be sent")
        .noneMatch(PackedRows::isPacked);

    apply(Ledger.FORMAT_VERSION, LogEntry.newBuilder().setRenewals(Renewals.getDefaultInstance()));
    while (ledger.tidying().isDue()) {
      Tidy tidy = ledger.tidying().plan(ledger.tidying().read().join());
      apply(Ledger.FORMAT_VERSION, LogEntry.newBuilder().setTidy(tidy));
      ledger = open();
      assertThat(ledger.read(lookup).getGrantsList()).isEqualTo(before);
    }

    assertThat(rowsOfGrants()).hasSize(GRANTS / 3 + GRANTS).allMatch(PackedRows::isPacked);
    while (ledger.endDates().hasDue(END_MICROS)) {
      apply(
          Ledger.FORMAT_VERSION,
          LogEntry.newBuilder().setExpiry(Expiry.newBuilder().setPassedMicros(END_MICROS)));
    }
    assertThat(events.stream().flatMap(event -> event.getRevoked().getItemsList().stream()))
        .allMatch(item -> item.getEnded() == 1 && item.getEpoch() == 1)
        .map(RevokedItem::getTarget)
        .isEqualTo(targets);
  }

  @Test
  void aGrantThatWasReadAheadReadsNothingInItsTurn() {
    LogEntry entry =
        granting(List.of(target(0).toBuilder().setScope("new").build(), target(GRANTS)))
            .setVersion(Ledger.FORMAT_VERSION)
            .build();
    ReadAhead ahead = ledger.readAhead(entry);
    store.reads.clear();

    assertThat(ledger.apply(++index, entry, ahead, true).getGrantsList())
        .hasSize(2)
        .noneMatch(state -> state.getTicket().isEmpty());
    assertThat(store.reads).isEmpty();
  }

  private List<byte[]> rowsOfGrants() {
    return store.rows.entrySet().stream()
        .filter(row -> row.getKey()[0] == Rows.PATIENT || row.getKey()[0] == Rows.END_DATE)
        .map(Map.Entry::getValue)
        .toList();
  }

  private static Target target(int i) {
    return Target.newBuilder()
        .setPatient(new UUID(i / 3, 1).toString())
        .setApp("app" + i % 3)
        .setScope("labs")
        .build();
  }

  private static LogEntry.Builder granting(List<Target> some) {
    LogEntry.Builder entry = LogEntry.newBuilder();
    var grant = entry.getRequestBuilder().getRequestBuilder().getGrantBuilder();
    some.forEach(target -> grant.addItemsBuilder().setTarget(target).setEndsMicros(END_MICROS));
    return entry;
  }

  private Ledger open() {
    return new Ledger(store, events::add, new Ledger.Retention(1 << 16, 4));
  }

  private void apply(int version, LogEntry.Builder builder) {
    LogEntry entry = builder.setVersion(version).build();
    ledger.apply(++index, entry, ledger.readAhead(entry), false);
  }
}
