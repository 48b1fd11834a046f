package io.fenceline.log.affected;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalCause;
import io.fenceline.history.History;
import io.fenceline.log.ledger.GrantSampler;
import io.fenceline.log.ledger.GrantSampler.Sample;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.ListDigest;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.ListStatement.Counted;
import io.fenceline.receipt.ListStatement.Kind;
import io.fenceline.receipt.ListStatement.Place;
import io.fenceline.receipt.ListStatement.Subject;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists the grants that an app has, or that a revoke, a hold or a case ended or stopped. No node
 * must keep anything for a list: each page is worked out from the ledger and the history as they
 * are, and its cursor carries the rest. journal/affected-lists.md has the reasons.
 *
 * <p>Its methods block, and throw {@link ListRefused}. The node must be up to date with the log.
 */
public final class AffectedLists {
  public static final int MOST_ROWS = 50_000;

  /** A page ends with the patient at which it has this much text, or has taken this long. */
  private static final int PAGE_CHARACTERS = 2 << 20;

  private static final long PAGE_NANOS = SECONDS.toNanos(1);

  private static final int LISTS_WORKED_AHEAD = 2;

  /** A node that cannot check another's page in this time does not sign it. */
  public static final long CHECK_SECONDS = 20;

  /**
   * A page of the grants that an app has.
   *
   * @param total how many it has now
   */
  public record Preview(List<AffectedGrant> grants, long total, @Nullable String next) {}

  /** A page of a receipt's or a case's list, which a majority has still to sign. */
  public static final class Draft {
    private final List<AffectedGrant> grants;
    private final ListStatement statement;
    private final ListStatement.@Nullable Signed before;
    private final Cursors cursors;
    private final Consumer<Executor> workAhead;

    private Draft(
        List<AffectedGrant> grants,
        ListStatement statement,
        ListStatement.@Nullable Signed before,
        Cursors cursors,
        Consumer<Executor> workAhead) {
      this.workAhead = workAhead;
      this.grants = grants;
      this.statement = statement;
      this.before = before;
      this.cursors = cursors;
    }

    public List<AffectedGrant> grants() {
      return grants;
    }

    public ListStatement statement() {
      return statement;
    }

    /** What a majority has said of the pages before it, if there are any. */
    public ListStatement.@Nullable Signed before() {
      return before;
    }

    /** Begins the next page, so that it is made while the other nodes check this one. */
    public void workAhead(Executor thread) {
      workAhead.accept(thread);
    }

    /** The cursor of the next page, or null if there is none. */
    public @Nullable String next(ListStatement.Signed signed) {
      return statement.next() == null ? null : cursors.of(signed.json());
    }
  }

  private static final class Page {
    final List<AffectedGrant> grants = new ArrayList<>();
    private final long began = System.nanoTime();
    private final int limit;
    private long characters;

    Page(int limit) {
      this.limit = limit;
    }

    void add(AffectedGrant grant) {
      grants.add(grant);
      characters += grant.patient().length() + grant.app().length() + grant.scope().length();
    }

    boolean isFull() {
      return grants.size() >= limit
          || characters >= PAGE_CHARACTERS
          || System.nanoTime() - began >= PAGE_NANOS;
    }
  }

  /** All that a page's rows depend on. */
  private record Start(Subject of, Place from, Counted counted, ListDigest.Rows rows, int limit) {
    Start(ListStatement before, int limit) {
      this(before.of(), requireNonNull(before.next()), before.counted(), before.rows(), limit);
    }
  }

  private record Made(
      List<AffectedGrant> grants, Counted counted, ListDigest.Rows rows, @Nullable Place next) {}

  /** Pages that were begun before they were asked for. Losing one costs only time. */
  private final Cache<Start, CompletableFuture<Made>> ahead =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(LISTS_WORKED_AHEAD)
          .expireAfterWrite(Duration.ofSeconds(CHECK_SECONDS))
          .<Start, CompletableFuture<Made>>removalListener(gone -> {
            if (gone.getCause() != RemovalCause.EXPLICIT) {
              requireNonNull(gone.getValue()).cancel(false);
            }
          })
          .build();

