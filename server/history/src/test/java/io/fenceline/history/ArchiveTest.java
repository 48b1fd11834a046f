package io.fenceline.history;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.EpochRecord;
import io.fenceline.receipt.Manifest.Selection;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

class ArchiveTest extends Nodes {
  private static final long NO_SCRUB = -1;

  private final Script script = Script.random(6, 1_200);
  private List<Path> archives;
  private History first;
  private History second;

  /** Another file system than that of {@link #temp}. */
  @TempDir(factory = InMemory.class)
  Path elsewhere;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "fenceline-archive");
    }
  }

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
  void theChangesAreReadFromTheArchiveAndAcrossARestoresJump() throws Exception {
    archiveBoth();
    History fresh = restoredFrom(first);
    assertThatThrownBy(() -> fresh.changes(0, 50))
        .hasMessageContaining("no archive directory is set");
    fresh.archiveTo(archives);

    List<Changes.Entry> read = new ArrayList<>();
    for (long done = 0; done < script.position; ) {
      Changes next = fresh.changes(done, done + 37);
      read.addAll(next.entries());
      done = next.through();
    }

    assertThat(read.stream().map(entry -> entry.revoke().id()))
        .containsExactlyElementsOf(script.facts.keySet());
    assertThat(read)
        .as("events of an earlier release name no apps")
        .allMatch(Changes.Entry::lacksApps);
    assertThat(fresh.reach().lives())
        .extracting(Changes.Life::cluster)
        .containsExactly("0000000000000abc", "0000000000000def");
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
  void aReadMovesOnFromADirectoryThatHasStoppedAnswering() throws Exception {
    archiveBoth();
    Path silent = files(archives.getFirst(), ".seg").getFirst();
    Files.delete(silent);
    // Opening a pipe blocks until its other end is opened.
    assertThat(new ProcessBuilder("mkfifo", silent.toString()).start().waitFor()).isZero();
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);
    try {
      assertThat(CompletableFuture.supplyAsync(() -> fresh.compact(1)).get(30, SECONDS))
          .isPresent();
      assertThat(fresh.archiveTrouble()).singleElement().asString().contains("stopped answering");

      fresh.archiveSoon();
      Awaitility.await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> fresh.archiveTrouble().toString().contains("archiving is stuck"));

      assertThat(CompletableFuture.supplyAsync(fresh::checkArchive).get(30, SECONDS))
          .isNotEmpty()
          .allMatch(ArchivedFile::sound);
      Path backup = Files.createDirectory(temp.resolve("backup"));
      assertThat(
              CompletableFuture.supplyAsync(() -> fresh.copyArchive(backup, Long.MAX_VALUE))
                  .get(30, SECONDS))
          .hasSameSizeAs(files(backup, ".seg"));
      Path replacement = Files.createDirectory(temp.resolve("c"));
      fresh.archiveTo(List.of(archives.getLast(), replacement));
      fresh.archiveSoon();
      int eras = files(archives.getLast(), ".seg").size();
      Awaitility.await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () -> replacement.toFile().list((_, name) -> name.endsWith(".seg")).length == eras);
      assertThat(fresh.archiveTrouble()).isEmpty();
    } finally {
      try (RandomAccessFile _ = new RandomAccessFile(silent.toFile(), "rw")) {
        Files.delete(silent);
      }
    }
  }

  @Test
  void copiesThatAreCutShortAreFoundInTheNextRound() throws Exception {
    archiveBoth();
    for (Path archive : archives) {
      Path segment = files(archive, ".seg").getFirst();
      Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 1_000));
    }

    first.archiveRound(NO_SCRUB);

    assertThat(first.archiveTrouble())
        .singleElement()
        .asString()
        .contains("no archive directory has a sound copy");
  }

  @Test
  void aDirectoryThatIsAbsentOrCannotBeWrittenDoesNotStopTheOthersRepair() throws Exception {
    archiveBoth();
    Path lost = files(archives.getLast(), ".seg").getFirst();
    Files.delete(lost);
    Path marker = archives.getFirst().resolve(lost.getFileName() + ".read-by-n1");
    Files.delete(marker);
    Files.createDirectory(marker);
    first.archiveTo(List.of(temp.resolve("unmounted"), archives.getFirst(), archives.getLast()));

    first.archiveRound(NO_SCRUB);

    assertThat(lost).exists();
    assertThat(first.archiveTrouble()).hasSize(2);
  }

  @Test
  void segmentsAreFoundWhateverLocaleWroteOrReadsThem() throws Exception {
    archiveBoth();
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.of("fa", "IR"));
    try {
      assertThat(fresh.compact(1)).isPresent();
      for (Path archive : archives) {
        Path segment = files(archive, ".seg").getFirst();
        Files.move(
            segment,
            archive.resolve(
                segment.getFileName().toString().replace("era-000001", "era-%06d".formatted(1))));
      }
    } finally {
      Locale.setDefault(usual);
    }

    History later = restoredFrom(first);
    later.archiveTo(archives);
    assertThat(later.compact(1)).isPresent();
  }

  @Test
  void aNewReceiptNeedsNoEarlierEra() throws Exception {
    Script quiet = new Script();
    for (int i = 0; i < 2 * ERA_LEAVES; i++) {
      long id = quiet.revoke(List.of(Script.grant("p" + i, "app")));
      quiet.seal(Script.range(id, id));
    }
    quiet.events.replaceAll(event -> event.toBuilder().setEntryVersion(4).build());
    first = open("n3", quiet);
    second = open("n4", quiet);
    archiveBoth();
    History fresh = restoredFrom(first);

    Receipt newest = fresh.full(quiet.position, Script.SIGNER).orElseThrow();

    assertThat(Script.VERIFIER.verify(ReceiptJson.write(newest))).isEqualTo(newest);
    fresh.archiveTo(archives);
    quiet.assertHeldBy(fresh, 97);
  }

  @Test
  void nothingIsDroppedToTwoDirectoriesOfOneDisk() throws Exception {
    List<Path> onOneDisk = List.of(archives.getFirst(), Files.createDirectory(temp.resolve("c")));

    archive(onOneDisk, onOneDisk);

    assertThat(first.checkArchive()).as("an era on a single disk").isEmpty();
    assertThat(first.archiveTrouble()).singleElement().asString().contains("one file system");
    assertNothingDropped();
  }

  @Test
  void aLostFileDoesNotKeepTheRestFromBeingBackedUp() throws Exception {
    archiveBoth();
    for (Path archive : archives) {
      Files.delete(files(archive, ".seg").getFirst());
    }

    assertThat(catchThrowable(first::checkArchive))
        .as("what a backup asks of the archive")
        .isNull();
    assertThat(first.checkArchive())
        .hasSizeGreaterThan(1)
        .allMatch(file -> file.sound() == (file.first() > 1));
  }

  @Test
  void aBackupsCopyOutlivesTheLossOfTheArchive() throws Exception {
    archiveBoth();
    Path rotten = files(archives.getFirst(), ".seg").getFirst();
    flip(rotten, (int) Files.size(rotten) / 2);
    Path backup = Files.createDirectory(temp.resolve("backup"));

    assertThat(first.copyArchive(backup, Long.MAX_VALUE)).allMatch(ArchivedFile::sound);

    History fresh = restoredFrom(first);
    fresh.archiveTo(List.of(backup));
    script.assertHeldBy(fresh, 29);
  }

  @Test
  void aBackupLeavesTheNodeRoomOnItsDisk() throws Exception {
    archiveBoth();
    Path backup = Files.createDirectory(temp.resolve("backup"));
    long roomForAllButOne = -1;
    for (Path segment : files(archives.getFirst(), ".seg")) {
      roomForAllButOne += Files.size(segment);
    }

    List<ArchivedFile> needed = first.copyArchive(backup, (5L << 30) + roomForAllButOne);

    assertThat(needed).hasSizeGreaterThan(1).allMatch(ArchivedFile::sound);
    assertThat(files(backup, "")).hasSize(needed.size() - 1);
  }

  @Test
  void aSavedStateOutlivesTheLossOfTheArchive() throws Exception {
    archiveBoth(archives, Dropping.NEVER);
    assertThat(files(archives.getFirst(), ".seg")).isNotEmpty();
    assertThat(first.archiveTrouble()).containsExactly(Archiver.NOT_BACKED_UP);
    assertNothingDropped();

    List<Path> withBackups = new ArrayList<>(archives);
    withBackups.add(Files.createDirectory(elsewhere.resolve("backups")));
    archiveBoth(withBackups, Dropping.ONCE_ARCHIVED);
    assertThat(first.checkArchive()).as("what has been dropped").isNotEmpty();
    History fresh = restoredFrom(first);
    for (Path archive : archives) {
      Files.delete(files(archive, ".seg").getFirst());
    }
    fresh.archiveTo(withBackups);

    assertThat(fresh.compact(1)).as("a receipt after the archive's loss").isPresent();
  }

  @Test
  void withNoArchiveANodeDropsWhatBackupsOnOtherStorageHold() throws Exception {
    archiveBoth(List.of(archives.getFirst()), Dropping.ONCE_BACKED_UP);
    assertThat(first.archiveTrouble()).singleElement().asString().contains("own file system");
    assertNothingDropped();

    archiveBoth(List.of(archives.getLast()), Dropping.ONCE_BACKED_UP);
    assertThat(first.archiveTrouble()).isEmpty();
    assertThat(first.checkArchive()).isNotEmpty().allMatch(ArchivedFile::sound);
    script.assertHeldBy(first, 97);
  }

  @Test
  void aFormerStorageServesWhatThePresentOneLacks() throws Exception {
    archiveBoth(List.of(archives.getLast()), Dropping.ONCE_BACKED_UP);
    History fresh = restoredFrom(first);
    fresh.alsoReadFrom(List.of(archives.getLast()));
    fresh.archiveTo(List.of(temp.resolve("mounted-elsewhere")), Dropping.ONCE_BACKED_UP);
    script.assertHeldBy(fresh, 97);
  }

  @Test
  void withNoArchiveTheLossOfTheBackupsLosesNoReceipt() throws Exception {
    archiveBoth(List.of(archives.getLast()), Dropping.ONCE_BACKED_UP);
    for (Path copy : files(archives.getLast(), ".seg")) {
      Files.delete(copy);
    }
    script.assertHeldBy(first, 97);
    first.archiveRound(NO_SCRUB);
    assertThat(first.checkArchive()).isNotEmpty().allMatch(ArchivedFile::sound);

    archiveBoth(archives, Dropping.ONCE_ARCHIVED);
    assertThat(temp.resolve("n1-eras")).as("once an archive has them").isEmptyDirectory();
    script.assertHeldBy(first, 97);
  }

  @Test
  void aBackupTakesTheNodesOwnCopiesIfTheStorageHasNone() throws Exception {
    archiveBoth(List.of(archives.getLast()), Dropping.ONCE_BACKED_UP);
    List<Path> stored = files(archives.getLast(), ".seg");
    for (Path copy : stored) {
      Files.delete(copy);
    }
    Path backup = Files.createDirectory(temp.resolve("backup"));

    assertThat(first.copyArchive(backup, Long.MAX_VALUE))
        .isNotEmpty()
        .allMatch(ArchivedFile::sound);
    assertThat(files(backup, ".seg")).hasSameSizeAs(stored);
  }

  @Test
  void aScrubMendsRotInTheNodesOwnCopy() throws Exception {
    archiveBoth(List.of(archives.getLast()), Dropping.ONCE_BACKED_UP);
    String name = first.archivedFiles().getFirst().name();
    flip(temp.resolve("n1-eras").resolve(name), 2_000);

    first.archiveRound(0);

    Files.delete(archives.getLast().resolve(name));
    first.archiveRound(NO_SCRUB);
    assertThat(first.checkArchive()).allMatch(ArchivedFile::sound);
  }

  private void archiveBoth(List<Path> directories, Dropping dropping) {
    first.archiveTo(directories, dropping);
    second.archiveTo(directories, dropping);
    List.of(first, second, first).forEach(history -> history.archiveRound(NO_SCRUB));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostFileTakesNoProofOfAnEarlierEra(boolean droppedByRelease030) throws Exception {
    Script quiet = new Script();
    for (int i = 0; i < 3 * ERA_LEAVES; i++) {
      long id = quiet.revoke(List.of(Script.grant("p" + i, "app")));
      quiet.seal(Script.range(id, id));
    }
    quiet.events.replaceAll(event -> event.toBuilder().setEntryVersion(4).build());
    first = open("n3", quiet);
    second = open("n4", quiet);
    archiveBoth();
    List<ArchivedFile> eras = first.checkArchive();
    if (droppedByRelease030) {
      first = withoutRemnants(first, eras.size());
      first.archiveTo(archives);
      eras.forEach(_ -> first.archiveRound(NO_SCRUB));
    }
    for (Path archive : archives) {
      Files.delete(archive.resolve(eras.get(1).name()));
    }
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);

    // The last one's seal may be in the lost era.
    for (long id : List.of(1L, eras.getFirst().last() - 1)) {
      Receipt receipt = fresh.full(id, Script.SIGNER).orElseThrow();
      assertThat(Script.VERIFIER.verify(ReceiptJson.write(receipt))).isEqualTo(receipt);
    }
  }

  @Test
  void aPatientsSearchOpensOnlyTheFilesThatNameHer() throws Exception {
    Script quiet = new Script();
    for (int i = 0; i < 3 * ERA_LEAVES; i++) {
      long id = quiet.revoke(List.of(Script.grant("p" + (i + 1), "app")));
      quiet.seal(Script.range(id, id));
    }
    first = open("n3", quiet);
    second = open("n4", quiet);
    archiveBoth();
    List<ArchivedFile> eras = first.checkArchive();
    for (Path archive : archives) {
      for (ArchivedFile other : eras.subList(1, eras.size())) {
        Files.delete(archive.resolve(other.name()));
      }
    }
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);

    assertThat(ids(fresh, new Target("p1", "", ""), null, null, 10)).containsExactly(1L);
    assertThatThrownBy(
            () -> ids(fresh, new Target("p" + eras.get(1).first(), "", ""), null, null, 10))
        .hasMessageContaining(eras.get(1).name());
  }

  @Test
  void aBundleNeedsOnlyTheFilesThatHaveItsCase() throws Exception {
    Incident incident = new Incident(new Script());
    Script quiet = incident.script();
    for (int i = 0; i < 3 * ERA_LEAVES; i++) {
      long id = incident.revoke("case " + i, List.of(Script.grant("p" + i, "app")));
      quiet.seal(Script.range(id, id));
    }
    quiet.events.replaceAll(event -> event.toBuilder().setEntryVersion(4).build());
    first = open("n3", quiet);
    second = open("n4", quiet);
    archiveBoth();
    ArchivedFile lost = first.checkArchive().get(1);
    for (Path archive : archives) {
      Files.delete(archive.resolve(lost.name()));
    }
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);

    for (long id : List.of(1L, quiet.position)) {
      assertThat(incident.export(fresh, caseOf(id)).evidence().requests())
          .singleElement()
          .matches(request -> request.first() == id);
    }
    for (long id = lost.first(); id <= lost.last(); id++) {
      Selection inLostFile = caseOf(id);
      assertThatThrownBy(() -> incident.export(fresh, inLostFile))
          .hasMessageContaining(lost.name());
    }
  }

  private static Selection caseOf(long id) {
    return new Selection("case " + (id - 1), null, null);
  }

  @Test
  void aSearchGivesWhatComesBeforeALostFileAndSaysWhereToGoOn() throws Exception {
    archiveBoth();
    Target any = new Target("", "", "");
    List<ArchivedFile> eras = first.checkArchive();
    ArchivedFile lost = eras.get(1);
    for (Path archive : archives) {
      Files.delete(archive.resolve(lost.name()));
    }
    History fresh = restoredFrom(first);
    fresh.archiveTo(archives);

    Page before = fresh.search(new Query(any, null, null, 0, 1_000));

    assertThat(before.receipts()).isNotEmpty();
    assertThat(before.next()).isEqualTo(before.receipts().getLast().id());
    assertThatThrownBy(() -> fresh.search(new Query(any, null, null, before.next(), 1_000)))
        .hasMessageContaining("receipts %d to %d", lost.first(), lost.last());
    assertThat(fresh.search(new Query(any, null, null, eras.getLast().last(), 1_000)).receipts())
        .isNotEmpty();
  }

  @Test
  void aRestartDoesNotForgetThatEveryCopyIsDamaged() throws Exception {
    archiveBoth();
    for (Path archive : archives) {
      Path segment = files(archive, ".seg").getFirst();
      flip(segment, (int) Files.size(segment) / 2);
    }
    first.archiveRound(0);
    assertThat(first.archiveTrouble()).hasSize(1);

    History restarted = restoredFrom(first);
    restarted.archiveTo(archives);
    restarted.archiveRound(NO_SCRUB);

    assertThat(restarted.archiveTrouble()).isEqualTo(first.archiveTrouble());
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
    assertThat(files(temp, ".damaged")).hasSize(1);
    assertThat(files(elsewhere, ".damaged")).hasSize(1);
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

  private History withoutRemnants(History source, int archivedEras) throws Exception {
    Path snapshot = Files.createTempDirectory(temp, "snapshot");
    source.save(snapshot).join();
    try (RocksDB store = StoreOptions.openStore(snapshot.resolve("store"))) {
      store.deleteRange(Key.startOf(1), Key.startOf(archivedEras + 1));
    }
    History fresh = open("n3");
    fresh.load(snapshot);
    return fresh;
  }

  private List<Path> directories(String one, String other) throws IOException {
    return List.of(
        Files.createDirectories(temp.resolve(one)),
        Files.createDirectories(elsewhere.resolve(other)));
  }
}
