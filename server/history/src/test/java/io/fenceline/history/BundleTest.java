package io.fenceline.history;

import static io.fenceline.history.Incident.BREACH;
import static io.fenceline.history.Incident.HEAP_BYTES;
import static io.fenceline.history.Script.SIGNER;
import static io.fenceline.history.Script.VERIFIER;
import static io.fenceline.history.Script.fence;
import static io.fenceline.history.Script.grant;
import static io.fenceline.history.Script.range;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Bytes;
import io.fenceline.protocol.pb.Declaration;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.BundleSummary;
import io.fenceline.receipt.BundleText;
import io.fenceline.receipt.BundleVerifier;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Manifest.Selection;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Tally;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.VerificationException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class BundleTest extends Nodes {
  private static final BundleVerifier BUNDLES = new BundleVerifier(VERIFIER);

  @Test
  void aCaseHoldsItsOwnRevokesAndNamesWhoWasSilentOrAbsent() throws Exception {
    Bundle bundle = verified(small("ann").export(open("n1"), BREACH));

    assertThat(bundle.evidence().revokes()).extracting(Revoke::id).containsExactly(1L, 2L, 3L, 5L);
    assertThat(text(BundleFile.write(bundle))).doesNotContain("bystander");
    assertThat(bundle.summary().notHeardFrom())
        .extracting(
            each -> each.component().number(),
            BundleSummary.Unheard::cause,
            BundleSummary.Unheard::revokes)
        .containsExactly(
            tuple(2, Cause.BARRED, 2),
            tuple(5, Cause.LEASE_EXPIRED, 4),
            tuple(6, Cause.LEASE_EXPIRED, 4));
    assertThat(bundle.summary().absent())
        .extracting(
            each -> each.declared().subject(),
            BundleSummary.Unmet::registered,
            BundleSummary.Unmet::revokes)
        .containsExactly(tuple("name billing", 0, 4), tuple("kind cache", 3, 3));
    assertThat(BundleText.render(bundle))
        .contains(
            "case \"breach\"",
            "4 revokes ended 4 live grants",
            "All 7 stopped; 4 confirmed; 3 silent",
            "ABSENT",
            "worker-5");
  }

  @Test
  void aRangeOfTimeSumsUpAsItsReceiptsDo() throws Exception {
    Script script = Script.random(3, 1_500);
    script.facts.keySet().stream()
        .filter(id -> !script.seals.containsKey(id))
        .toList()
        .forEach(id -> script.seal(range(id, id)));
    History history = open("n1", script);
    Instant from = Moment.instant(Script.START_MICROS + 2_000_000);
    Instant until = from.plusSeconds(10);
    List<Receipt> receipts =
        ids(history, new Target("", "", ""), from, until, 1_000).stream()
            .map(id -> history.full(id, SIGNER).orElseThrow())
            .toList();
    Map<Integer, Integer> silent = new TreeMap<>();
    receipts.stream()
        .flatMap(r -> r.components().stream())
        .filter(c -> c.cause() != null)
        .forEach(c -> silent.merge(c.number(), 1, Integer::sum));

    Bundle bundle =
        verified(new Incident(script).export(history, new Selection(null, from, until)));

    BundleSummary summary = bundle.summary();
    assertThat(BundleText.render(bundle))
        .contains("before the log counted")
        .doesNotContain("ended 0");
    assertThat(receipts.stream().map(Receipt::cluster).distinct())
        .as("it spans a restore")
        .hasSize(2);
    assertThat(bundle.evidence().revokes().stream().map(Revoke::id))
        .isEqualTo(receipts.stream().map(Receipt::id).toList());
    assertThat(summary.lastStale())
        .isEqualTo(Collections.max(receipts.stream().map(Receipt::lastStale).toList()));
    assertThat(summary.components())
        .isEqualTo(
            receipts.stream()
                .flatMap(r -> r.components().stream())
                .map(Component::number)
                .distinct()
                .count());
    assertThat(
            summary.notHeardFrom().stream()
                .map(each -> Map.entry(each.component().number(), each.revokes())))
        .isNotEmpty()
        .containsExactlyElementsOf(silent.entrySet());
  }

  @Test
  void itWaitsForTheSealsAndRollCallsOfItsOwnRevokesOnly() throws Exception {
    Incident incident = small("ann");
    long id = incident.revoke("later", List.of(grant("eve", "diary")));
    Selection later = new Selection("later", null, null);
    History history = open("n1", incident.script());
    assertThat(history.evidence(BREACH, id, HEAP_BYTES)).isPresent();
    assertThat(history.evidence(later, id, HEAP_BYTES)).isEmpty();

    incident.script().seal(range(id, id).setBlockedAtHost(true));
    feed(history, incident.script());
    assertThat(history.evidence(later, id, HEAP_BYTES)).isEmpty();
    assertThat(history.evidence(later, id - 1, HEAP_BYTES).orElseThrow().requests()).isEmpty();
  }

  @Test
  void bothVerifiersRefuseWhateverWasChangedDroppedOrAdded() throws Exception {
    byte[] file = BundleFile.write(small("ann").export(open("n1"), BREACH));
    String good = text(file);
    String ben = match(good, ",\\{\"target\":\\{\"patient\":\"ben\".*?=\"}");
    List<String> forged = new ArrayList<>();
    for (String edit :
        List.of(
            "\"ben\" -> \"bob\"",
            ben + " -> ",
            ben + " -> " + ben + ben.replace("ben", "bob"),
            "\"ended\":1 -> \"ended\":2",
            "\"ended\":4 -> \"ended\":5",
            "\"breach\" -> \"other\"",
            "\"through\":5 -> \"through\":6",
            "\"after\":2 -> \"after\":5",
            "\"tables\":[3] -> \"tables\":[]",
            ",\"blocked_at_host\":true -> ",
            "\"billing\" -> \"worker-1\"",
            "\"worker-5\" -> \"worker-9\"",
            "\"left\":[] -> \"left\":[99]",
            "\"known\":true -> \"known\":true,\"note\":1",
            "\"epoch\":1 -> \"epoch\":\"1\"",
            "\"format\":1 -> \"format\":2",
            "\"]}\n -> \",\"" + "A".repeat(43) + "=\"]}\n")) {
      String[] parts = edit.split(" -> ", -1);
      assertThat(good).contains(parts[0]);
      forged.add(good.replace(parts[0], parts[1]));
    }
    for (String line : good.lines().toList()) {
      forged.add(good.replace(line + "\n", ""));
      forged.add(good.replace(line, line + "\n" + line));
    }

    assertThat(second(gzip(good))).startsWith("VERIFIED");
    for (String each : forged) {
      assertRefused(gzip(each), "");
    }
    assertRefused(Arrays.copyOf(file, file.length - 9), "");
  }

  @Test
  void bothVerifiersRefuseAddedBytesSwappedSealsAndAMadeUpProofOfGrowth() throws Exception {
    History history = open("n1");
    Bundle bundle = small("ann").export(history, BREACH);
    byte[] file = BundleFile.write(bundle);
    List<String> seals = text(file).lines().filter(line -> line.startsWith("{\"seal")).toList();
    long size = bundle.signed().unverified().size();
    ConsistencyProof growth = history.consistency(5, size);
    List<String> otherHashes = growth.path().reversed();

    assertThat(second(BundleFile.write(verified(bundle.with(bundle.signed(), growth)))))
        .contains("its proof from an earlier checkpoint was not checked");
    assertAll(
        () -> assertRefused(Bytes.concat(file, "\0ADDED".getBytes(UTF_8)), "added after its end"),
        () -> assertRefused(Bytes.concat(file, new byte[] {0}), "added after its end"),
        () -> assertRefused(Bytes.concat(file, gzip("")), "added after its end"),
        () ->
            assertRefused(
                gzip(
                    text(file)
                        .replace(String.join("\n", seals), String.join("\n", seals.reversed()))),
                "out of order"));
    for (ConsistencyProof madeUp :
        List.of(
            new ConsistencyProof(1, 2, List.of("any text")),
            new ConsistencyProof(4, size, List.of()),
            new ConsistencyProof(5, size, otherHashes))) {
      assertRefused(BundleFile.write(bundle.with(bundle.signed(), madeUp)), "");
    }
  }

  @Test
  void aComponentThatLacksAFieldIsRefusedWithAReason() throws Exception {
    String good = text(BundleFile.write(small("ann").export(open("n1"), BREACH)));

    assertRefused(gzip(good.replace("\"name\":\"worker-1\",", "")), "");
  }

  @Test
  void aDroppedRevokeShowsThoughTheProofAndTheSummaryAreMadeAnew() throws Exception {
    Incident incident = small("ann");
    History history = open("n1");
    Bundle whole = incident.export(history, BREACH);
    Evidence less = history.evidence(BREACH, 3, HEAP_BYTES).orElseThrow();

    Bundle forged = history.bundle(less, less.examine(), incident.script().events.size(), SIGNER);

    assertThat(forged.header().manifest()).isEqualTo(whole.header().manifest());
    assertRefused(BundleFile.write(forged), "dropped or added");
  }

  @Test
  void bothVerifiersHoldATallyToItsSignersItsCheckpointAndItsManifest() throws Exception {
    Incident incident = small("ann");
    History history = open("n1");
    Bundle bare = incident.export(history, BREACH);
    Checkpoint log = bare.signed().unverified();
    Tally tally = history.tally(log, incident.script().events.size());
    byte[] good = BundleFile.write(verified(bare.with(SIGNER.sign(tally))));
    assertThat(second(good)).contains("each signer counted them");
    assertThat(second(BundleFile.write(bare))).contains("COULD HAVE LEFT ONE OUT");

    String until = Long.toString(Moment.micros(tally.until()));
    assertRefused(gzip(text(good).replace(until + "\\n", until + "0\\n")), "tally is not signed");
    assertRefused(gzip(text(good).replace("\"format\":3", "\"format\":1")), "format was changed");
    Checkpoint earlier = history.checkpointAt(log.size() - 1).orElseThrow();
    for (Tally other :
        List.of(
            new Tally(log, tally.manifestLeaf() - 1, tally.until()),
            new Tally(earlier, tally.manifestLeaf(), tally.until()))) {
      Tally.Signed misplaced = new Tally.Signed(bare.signed(), SIGNER.sign(other).note());
      assertRefused(BundleFile.write(bare.with(misplaced)), "tally is of another");
    }
  }

  @Test
  void aManifestThatAsksForATallyIsRefusedWithoutOne() throws Exception {
    Incident incident = small("ann");
    History history = open("n1");
    Bundle bare = incident.export(history, BREACH, true);
    Tally tally = history.tally(bare.signed().unverified(), incident.script().events.size());
    assertThat(verified(bare.with(SIGNER.sign(tally))).tally()).isPresent();

    byte[] file = BundleFile.write(bare);
    assertRefused(file, "tally was removed");
    assertRefused(gzip(text(file).replace(",\"tallied\":true", "")), "the manifest");
    assertRefused(gzip(text(file).replace("\"tallied\":true", "\"tallied\":false")), "");
  }

  @Test
  void aRestoreIsNamedBeforeTheFirstRevokeThatFollowsIt() throws Exception {
    String words = "has been restored";
    Incident incident = small("ann");
    History history = open("n1");
    Bundle before = incident.export(history, BREACH);
    incident.script().found(0xdef);
    Bundle after = incident.export(history, BREACH);

    assertThat(BundleText.render(before).replaceAll("\\s+", " ")).doesNotContain(words);
    assertThat(second(BundleFile.write(before))).startsWith("VERIFIED").doesNotContain(words);
    assertThat(BundleText.render(after).replaceAll("\\s+", " ")).contains(words);
    assertThat(second(BundleFile.write(after))).contains(words);
  }

  @Test
  void aForkedHistoryFailsAgainstAKeptCheckpoint() throws Exception {
    Incident honest = small("ann");
    History history = open("n1", honest.script());
    Checkpoint.Signed kept = history.checkpoint(SIGNER);
    Files.write(temp.resolve("kept"), new ObjectMapper().writeValueAsBytes(kept));
    Bundle bare = honest.export(history, BREACH);
    Bundle grown = since(kept, bare, history);
    History fork = open("n2");
    Bundle forked = verified(since(kept, small("amy").export(fork, BREACH), fork));

    BUNDLES.verifyExtends(verified(grown), kept);
    assertThat(second(BundleFile.write(grown), "--checkpoint", "kept"))
        .contains("extends the kept");
    Map.of(forked, "does not extend", bare, "no proof from the kept checkpoint")
        .forEach((bundle, reason) ->
            assertThatThrownBy(() -> BUNDLES.verifyExtends(bundle, kept))
                .hasMessageContaining(reason));
    assertThat(second(BundleFile.write(forked), "--checkpoint", "kept"))
        .contains("REFUSED", "does not extend");
    assertThat(second(BundleFile.write(bare), "--checkpoint", "kept"))
        .contains("REFUSED", "no proof");
  }

  @Test
  void fiftyThousandRevokesAndFourThousandComponentsFitInTwentyMegabytes() throws Exception {
    try (History history = History.open(temp.resolve("large"), "n1", fatal::add)) {
      Bundle bundle = verified(Incident.large(5_000, 0).export(history, BREACH));

      assertThat(BundleFile.write(bundle).length).isLessThan(20_000_000);
      assertThat(bundle.summary().revokes()).isEqualTo(50_000);
      assertThat(bundle.summary().components()).isGreaterThanOrEqualTo(4_000);
    }
  }

  /** Hosts 1 to 3 have two components each, and a seventh joins before the last revoke. */
  private static Incident small(String firstPatient) {
    Incident incident = new Incident(new Script());
    Script script = incident.script();
    for (int table = 1; table <= 3; table++) {
      script.change(table, 2, List.of());
    }
    incident.declare(
        Declaration.newBuilder().setName("billing").setOwner("finance").setCount(1),
        Declaration.newBuilder().setKind("cache").setCount(4));
    incident.revoke(
        "breach",
        List.of(grant(firstPatient, "diary"), grant("ben", "diary"), grant("cho", "diary")));
    incident.revoke("", List.of(grant("bystander", "diary")));
    script.change(1, 1, List.of());
    incident.revoke("breach", List.of(new Target("Zo\u00eb \ud83d\ude00", "", "")));
    script.seal(range(1, 4).setBlockedAtHost(true));
    script.seal(range(5, 5).setBlockedAtHost(true));
    incident.add(
        Event.newBuilder()
            .setRollCall(
                RollCall.newBuilder()
                    .setFirst(1)
                    .setLast(5)
                    .addSilent(fence(2, 2, Cause.BARRED))
                    .addSilentTables(3)));
    return incident;
  }

  private static Bundle since(Checkpoint.Signed kept, Bundle bundle, History history) {
    return bundle.with(
        bundle.signed(),
        history.consistency(kept.unverified().size(), bundle.signed().unverified().size()));
  }

  private Bundle verified(Bundle bundle) throws IOException, VerificationException {
    byte[] file = BundleFile.write(bundle);
    assertThat(second(file)).startsWith("VERIFIED");
    return BUNDLES.verify(file);
  }

  private void assertRefused(byte[] file, String reason) throws IOException {
    assertThatThrownBy(() -> BUNDLES.verify(file))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(reason);
    assertThat(second(file)).startsWith("REFUSED").contains(reason);
  }

  private String second(byte[] file, String... options) throws IOException {
    Files.write(temp.resolve("b.bundle"), file);
    return SecondVerifier.run(temp, "b.bundle", options);
  }

  private static String match(String text, String pattern) {
    Matcher found = Pattern.compile(pattern).matcher(text);
    assertThat(found.find()).isTrue();
    return found.group();
  }

  private static String text(byte[] file) throws IOException {
    try (var in = new GZIPInputStream(new ByteArrayInputStream(file))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(file)) {
      out.write(text.getBytes(UTF_8));
    }
    return file.toByteArray();
  }
}
