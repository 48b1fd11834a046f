package io.fenceline.cli.bulk;

import static io.fenceline.client.FencelineClient.await;

import com.google.common.base.Suppliers;
import io.fenceline.client.Accepted;
import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.client.Search;
import io.fenceline.client.Status;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What every run of a file has sent, which the log keeps for good and for all tokens. An
 * idempotency key cannot serve, since it belongs to one token's name and is forgotten in time.
 *
 * <p>Each batch has a record, which is written before the batch is sent and again once its fate is
 * known. In between, that fate shows in the batch's key, or failing that in the receipts.
 */
public final class SentBatches {
  /** The log keeps a key for at least twice as many later revokes. */
  private static final long KEY_LASTS = 10_000_000;

  private static final String FORMAT = "1";
  private static final String FIRST_BATCH = "0";
  private static final int PAGE = 1_000;

  enum Fate {
    UNSENT,
    SENDING,
    ACCEPTED,
    /** It was too large, and its halves have records of their own. */
    SPLIT
  }

  /**
   * A batch's record.
   *
   * @param receipt its first if it was accepted, and otherwise one from before it was sent
   */
  record Entry(long revision, Fate fate, String run, String sender, long receipt) {
    private static final Entry NONE = new Entry(0, Fate.UNSENT, "", "", 0);

    private static Entry of(ConsentRecord stored) {
      if (stored.value().isEmpty()) {
        return NONE;
      }
      String[] parts = stored.value().split(" ", -1);
      if (parts.length != 5 || !parts[0].equals(FORMAT)) {
        throw ofALaterRelease();
      }
      return new Entry(
          stored.revision(), Fate.valueOf(parts[1]), parts[2], parts[3], Long.parseLong(parts[4]));
    }

    private String text() {
      return String.join(" ", FORMAT, fate.name(), run, sender, Long.toString(receipt));
    }
  }

  /**
   * What this run is to do with a batch.
   *
   * @param entry if that is {@link Fate#SENDING}, {@link #send} it
   * @param before what the record goes back to if the log refuses the batch
   */
  record Turn(String batch, Entry entry, Entry before) {}

  private final FencelineClient client;
  private final ProgressFile progress;
  private final Supplier<String> firstName;
  private final Status atStart;
  private final String sender;
  private final @Nullable String caseReference;
  private boolean isFirstWithItsRows;

  /** The sender is the name of this run's token. */
  public SentBatches(
      FencelineClient client,
      ProgressFile progress,
      Status atStart,
      String sender,
      @Nullable String caseReference) {
    this.client = client;
    this.progress = progress;
    firstName =
        Suppliers.memoize(() -> FirstName.of(client, progress.byIdentity(), progress.byName()));
    this.atStart = atStart;
    this.sender = sender;
    this.caseReference = caseReference;
  }

  static IllegalStateException ofALaterRelease() {
    return new IllegalStateException("a later release has run these rows; upgrade");
  }

  /**
   * Whether this file is new to the log, though one of another name has sent the same rows under
   * the same case. If none has, this file is noted as the one that does.
   */
  boolean mayBeACopy() {
    String own = firstName.get();
    String key = ConsentRecord.OF_BULK_REVOKES + progress.byRows(atStart.cluster()) + "/sender";
    while (true) {
      ConsentRecord noted = await(client.readConsentRecords(List.of(key))).getFirst();
      if (!noted.value().isEmpty() && hasSent(FirstName.in(noted))) {
        isFirstWithItsRows = FirstName.in(noted).equals(own);
        return !progress.revokesAnew() && !hasSent(own);
      }
      if (FirstName.write(client, key, noted.revision(), own)) {
        isFirstWithItsRows = true;
        return false;
      }
    }
  }

  /**
   * Release 0.4.0 kept no records, and named a run by its cluster alone. So the first file with
   * these rows takes that name, and its keys show what that release has sent.
   */
  private String run() {
    return isFirstWithItsRows && !progress.revokesAnew()
        ? ProgressFile.USUAL_RUN + atStart.cluster()
        : progress.run();
  }

  private boolean hasSent(String name) {
    return read(name, FIRST_BATCH).fate != Fate.UNSENT;
  }

