package io.fenceline.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.ErasureReport;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Roster;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.Tally;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A log node's record of revokes, seals and registry versions, and the receipts that follow from
 * them. The ledger feeds it from one thread; any thread may ask it.
 *
 * <p>A question about a recent revoke is answered from memory. Others may read the disk, and throw
 * {@link HistoryException} if what they need is damaged or missing. Futures complete on the writer
 * thread or on the ledger's, so their callbacks must only hand over.
 */
public final class History implements AutoCloseable {
  /** What a node gives to making one bundle, and again to checking one of another node's. */
  public static final long BUNDLE_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 5;

  /** About 400 MB, and three hours of a normal day. */
  private static final long ERA_LEAVES = 1 << 22;

  private final HistoryWriter writer;
  private final Archives archives;
  private final Mending mending;
  private volatile ArchiveRounds rounds;

  History(Path directory, String node, Consumer<Throwable> fatal, long eraLeaves)
      throws IOException {
    this.writer = new HistoryWriter(directory, HistoryStore.create(directory, eraLeaves), fatal);
    this.archives = new Archives(directory.resolveSibling(directory.getFileName() + "-eras"));
    this.mending = new Mending(writer, archives);
    this.rounds = new ArchiveRounds(writer, archives, node);
  }

  /**
   * Starts empty, and deletes what an earlier run left in the directory.
   *
   * @param directory on the same file system as the snapshots, which share its files
   * @param node this log node's name
   * @param fatal told once if a write fails or an event is impossible. The history stops then. It
   *     is called on the writer thread, so it must not wait for {@link #close}.
   */
  public static History open(Path directory, String node, Consumer<Throwable> fatal)
      throws IOException {
    History history = new History(directory, node, fatal, ERA_LEAVES);
    history.rounds.repeat();
    return history;
  }