  private final Supplier<LedgerAccess> ledgers;
  private final History history;
  private final Signer signer;
  private final Verifier verifier;

  public AffectedLists(
      Supplier<LedgerAccess> ledgers, History history, Signer signer, Verifier verifier) {
    this.ledgers = ledgers;
    this.history = history;
    this.signer = signer;
    this.verifier = verifier;
  }

  /** The grants of an app that are live as the walk comes to them. */
  public Preview ofApp(String app, @Nullable String cursor, int limit) {
    LedgerAccess ledger = ledgers.get();
    Cursors cursors = cursors(ledger, "app " + app);
    String after = cursor == null ? "" : new String(cursors.open(cursor), UTF_8);
    Page page = new Page(limit);
    String last =
        new PageMaker(history, new Samples(ledger), Counted.NONE, page::add, page::isFull)
            .walk(app, after, null, sample -> live(sample, app));
    return new Preview(
        page.grants,
        Samples.await(ledger.ask(sampler -> sampler.liveGrants(app))),
        last == null ? null : cursors.of(last.getBytes(UTF_8)));
  }

  private static List<AffectedGrant> live(Sample sample, String app) {
    return sample.grants().stream()
        .filter(GrantSampler.Grant::isLive)
        .map(grant -> new AffectedGrant(0, sample.patient(), app, grant.row().getScope(), false))
        .toList();
  }

  public Draft ofReceipt(Receipt receipt, @Nullable String cursor, int limit) {
    return draft(subject(receipt), "receipt " + receipt.id(), cursor, limit);
  }

  /** The list of the case's revokes that had been accepted when its first page was asked for. */
  public Draft ofCase(String reference, @Nullable String cursor, int limit) {
    Subject now = new Subject(Kind.CASE, history.position(), reference);
    return draft(now, "case " + reference, cursor, limit);
  }

  private static Subject subject(Receipt receipt) {
    if (receipt.action() == HoldStep.Action.LIFT) {
      throw ListRefused.impossible(
          "receipt " + receipt.id() + " is of a lift, which ended and stopped nothing");
    }
    if (receipt.target().patient().isEmpty() && receipt.target().app().isEmpty()) {
      throw ListRefused.impossible(
          "receipt " + receipt.id() + " is a recovery's hold; see 'fenceline recover --help'");
    }
    return new Subject(receipt.action().revokes() ? Kind.REVOKE : Kind.HOLD, receipt.id(), null);
  }

  private Draft draft(Subject fresh, String name, @Nullable String cursor, int limit) {
    LedgerAccess ledger = ledgers.get();
    Cursors cursors = cursors(ledger, name);
    ListStatement.Signed signed =
        cursor == null ? null : ListStatement.Signed.read(cursors.open(cursor));
    ListStatement before = signed == null ? start(fresh) : believed(signed);
    Start start = new Start(before, limit);
    CompletableFuture<Made> begun = ahead.asMap().remove(start);
    Made early = begun == null ? null : begun.exceptionally(_ -> null).join();
    Made page = early != null ? early : make(ledger, start);
    requireNoLift(ledger, before.of());
    ListStatement statement =
        new ListStatement(
            checkpoint(),
            before.of(),
            page.counted(),
            page.rows(),
            gaps(ledger, before.of()),
            page.next());
    return new Draft(
        page.grants(),
        statement,
        signed,
        cursors,
        thread -> {
          if (page.next() != null) {
            Start next = new Start(statement, limit);
            ahead.put(next, CompletableFuture.supplyAsync(() -> make(ledger, next), thread));
          }
        });
  }

  private Made make(LedgerAccess ledger, Start start) {
    Page page = new Page(start.limit());
    PageMaker maker =
        new PageMaker(history, new Samples(ledger), start.counted(), page::add, page::isFull);
    Place next = maker.run(start.of(), start.from(), null);
    ListDigest digest = new ListDigest(start.rows());
    page.grants.forEach(digest::add);
    return new Made(page.grants, maker.counted(), digest.rows(), next);
  }