  Turn begin(String batch, List<Target> targets) {
    // Most batches have no record, and a write that expects none fails if there is one.
    for (Entry known = Entry.NONE; ; known = read(firstName.get(), batch)) {
      boolean counts = !progress.revokesAnew() || known.run.equals(progress.run());
      boolean inDoubt = counts && known.fate == Fate.SENDING;
      boolean hasKey = inDoubt && atStart.position() - known.receipt < KEY_LASTS;
      Long first = inDoubt && !(hasKey && isOwn(known)) ? search(known, targets) : null;
      // The earlier request may still be on its way, and only its own key keeps it from acting too.
      if (counts && known.fate != Fate.UNSENT && (!inDoubt || (hasKey && first == null))) {
        return new Turn(batch, known, known);
      }
      long revision = known.revision + 1;
      Entry next =
          first == null
              ? new Entry(revision, Fate.SENDING, run(), sender, atStart.position())
              : new Entry(revision, Fate.ACCEPTED, known.run, known.sender, first);
      if (write(batch, known.revision, next)) {
        return new Turn(batch, next, known);
      }
    }
  }

  Revocation<Accepted> send(Turn turn, List<Target> targets) {
    String key = progress.idempotencyKey(turn.entry.run, turn.batch);
    return isOwn(turn.entry)
        ? client.revokeBatch(targets, key, caseReference)
        : client.revokeBatchFor(turn.entry.sender, targets, key, caseReference);
  }

  void accepted(Turn turn, long firstReceipt) {
    settle(turn, new Entry(0, Fate.ACCEPTED, turn.entry.run, sender, firstReceipt));
  }

  void split(Turn turn) {
    settle(turn, new Entry(0, Fate.SPLIT, turn.entry.run, sender, 0));
  }

  void refused(Turn turn) {
    settle(turn, turn.before);
  }

  /** If another run has written the record meanwhile, that one settles it. */
  private void settle(Turn turn, Entry next) {
    write(turn.batch, turn.entry.revision, next);
  }

  private boolean isOwn(Entry entry) {
    return entry.sender.equals(sender);
  }

  /** The first receipt of a batch in doubt, or null if it was not accepted. */
  private @Nullable Long search(Entry entry, List<Target> targets) {
    Search search = Search.of(targets.getFirst()).withCase(caseReference);
    for (Long after = entry.receipt; after != null; ) {
      Search.Page page = await(client.search(search.withAfter(after)));
      for (Receipt first : page.receipts()) {
        if (isOf(entry, first, targets.getFirst()) && begins(first, entry, targets)) {
          return first.id();
        }
      }
      after = page.next();
    }
    return null;
  }

  /** Every row counts, since a corrected file may differ from the faulty one in any of them. */
  private boolean begins(Receipt first, Entry entry, List<Target> targets) {
    Search all = Search.ALL.withLimit(PAGE);
    int row = 0;
    for (Long after = first.id() - 1; after != null; ) {
      Search.Page page = await(client.search(all.withAfter(after)));
      for (Receipt receipt : page.receipts()) {
        if (receipt.id() != first.id() + row
            || !receipt.requested().equals(first.requested())
            || !isOf(entry, receipt, targets.get(row))) {
          return false;
        }
        if (++row == targets.size()) {
          return true;
        }
      }
      after = page.next();
    }
    return false;
  }

  private boolean isOf(Entry entry, Receipt receipt, Target row) {
    return receipt.requester().equals(entry.sender)
        && Objects.equals(receipt.caseReference(), caseReference)
        && BulkRevoke.canonical(receipt.target()).equals(BulkRevoke.canonical(row));
  }

  private Entry read(String name, String batch) {
    return Entry.of(await(client.readConsentRecords(List.of(key(name, batch)))).getFirst());
  }

  private boolean write(String batch, long revision, Entry next) {
    var record = new ConsentRecord(key(firstName.get(), batch), revision, next.text(), false);
    return await(client.writeConsentRecords(List.of(record))).getFirst();
  }

  private static String key(String name, String batch) {
    return ConsentRecord.OF_BULK_REVOKES + name + "/" + batch;
  }
}