  /** Copies a RocksDB checkpoint. Table files never change, so those are hard links. */
  public static void copyDatabase(Path from, Path to) throws IOException {
    try (var files = Files.newDirectoryStream(from)) {
      for (Path file : files) {
        Path copy = to.resolve(file.getFileName());
        if (file.toString().endsWith(".sst")) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
    }
  }

  /**
   * Waits while the queue is full. After that, a queue's worth of events is taken without a wait.
   */
  public void awaitRoom() {
    writer.awaitRoom();
  }

  /**
   * Queues events, in order, and blocks if they overfill the queue. It skips those that it holds.
   */
  public void append(List<Event> events) {
    writer.append(events);
  }

  /** Writes a state that holds every event appended so far, by hard links, while appends go on. */
  public CompletableFuture<Void> save(Path directory) {
    return writer.save(directory);
  }

  /**
   * Like {@link #save}, but with no trace of a later event, so that other events may follow it.
   * Appends queue up meanwhile.
   */
  public CompletableFuture<Void> saveExactly(Path directory) {
    return writer.saveExactly(directory);
  }

  /**
   * Replaces the state with one that {@link #save} wrote. On failure, nothing has changed.
   *
   * @return whether it has kept records that the saved state had lost, and so should be saved anew
   */
  public boolean load(Path directory) throws IOException {
    return load(directory, false);
  }

  /** The same for a state with damaged tables, of which it takes all that can be read. */
  public void salvage(Path directory) throws IOException {
    load(directory, true);
  }

  /**
   * Checks what holds a saved state's tables together.
   *
   * @param salvage some of the tables are damaged
   * @throws TableFiles.DamageException if it can neither be loaded nor salvaged
   */
  public static void check(Path directory, boolean salvage) throws IOException {
    HistoryStore.check(directory, salvage);
  }

  public Mending mending() {
    return mending;
  }

  /** The late edge of the last revoke's acceptance, if there has been one. */
  public OptionalLong lastAcceptedMicros() {
    return writer.head().eras().stream()
        .map(Era::revokes)
        .filter(span -> span.size() > 0)
        .mapToLong(PositionSpan::latestMicros)
        .max();
  }

  private boolean load(Path directory, boolean salvage) throws IOException {
    try {
      return writer.load(directory, salvage, archives).join();
    } catch (CompletionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /** Sets the directories that old history moves to and is read from. With none, all is kept. */
  public void archiveTo(List<Path> directories) {
    archiveTo(directories, Dropping.ONCE_ARCHIVED);
  }

  /** The same, with the rule for dropping what they hold. */
  public void archiveTo(List<Path> directories, Dropping dropping) {
    rounds = rounds.moveTo(directories, dropping);
  }

  /** Sets directories that are never written, and are read only for what the others lack. */
  public void alsoReadFrom(List<Path> directories) {
    archives.alsoRead(directories);
  }

  /** Has a round of archiving run now, and not only when it is next due. */
  public void archiveSoon() {
    rounds.soon();
  }

  public List<Path> archiveDirectories() {
    return archives.directories();
  }

  /** Where this node keeps its own copies of old eras while there is no archive. */
  public Path ownCopies() {
    return archives.own();
  }

  /** The files that alone hold some receipts, which it takes to be sound. */
  public List<ArchivedFile> archivedFiles() {
    return writer.head().eras().stream()
        .filter(Era::archived)
        .map(era -> ArchiveCheck.fileOf(era, true))
        .toList();
  }

  /** The same, but slow: it looks for an intact copy of each. */
  public List<ArchivedFile> checkArchive() {
    return new ArchiveCheck(archives).run(writer.head().eras());
  }

  /** The same, and copies them into a directory, as far as time and its free bytes allow. */
  public List<ArchivedFile> copyArchive(Path into, long freeBytes) {
    return new ArchiveCheck(archives, into, freeBytes).run(writer.head().eras());
  }

  /** The directories that are silent, and what kept the last round of archiving from its work. */
  public List<String> archiveTrouble() {
    return rounds.trouble();
  }

  /** Completes once this event is held. The limits of {@link #completion} apply. */
  public CompletableFuture<Void> held(long event) {
    return writer.forEvents.await(() -> writer.head().event() >= event ? 0 : event);
  }

  /**
   * Completes once the receipts from {@code first} to {@code last} all exist and are complete.
   * Cancel the future, or time it out, to give up. With 65,536 waiting already, it fails with a
   * {@link java.util.concurrent.RejectedExecutionException}.
   */
  public CompletableFuture<Void> completion(long first, long last) {
    checkArgument(
        1 <= first && first <= last, "%s to %s is not a range of receipt ids", first, last);
    return writer.forSeals.await(() -> writer.head().lastIncomplete(first, last));
  }

  /**
   * Completes once {@link #complete} has any of these receipts, which may be before their seal is
   * stored. The limits of {@link #completion} apply.
   */
  public CompletableFuture<Void> anyCompletion(SortedSet<Long> ids) {
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    long first = ids.first();
    long last = first - 1;
    for (long id : ids) {
      if (id != last + 1 || id - first == HistoryWriter.LONGEST_RUN) {
        runs.add(writer.anySealed(first, last));
        first = id;
      }
      last = id;
    }
    runs.add(writer.anySealed(first, last));
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    CompletableFuture<Void> any =
        CompletableFuture.anyOf(runs.toArray(CompletableFuture<?>[]::new)).thenAccept(_ -> {});
    var _ = any.whenComplete((_, _) -> runs.forEach(run -> run.cancel(false)));
    return any;
  }

  /** The compact receipts of those that are complete, in the order given. */
  public List<Receipt> complete(Collection<Long> ids) {
    List<EarlySeals.Early> early = writer.early.now();
    return read(view -> new ReceiptBuilder(view).complete(ids, early));
  }

  /**
   * Completes once no roll call is still to come for this receipt. The limits of {@link
   * #completion} apply.
   */
  public CompletableFuture<Void> called(long position) {
    return writer.forRollCalls.await(
        () -> writer.head().calledThrough() >= position ? 0 : position);
  }

  /** A receipt's roll call. One from before there were roll calls has none. */
  public Optional<RollCall> rollCall(long position, Signer signer) {
    return read(view -> new RollCallBuilder(view).of(position, () -> checkpoint(view, signer)));
  }

  /** The same under a checkpoint of this history that was made after the roll call. */
  public Optional<RollCall> rollCall(long position, Checkpoint.Signed signed) {
    return read(view -> new RollCallBuilder(view).of(position, () -> signed));
  }

  /** The number of the last event that it holds. */
  public long event() {
    return writer.head().event();
  }

  /** The id of the newest receipt, or 0. */
  public long position() {
    return writer.head().position();
  }

  public long registryVersion() {
    return writer.head().registry().version();
  }

  /** The compact receipt. While it is pending, every component counts as pending. */
  public Optional<Receipt> compact(long position) {
    return read(view -> new ReceiptBuilder(view).compact(position));
  }

  /** The receipt with every component, and with its proof if it is complete. */
  public Optional<Receipt> full(long position, Signer signer) {
    return read(view -> new ReceiptBuilder(view).full(position, () -> checkpoint(view, signer)));
  }

  /** The same under a checkpoint of this history that was made once the receipt was complete. */
  public Optional<Receipt> full(long position, Checkpoint.Signed signed) {
    return read(view -> new ReceiptBuilder(view).full(position, () -> signed));
  }

  private static Checkpoint.Signed checkpoint(HistoryView view, Signer signer) {
    return new ReceiptBuilder(view).checkpoint(signer);
  }

  /**
   * The receipt with every component and no proof: by its seal if that is here, or by the leader.
   */
  public Optional<Receipt> pending(long position, Progress progress) {
    return read(view -> new ReceiptBuilder(view).pending(position, progress));
  }

  /** How far it reaches, from memory. */
  public Changes.Reach reach() {
    return Changes.Reach.of(writer.head());
  }

  /** The positions after one and up to another, or as many of them as can be read. */
  public Changes changes(long after, long through) {
    return read(view -> Changes.read(view, after, through));
  }

  /** A revoke of this history had been accepted by then, whatever a minority of clocks said. */
  public Instant acceptedBy(Revoke revoke) {
    return read(view -> DecidedTimes.of(view, revoke));
  }

  /** The last position of each era, oldest first. The archive can lose an era only whole. */
  public List<Long> eraEnds() {
    return writer.head().eras().stream().map(era -> era.revokes().last()).toList();
  }

  public Page search(Query query) {
    return search(query, Long.MAX_VALUE);
  }

  /** Searches the history as it was at a position. */
  public Page search(Query query, long through) {
    return read(view -> PageSearch.page(view, query, through));
  }

  /**
   * The same without the work of making receipts.
   *
   * @return what to search after next, or null at the end
   */
  public @Nullable Long revokes(Query query, long through, Consumer<Revoke> found) {
    return read(view ->
        new PageSearch(view, query, (_, revoke) -> found.accept(revoke))
            .runThrough(Math.min(through, view.head.position())));
  }

  /** How often the cluster has been restored from a backup since a receipt. It is in memory. */
  public int restoresAfter(long position) {
    List<Era> eras = writer.head().eras();
    int restores = 0;
    for (int i = eras.size() - 1; i > 0 && eras.get(i - 1).revokes().last() >= position; i--) {
      ClusterIdentity later = eras.get(i).founding();
      if (later.recovery() == null
          && !later.cluster().equals(eras.get(i - 1).founding().cluster())) {
        restores++;
      }
    }
    return restores;
  }

  /**
   * Which revokes ended a patient's grants.
   *
   * @param listing the ledger's list of all of the patient's grants, whose event must be held
   * @param epochsPerRestore what a restore adds to every epoch
   */
  public Endings endings(String patient, Answer listing, int epochsPerRestore) {
    return new EndingSearch(() -> new HistoryView(writer.acquire(), archives), patient, listing)
        .run(writer.head(), epochsPerRestore);
  }

  /** The holds over some of a patient's grants, from a time if one is given, up to a position. */
  public HoldSteps holdSteps(
      String patient, List<ListedGrant> grants, @Nullable Instant from, long through) {
    return HoldSteps.find(
        () -> new HistoryView(writer.acquire(), archives),
        writer.head(),
        patient,
        grants,
        from,
        through);
  }

  /** The id of the cluster since its last restore or recovery. Only once it has been founded. */
  public String cluster() {
    return writer.head().eras().getLast().founding().cluster();
  }

  /** Every recovery that the cluster has been through, with the oldest first. It is in memory. */
  public List<Recovery> recoveries() {
    return writer.head().eras().stream()
        .flatMap(era -> Stream.ofNullable(era.founding().recovery()))
        .distinct()
        .toList();
  }

  /** The first receipt between two positions by which a recovery confirmed any grant. */
  public OptionalLong confirmationAfter(long recovery, long after, long through) {
    return read(view -> PageSearch.confirmationAfter(view, recovery, after, through));
  }

  /**
   * The leaves of a bundle, for the revokes up to {@code through}. It takes seconds for a large
   * one.
   *
   * @return empty while one of the revokes awaits its seal or its roll call
   * @throws IllegalArgumentException if there are more revokes than a bundle holds, or it would
   *     take over {@code maxBytes} of heap
   */
  public Optional<Evidence> evidence(Manifest.Selection selection, long through, long maxBytes) {
    return read(view -> new EvidenceReader(view, maxBytes).gather(selection, through));
  }

  /** Proves evidence, and the manifest of it that was logged as this event, which must be held. */
  public Bundle bundle(Evidence evidence, Evidence.Findings findings, long event, Signer signer) {
    return read(view -> new Bundles(view).prove(evidence, findings, event, signer));
  }

  /** The tally of the manifest that this node has gathered, and logged as this event. */
  public Tally tally(Checkpoint checkpoint, long event) {
    return read(view -> new Tallies(view).of(checkpoint, event));
  }

  /**
   * Whether another node's tally is true of the manifest that was logged as this event. It gathers
   * the {@link #evidence} anew, takes as long, and throws as that does.
   */
  public boolean agreesWith(Tally tally, long event) {
    return read(view -> new Tallies(view).agrees(tally, event, BUNDLE_HEAP_BYTES));
  }

  /** The report of erasure that was just logged as this event, which must be held. */
  public ErasureReport erasures(long event, Signer signer) {
    return read(view -> ErasureReports.proven(view, event, signer));
  }

  /** The newest registry version. It is in memory. */
  public Roster roster() {
    return writer.head().registry().roster();
  }

  public Optional<Roster> roster(long version) {
    return read(view -> {
      RegistryVersion newest = view.head.registry();
      if (version < 0 || version > newest.version()) {
        return Optional.empty();
      }
      return Optional.of((version == newest.version() ? newest : view.registry(version)).roster());
    });
  }

  /** Signs the log as this node has it now. */
  public Checkpoint.Signed checkpoint(Signer signer) {
    return read(view -> new ReceiptBuilder(view).checkpoint(signer));
  }

  /** The log as it was at this size, or empty if it has not reached it. */
  public Optional<Checkpoint> checkpointAt(long size) {
    return read(view -> new ReceiptBuilder(view).checkpointAt(size));
  }

  /**
   * Proves that the log of size {@code to} extends that of size {@code from}.
   *
   * @throws IllegalArgumentException if this node's log has not had both sizes
   */
  public ConsistencyProof consistency(long from, long to) {
    return read(view -> new ReceiptBuilder(view).consistency(from, to));
  }

  @Override
  public void close() {
    rounds.close();
    writer.close();
  }

  /** See {@link Archiver#round}. */
  void archiveRound(long scrub) {
    rounds.run(scrub);
  }

  private <T> T read(Function<HistoryView, T> question) {
    try (HistoryView view = new HistoryView(writer.acquire(), archives)) {
      return question.apply(view);
    } catch (HistoryException e) {
      boolean passing = mending.isSeeking() || mending.wanted().isEmpty();
      throw e.kind() == HistoryException.Kind.LOST && passing
          ? new HistoryException(HistoryException.Kind.PASSING, "the history is being repaired")
          : e;
    }
  }
}