  /**
   * Whether another node's statement is true. The history must hold its checkpoint.
   *
   * @param signed what a majority has said of the pages before its last
   */
  public boolean agreesWith(ListStatement claimed, ListStatement.@Nullable Signed signed) {
    Subject of = claimed.of();
    ListStatement before = signed == null ? start(of) : believed(signed);
    if (!before.of().equals(of) || !exists(of) || !isAfter(claimed.next(), before.next())) {
      return false;
    }
    LedgerAccess ledger = ledgers.get();
    ListDigest digest = new ListDigest(before.rows());
    long began = System.nanoTime();
    PageMaker maker =
        new PageMaker(
            history,
            new Samples(ledger),
            before.counted(),
            digest::add,
            () -> {
              if (System.nanoTime() - began > SECONDS.toNanos(CHECK_SECONDS)) {
                throw ListRefused.unavailable("checking the page takes too long");
              }
              return false;
            });
    Place next = maker.run(of, requireNonNull(before.next()), claimed.next());
    requireNoLift(ledger, of);
    return Objects.equals(next, claimed.next())
        && maker.counted().equals(claimed.counted())
        && digest.rows().equals(claimed.rows())
        && gaps(ledger, of).equals(claimed.gaps());
  }

  /** Any gap may have had revokes of a case. A receipt's own list does not depend on them. */
  private static List<Manifest.Gap> gaps(LedgerAccess ledger, Subject of) {
    if (of.kind() != Kind.CASE) {
      return List.of();
    }
    return Samples.await(ledger.ask(GrantSampler::gaps)).stream()
        .map(gap ->
            new Manifest.Gap(
                Moment.instant(gap.getFromMicros()), Moment.instant(gap.getUntilMicros())))
        .toList();
  }

  /** A node that could turn a list back could have its rows counted twice. */
  private static boolean isAfter(@Nullable Place next, @Nullable Place before) {
    if (before == null || next == null) {
      return before != null;
    }
    return next.receipt() == before.receipt()
        ? Arrays.compareUnsigned(next.patient().getBytes(UTF_8), before.patient().getBytes(UTF_8))
            > 0
        : next.receipt() > before.receipt();
  }

  private boolean exists(Subject of) {
    return of.kind() == Kind.CASE
        ? of.through() <= history.position()
        : history.compact(of.through()).map(AffectedLists::subject).filter(of::equals).isPresent();
  }

  private ListStatement start(Subject of) {
    return new ListStatement(
        checkpoint(), of, Counted.NONE, ListDigest.Rows.NONE, List.of(), of.start());
  }

  private Checkpoint checkpoint() {
    return history.checkpoint(signer).unverified();
  }

  private ListStatement believed(ListStatement.Signed signed) {
    try {
      ListStatement statement = verifier.verifyPages(signed);
      Checkpoint then = statement.checkpoint();
      if (history.checkpointAt(then.size()).filter(then::equals).isEmpty()) {
        throw ListRefused.unavailable("this node's history lacks the list's earlier pages");
      }
      return statement;
    } catch (VerificationException e) {
      throw ListRefused.invalid(
          "the earlier pages are not proven, so start the list again: " + e.getMessage());
    }
  }

  /** After a lift, a grant may have been made in the very epoch that the hold found it in. */
  private static void requireNoLift(LedgerAccess ledger, Subject of) {
    if (of.kind() == Kind.HOLD && ledger.read(sampler -> sampler.wasLifted(of.through()))) {
      throw ListRefused.impossible(
          "hold %d has been lifted, so its grants cannot be told from later ones; list the app's"
              .formatted(of.through()));
    }
  }

  private static Cursors cursors(LedgerAccess ledger, String list) {
    return new Cursors(Samples.await(ledger.ask(GrantSampler::cursorKey)), list);
  }
}
