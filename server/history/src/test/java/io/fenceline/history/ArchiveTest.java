package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.EpochRecord;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArchiveTest extends Nodes {
  private static final long NO_SCRUB = -1;

  private final Script script = Script.random(6, 1_200);
  private List<Path> archives;
  private History first;
  private History second;

  @BeforeEach
  void startTwoNodesOneOfThemFromASnapshot() throws IOException {
    archives = directories("a", "b");
    first = open("n1");
    first.append(script.events.subList(0, 200));
    first.save(temp.resolve("early")).join();
    feed(first, script);
    second = open("n2");
    second.load(temp.resolve("early"));
    feed(second, script);
  }

  @Test
  void aNodeWithAnEmptyDiskServesSearchesAndProvesFromTheArchive() throws Exception {
    List<Long> ofPatient = ids(first, new Target("p3", "", ""), null, null, 10);
    long sizeBefore = Nodes.snapshotBytes(first, temp);
    archiveBoth();
    assertThat(Nodes.snapshotBytes(first, temp)).isLessThan(sizeBefore / 2);

    History fresh = restoredFrom(first);
    assertThatThrownBy(() -> fresh.compact(1)).hasMessageContaining("no archive directory is set");
    fresh.archiveRound(NO_SCRUB);
    assertThat(fresh.archiveTrouble()).isNotEmpty();
    fresh.archiveTo(archives);
    script.assertHeldBy(fresh, 29);
    assertThat(ids(fresh, new Target("p3", "", ""), null, null, 10)).isEqualTo(ofPatient);
    assertThat(files(archives.getFirst(), ".damaged"))
        .as("the replicas made the same records")
        .isEmpty();
  }

  @Test
  void aGrantsEndingsAreFoundInTheArchiveWhichIsReadOnlyIfNeeded() throws Exception {
    archiveBoth();
    History fresh = restoredFrom(first);
    List<Long> covering = ids(first, new Target("p3", "app1", "s1"), null, null, 100);
    int restore = 1_000;
    int epoch = covering.size() + restore;
    Answer.Builder listing = Answer.newBuilder().setPosition(script.position);
    EpochRecord.Builder granted =
        listing.addListedBuilder().setApp("app1").setScope("s1").getRecordBuilder();
    granted.setCurrent(epoch).setAppRevoked(true).addGranted(epoch).addGranted(epoch);
    assertThat(fresh.endings("p3", listing.build(), restore).receipts()).isEmpty();

    granted.setGranted(0, 0);
    assertThatThrownBy(() -> fresh.endings("p3", listing.build(), restore))
        .hasMessageContaining("no archive directory is set");
    fresh.archiveTo(archives);
    assertThat(covering).hasSizeGreaterThan(5);
    assertThat(fresh.endings("p3", listing.build(), restore).grants())
        .containsExactly(new Endings.OfGrant(covering, List.of(), 1));
  }

  @Test
  void nothingIsDroppedWithoutAnArchive() throws Exception {
    first.archiveRound(NO_SCRUB);
    assertNothingDropped();
  }

  @Test
  void nothingIsDroppedWithOneDirectoryUnderTwoNames() throws Exception {
    archive(
        List.of(
            archives.getFirst(),
            Files.createSymbolicLink(temp.resolve("link"), archives.getFirst())),
        archives);
    assertThat(first.archiveTrouble())
        .singleElement()
        .asString()
        .contains("2 different directories");
    assertNothingDropped();
  }

  @Test
  void nothingIsDroppedIfADirectoryIsNotShared() throws Exception {
    archive(archives, directories("a", "local"));
    assertThat(first.archiveTrouble())
        .isNotEmpty()
        .allMatch(cause -> cause.contains("are they shared?"));
    assertNothingDropped();
  }

  @Test
  void aCopyDamagedBeforeTheDropIsWrittenAgain() throws Exception {
    second.archiveTo(archives);
    second.archiveRound(NO_SCRUB);
    for (Path archive : archives) {
      flip(files(archive, ".seg").getFirst(), 2_000);
    }
    archiveBoth();

    History fresh = restoredFrom(first);
    fresh.archiveTo(archives.subList(0, 1));
    script.assertHeldBy(fresh, 53);
    assertThat(files(temp, ".damaged")).hasSize(2);
  }

  @Test
  void aBadCopyIsBypassedAndThenMended() throws Exception {
    archiveBoth();
    List<Path> segments = files(archives.getFirst(), ".seg");
    flip(segments.get(0), 2_000);
    Files.delete(segments.get(1));
    Files.copy(segments.get(3), segments.get(2), StandardCopyOption.REPLACE_EXISTING);
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);
    script.assertHeldBy(fresh, 53);

    fresh.archiveRound(0);
    fresh.archiveRound(2);
    assertThat(fresh.archiveTrouble()).isEmpty();
    fresh.archiveTo(archives.subList(0, 1));
    script.assertHeldBy(fresh, 59);
  }

  @Test
  void theLossOfEveryCopyIsReportedUntilOneIsBack() throws Exception {
    archiveBoth();
    Path segment = files(archives.getFirst(), ".seg").getFirst();
    byte[] backup = Files.readAllBytes(segment);
    for (Path archive : archives) {
      flip(archive.resolve(segment.getFileName()), 10);
    }
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);
    assertThatThrownBy(() -> fresh.full(1, Script.SIGNER))
        .hasMessageContaining(segment + " is damaged");
    fresh.archiveRound(0);
    fresh.archiveRound(NO_SCRUB);
    assertThat(fresh.archiveTrouble())
        .singleElement()
        .asString()
        .contains("no archive directory has a sound copy");

    Files.write(segment, backup);
    fresh.archiveRound(NO_SCRUB);
    assertThat(fresh.archiveTrouble()).isEmpty();
    script.assertHeldBy(fresh, 53);
  }

  @Test
  void snapshotsTakenWhileErasAreDroppedLackNothing() throws Exception {
    CompletableFuture<Void> archiving =
        CompletableFuture.runAsync(() -> archive(archives, archives));
    do {
      History fresh = restoredFrom(first);
      fresh.archiveTo(archives);
      assertThat(ids(fresh, new Target("", "", ""), null, null, 1_000))
          .hasSize(script.facts.size());
      fresh.close();
    } while (!archiving.isDone());
    archiving.join();
  }

  private void archiveBoth() {
    archive(archives, archives);
    assertThat(first.archiveTrouble()).isEmpty();
    assertThat(second.archiveTrouble()).isEmpty();
  }

  private void archive(List<Path> ofFirst, List<Path> ofSecond) {
    first.archiveTo(ofFirst);
    second.archiveTo(ofSecond);
    List.of(first, second, first).forEach(history -> history.archiveRound(NO_SCRUB));
  }

  private void assertNothingDropped() throws Exception {
    script.assertHeldBy(restoredFrom(first), 97);
  }

  private History restoredFrom(History source) throws IOException {
    Path snapshot = Files.createTempDirectory(temp, "snapshot");
    source.save(snapshot).join();
    History fresh = open("n3");
    fresh.load(snapshot);
    return fresh;
  }

  private List<Path> directories(String one, String other) throws IOException {
    return List.of(
        Files.createDirectories(temp.resolve(one)), Files.createDirectories(temp.resolve(other)));
  }
}
