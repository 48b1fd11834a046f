package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.history.Endings;
import io.fenceline.history.Query;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.SigningKey;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.1.0 wrote these files: log entries, a snapshot from part way, and the tickets and
 * receipts that it gave out. Names are spelled in several ways, and one of the last entries raises
 * a hundred million cells. Release 0.2.0 wrote a second set, with an end date and an expired host.
 */
class UpgradeTest extends OnOneNode {
  private static final String COMPOSED = "Zo\u00eb";
  private static final String DECOMPOSED = "Zoe\u0308";
  private static final long OLD_DIGEST = 830801263846011356L;
  private static final Target REGRANTED = target("again", "diary", "labs");
  private static final long DAY_MICROS = 86_400_000_000L;
  private static final int OLD_REVOKES = 10_008;
  private static final int ADMINS_RANK = 2;

  private Path old;
  private long nowMicros;
  private WorkingState state;
  private long index;

  @AfterEach
  void close() throws IOException {
    state.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyTicketAndReceiptStaysAsItWas(boolean fromSnapshot)
      throws IOException, VerificationException {
    replay(fromSnapshot);
    assertThat(state.ledger().recent().digest()).isEqualTo(OLD_DIGEST);
    assertThat(state.ledger().position()).isEqualTo(OLD_REVOKES);
    Answer first = ask(revoking("", target("somebody", "", "")));
    state.history().held(first.getEvent()).join();
    state.save(Files.createDirectories(directory.resolve("upgraded"))).join();
    state.load(directory.resolve("upgraded"));

    List<String> live = Files.readAllLines(old.resolve("live.tsv"));
    assertThat(state.ledger().apps().liveGrants()).isEqualTo(live.size());
    TicketTags tags = OneNode.tags(state.ledger());
    for (String line : live) {
      String[] fields = line.split("\t", -1);
      Ticket stored = Ticket.parse(fields[3]);
      assertThat(tags.fits(stored)).isTrue();
      assertThat(stamp(stored)).isEqualTo(stored.stamp());
      assertThat(lookUp(target(fields[0], fields[1], fields[2])).getTicket()).isNotEmpty();
    }
    for (long id : List.of(1L, 2L, 4L, 7L, 10_007L)) {
      assertThat(assertStillServed(id).format()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoThoseOfTheSecondRelease(boolean fromSnapshot) throws IOException, VerificationException {
    replay("0.2.0", fromSnapshot);
    assertThat(state.ledger().entryVersion()).isEqualTo(2);
    assertThat(state.ledger().recent().digest()).isEqualTo(-549138479670307724L);

    assertAllSurviveTheUpgrade();
    assertThat(ask(revoking("k1", target("p0", "diary", "labs"))).getFirstPosition()).isOne();
  }

  /** A running cluster of three wrote this set. Empty renewals stand for Raft's own entries. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoThoseOfTheFourthRelease(boolean fromSnapshot) throws IOException, VerificationException {
    replay("0.4.0", fromSnapshot);
    assertThat(state.ledger().entryVersion()).isEqualTo(4);
    assertThat(state.ledger().position()).isEqualTo(6);

    assertAllSurviveTheUpgrade();
    Request.Builder repeat = revoking("k1", target("p0", "diary", "labs")).toBuilder();
    repeat.getRevokeBuilder().setRequester("admin");
    assertThat(ask(repeat.build()).getFirstPosition()).isOne();
  }

  /** That release had dropped the entries before its snapshot, so empty renewals stand for them. */
  @Test
  void soDoThoseOfTheThirdRelease() throws IOException, VerificationException {
    replay("0.3.0", true);
    assertThat(state.ledger().entryVersion()).isEqualTo(3);
    assertThat(state.ledger().position()).isEqualTo(6);

    assertAllSurviveTheUpgrade();
    assertRevokesStand();
  }

  /**
   * Running clusters wrote these sets too. Hold 4 is open, and hold 5 is lifted after the snapshot.
   * A key ring has the one grant that live.tsv does not list.
   */
  @ParameterizedTest
  @CsvSource({"0.5.0, 5, true", "0.5.0, 5, false", "0.5.1, 7, true", "0.5.1, 7, false"})
  void soDoThoseOfTheReleasesWithHolds(String release, int entryVersion, boolean fromSnapshot)
      throws IOException, VerificationException {
    replay(release, fromSnapshot);
    assertThat(state.ledger().entryVersion()).isEqualTo(entryVersion);
    assertThat(state.ledger().position()).isEqualTo(9);

    upgrade();
    assertTicketsAreUnchanged(1);
    for (long id = 1; id <= 9; id++) {
      assertThat(assertStillServed(id).format()).isEqualTo(id >= 4 && id <= 6 ? 4 : 2);
    }
    assertRevokesStand();
    Target held = target("p3", "diary", "labs");
    assertThat(state.ledger().holds().count()).isOne();
    assertThat(lookUp(held).getHold()).isEqualTo(4);
    assertThat(lookUp(held).getHoldCase()).isEqualTo("c1");
    assertThat(lookUp(target("p4", "diary", "labs")).getHold()).isZero();
    Request.Builder lift = HoldsTest.lifting(4);
    assertThat(ask(lift.build()).getRejection().getKind()).isEqualTo(Rejection.Kind.KIND_OUTRANKED);
    lift.getLiftBuilder().setRank(ADMINS_RANK);
    assertThat(ask(lift.build()).hasRejection()).isFalse();
    assertThat(lookUp(held).getHold()).isZero();
    assertTicketsAreUnchanged(1);
  }

  /** An end date and an idempotency key stand too. */
  private void assertRevokesStand() throws IOException {
    List<String> revoked = Files.readAllLines(old.resolve("revoked.txt"));
    assertThat(revoked).hasSize(6);
    for (String line : revoked) {
      Ticket stored = Ticket.parse(line);
      assertThat(stamp(stored)).isGreaterThan(stored.stamp());
    }
    assertThat(lookUp(target("dated", "diary", "labs")).getEndsMicros())
        .isEqualTo(Instant.parse("2099-01-01T00:00:00Z").toEpochMilli() * 1000);
    Request.Builder repeat = revoking("k1", target("p0", "diary", "labs")).toBuilder();
    repeat.getRevokeBuilder().setRequester("admin");
    assertThat(ask(repeat.build()).getFirstPosition()).isOne();
  }

  private void assertAllSurviveTheUpgrade() throws IOException, VerificationException {
    upgrade();
    assertTicketsAreUnchanged(0);
    for (long id = 1; id <= 6; id++) {
      assertThat(assertStillServed(id).format()).isEqualTo(2);
    }
  }

  private void upgrade() throws IOException {
    state.history().held(ask(revoking("", target("somebody", "", ""))).getEvent()).join();
    state.save(Files.createDirectories(directory.resolve("upgraded"))).join();
    state.load(directory.resolve("upgraded"));

    assertThat(state.ledger().entryVersion()).isEqualTo(Ledger.FORMAT_VERSION);
  }

  private void assertTicketsAreUnchanged(int unlisted) throws IOException {
    List<String> live = Files.readAllLines(old.resolve("live.tsv"));
    assertThat(state.ledger().apps().liveGrants()).isEqualTo(live.size() + unlisted);
    for (String line : live) {
      String[] fields = line.split("\t", -1);
      assertThat(lookUp(target(fields[0], fields[1], fields[2])).getTicket()).isEqualTo(fields[3]);
    }
  }

  @Test
  void namesThatAreStoredStayRevocableInEveryForm() throws IOException {
    replay(true);
    assertThat(ended(target(DECOMPOSED, "diary", "labs"))).isEqualTo(2);
    assertThat(ended(target(COMPOSED, "coach", ""))).isOne();
    assertThat(ended(target("p1", "diary", "meds labs"))).isEqualTo(2);
    assertThat(ended(target("", "caf\u00e9", ""))).isEqualTo(2);
    assertThat(ended(target("a\u0301\u0323", "diary", "b  a"))).isOne();
    assertThat(ended(target("Jose\u0301", "", ""))).isOne();
    assertThat(ended(target("p4", "diary", "labs"))).isOne();

    assertThat(state.ledger().apps().liveGrants()).isZero();
    TicketTags tags = OneNode.tags(state.ledger());
    for (String line : Files.readAllLines(old.resolve("live.tsv"))) {
      Ticket stored = Ticket.parse(line.substring(line.lastIndexOf('\t') + 1));
      assertThat(stamp(stored)).isGreaterThan(stored.stamp());
      assertThat(
              tags.fits(new Ticket(stored.cluster(), stored.grant(), stored.app(), stamp(stored))))
          .as("a stored ticket that is raised to the new stamp")
          .isFalse();
    }
    Ticket again =
        Ticket.parse(ask(granting(target(COMPOSED, "diary", "labs"), 1)).getGrants(0).getTicket());
    assertThat(tags.fits(again)).isTrue();
    assertThat(stamp(again)).isEqualTo(again.stamp());
  }

  @Test
  void theFirstReleasesRevokesAreListedAsNotExactAndLaterOnesInEverySpelling() throws IOException {
    replay(true);
    long later = ask(revoking("", target("", "caf\u00e9", ""))).getFirstPosition();
    DirectLists lists = new DirectLists(state, () -> {});

    assertThat(lists.ofReceipt(1).statement().isExact()).isFalse();
    assertThat(lists.ofReceipt(1).grants()).isNotEmpty().allMatch(AffectedGrant::perhaps);
    assertThat(lists.ofReceipt(later).statement().isExact()).isTrue();
    assertThat(lists.ofReceipt(later).grants())
        .extracting(AffectedGrant::app)
        .containsExactly("caf\u00e9", "caf\u00e9");
  }

  @Test
  void ticketsAreTaggedOnlyOnceEveryOldAgentHasBeenReplaced() throws IOException {
    replay(true);
    join(1, "h1", 1, false);
    join(1, "h2", 1, false);
    Ticket first = grantAgain();
    assertThat(isReadByOldGuards(first)).isTrue();
    assertThat(state.ledger().ticketKey()).isEmpty();

    join(2, "h1", 2, true);
    join(2, "h2", 2, true);
    evict("h1", 1);
    state.history().held(ask(revoking("", target("somebody", "", ""))).getEvent()).join();
    state.save(Files.createDirectories(directory.resolve("mixed"))).join();
    state.load(directory.resolve("mixed"));
    Ticket last = grantAgain();
    assertThat(isReadByOldGuards(last)).isTrue();

    evict("h2", 1);
    assertThat(lookUp(REGRANTED).getTicket()).isEqualTo(last.toString());
    TicketTags tags = OneNode.tags(state.ledger());
    assertThat(tags.fits(last)).isTrue();
    assertThat(stamp(last)).isEqualTo(last.stamp());
    Ticket tagged = grantAgain();
    assertThat(isReadByOldGuards(tagged)).isFalse();
    assertThat(tags.fits(tagged)).isTrue();
    assertThat(stamp(tagged)).isEqualTo(tagged.stamp());
    assertThat(lookUp(REGRANTED).getEpoch()).isEqualTo(3);
    assertThat(tags.fits(new Ticket(last.cluster(), last.grant(), last.app(), tagged.stamp())))
        .as("the last untagged ticket, raised to the new stamp")
        .isFalse();
  }

  @Test
  void aHostThatLeavesWithoutBeingUpgradedHasADayToComeBack() throws IOException {
    replay(true);
    join(1, "h1", 1, false);
    join(2, "h2", 1, true);
    evict("h1", 1);
    assertThat(isReadByOldGuards(grantAgain())).isTrue();
    nowMicros += DAY_MICROS - 1;
    assertThat(isReadByOldGuards(grantAgain())).isTrue();

    join(2, "h1", 2, false);
    nowMicros += DAY_MICROS;
    assertThat(isReadByOldGuards(grantAgain())).isTrue();

    evict("h1", 2);
    assertThat(isReadByOldGuards(grantAgain())).isTrue();
    nowMicros += DAY_MICROS;
    assertThat(isReadByOldGuards(grantAgain())).isFalse();
  }

  private boolean isReadByOldGuards(Ticket ticket) {
    return ticket.cluster() == state.ledger().cluster();
  }

  private Ticket grantAgain() {
    ended(REGRANTED);
    return Ticket.parse(
        ask(granting(REGRANTED, lookUp(REGRANTED).getEpoch())).getGrants(0).getTicket());
  }

  private void join(int entryVersion, String host, long generation, boolean readsTags) {
    LogEntry.Builder entry = LogEntry.newBuilder().setVersion(entryVersion);
    var message = entry.getRegistryBuilder().setHost(host).setGeneration(generation);
    message.setIncarnation(1).getMessageBuilder().getJoinBuilder().setReadsTags(readsTags);
    apply(entry.build());
  }

  private void evict(String host, long generation) {
    int table = state.ledger().registry().table(new TableKey(host, generation)).getNumber();
    apply(LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setEvictTable(table).build());
  }

  @Test
  void oldRevokesStillBeatLateGrantsAndKeepTheirKeys() throws IOException {
    replay(true);
    for (Target late :
        List.of(
            target("new", "typo", "labs"),
            target("p6", "other-typo", "a b"),
            target("p7", "diary", "labs"),
            target("Jos\u00e9", "diary", "labs"),
            target("Jos\u00e9", "coach", "new"))) {
      assertThat(ask(granting(late, 0)).getGrants(0))
          .isEqualTo(
              GrantState.newBuilder()
                  .setEpoch(1)
                  .setRefusal(GrantState.Refusal.REFUSAL_OTHER_EPOCH)
                  .build());
    }

    Answer retry = ask(revoking("k2", target("Jose\u0301", "", "")));
    assertThat(retry.getRepeated()).isTrue();
    assertThat(retry.getFirstPosition()).isEqualTo(2);
    assertThat(retry.getLiveList()).containsExactly(1);
    state.history().held(retry.getEvent()).join();
    var patient = new io.fenceline.receipt.Target("Jos\u00e9", "", "");
    assertThat(state.history().search(new Query(patient, null, null, 0, 10)).receipts())
        .extracting(Receipt::id)
        .containsExactly(2L);
    Target[] whole = Collections.nCopies(100, target("full", "", "")).toArray(Target[]::new);
    assertThat(ask(revoking("", whole)).getRejection().getKind())
        .isEqualTo(Rejection.Kind.KIND_TOO_LARGE);
    assertThat(ask(revoking("", target("full", "app1", "never granted"))).hasRejection()).isFalse();
  }

  @Test
  void aRevokeOfAnotherSpellingIsNotSaidToHaveEndedAGrant() throws IOException {
    replay(true);
    Answer last = ask(revoking("", target("Jos\u00e9", "", "")));
    state.history().held(last.getEvent()).join();
    Answer listing =
        state.ledger().read(Request.newBuilder().setList(target("Jos\u00e9", "", "")).build());

    assertThat(
            state
                .history()
                .endings("Jos\u00e9", listing, Ledger.EPOCHS_SKIPPED_BY_RESTORE)
                .grants())
        .flatExtracting(Endings.OfGrant::certain)
        .containsExactly(last.getFirstPosition());
  }

  /**
   * The receipt says the same, and the log that proves it extends the one that proved it before.
   */
  private Receipt assertStillServed(long id) throws IOException, VerificationException {
    Verifier then = Verifier.parse(Files.readString(old.resolve("cluster.pub")));
    Receipt kept = then.verify(Files.readAllBytes(old.resolve("receipt-" + id + ".json")));
    SigningKey key = SigningKey.generate("now");
    Signer signer = key.newSigner("n1", 1);
    byte[] file = ReceiptJson.write(state.history().full(id, signer).orElseThrow());
    Verifier now = new Verifier(key.publicKey());

    assertThat(now.verify(file).with(null, null)).isEqualTo(kept.with(null, null));
    Checkpoint older =
        then.verify(new Checkpoint.Signed(kept.proof().checkpoint(), kept.proof().endorsement()));
    Checkpoint.Signed newer = state.history().checkpoint(signer);
    now.verifyConsistency(
        new Checkpoint.Signed(signer.sign(older), signer.endorsement()),
        newer,
        state.history().consistency(older.size(), now.verify(newer).size()));
    return kept;
  }

  private void replay(boolean fromSnapshot) throws IOException {
    replay("0.1.0", fromSnapshot);
  }

  private void replay(String release, boolean fromSnapshot) throws IOException {
    old = unzip("/log-of-" + release + ".zip");
    state = new WorkingState(directory.resolve("node"), "n1", Throwable::printStackTrace);
    if (fromSnapshot) {
      state.load(old.resolve("snapshot"));
    }
    try (InputStream entries = Files.newInputStream(old.resolve("entries"))) {
      for (LogEntry entry; (entry = LogEntry.parseDelimitedFrom(entries)) != null; ) {
        if (!state.ledger().holds(++index)) {
          state.ledger().apply(index, entry, state.readAhead(entry), false);
        }
      }
    }
  }

  private int stamp(Ticket ticket) {
    int cell = state.ledger().cells().part(0, ticket.grant() + 1).getEpochs(ticket.grant());
    return cell + state.ledger().apps().revokes(ticket.app());
  }

  private long ended(Target target) {
    return ask(revoking("", target)).getTally().getEnded();
  }

  private GrantState lookUp(Target grant) {
    var lookup = Request.newBuilder().setLookup(LookupRequest.newBuilder().addTargets(grant));
    return state.ledger().read(Requests.canonical(lookup.build())).getGrants(0);
  }

  private Answer ask(Request request) {
    var ordered = OrderedRequest.newBuilder().setRequest(Requests.canonical(request));
    ordered.getOrderedBuilder().setEarliestMicros(nowMicros).setLatestMicros(nowMicros);
    LogEntry entry =
        LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setRequest(ordered).build();
    return apply(entry);
  }

  private Answer apply(LogEntry entry) {
    return state.ledger().apply(++index, entry, state.readAhead(entry), true);
  }
}
