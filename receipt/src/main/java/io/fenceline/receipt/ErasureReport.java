package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which declared stores have erased some revokes. Each erasure is its owner's statement: the log
 * proves who said it and when, and not that it is true.
 *
 * @param format {@link #FORMAT}, or {@link #FORMAT_WITHOUT_GAPS} for one of release 0.6.0
 * @param caseReference the case whose revokes it is about, if any
 * @param through the last of those revokes
 * @param at when the log made it
 * @param stores every declared store, but those that were retired before the revokes
 * @param gaps the times whose revokes a restore or a recovery has lost
 * @param proof absent unless it was asked for
 */
@Json
public record ErasureReport(
    int format,
    String cluster,
    @JsonProperty("case") @Nullable String caseReference,
    long through,
    @Time Instant at,
    List<Store> stores,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Manifest.Gap> gaps,
    RollCall.@Nullable Proof proof) {
  public static final int FORMAT = 2;

  /** It names no gap. If it has no case, it may be about its last revoke alone. */
  public static final int FORMAT_WITHOUT_GAPS = 1;

  /** How a store stands. It follows from the rest of the report. */
  public enum State {
    /** Its owner has stated that it holds nothing of these revokes. */
    @JsonProperty("erased")
    ERASED,
    /** The same, but with exceptions. */
    @JsonProperty("exceptions")
    EXCEPTIONS,
    @JsonProperty("pending")
    PENDING,
    @JsonProperty("overdue")
    OVERDUE,
    /** It was retired with no such statement. */
    @JsonProperty("retired")
    RETIRED
  }

  /**
   * An owner's word that a store holds nothing revoked through a position.
   *
   * @param kept how many copies it may still hold all the same
   * @param exceptions what else it does not speak for, or empty
   */
  @Json
  public record Statement(long through, long kept, String exceptions, @Time Instant at) {
    public Statement {
      requireNonNull(exceptions, "exceptions is missing");
      requireNonNull(at, "at is missing");
    }
  }

  /**
   * One store.
   *
   * @param owner the name of the token that may speak for it
   * @param due when the oldest of the revokes that no statement covers is to be erased
   * @param statement the latest, or if that has no exceptions, an early one that covers the revokes
   */
  @Json
  public record Store(
      String name,
      String owner,
      int eraseWithinSeconds,
      boolean retired,
      @Time @Nullable Instant due,
      @Nullable Statement statement,
      State state) {
    public Store {
      requireNonNull(name, "name is missing");
      requireNonNull(owner, "owner is missing");
      requireNonNull(state, "state is missing");
    }

    private Store judged(long through, Instant at) {
      State now;
      if (statement != null && statement.through() >= through) {
        boolean clean = statement.kept() == 0 && statement.exceptions().isEmpty();
        now = clean ? State.ERASED : State.EXCEPTIONS;
      } else if (retired) {
        now = State.RETIRED;
      } else {
        now = due != null && at.isAfter(due) ? State.OVERDUE : State.PENDING;
      }
      return new Store(name, owner, eraseWithinSeconds, retired, due, statement, now);
    }

    private String describe() {
      String by = due == null ? "" : " It was due by " + Wording.time(due) + ".";
      String words =
          switch (state) {
            case ERASED, EXCEPTIONS -> stated(requireNonNull(statement));
            case PENDING ->
                "pending." + (due == null ? "" : " It is due by " + Wording.time(due) + ".");
            case OVERDUE -> "OVERDUE, since " + owner + " has not stated it." + by;
            case RETIRED -> "retired before " + owner + " stated it.";
          };
      return name + ": " + words;
    }

    private String stated(Statement said) {
      return "%s stated at %s that it holds nothing revoked through receipt %s%s%s."
          .formatted(
              owner,
              Wording.time(said.at()),
              Long.toString(said.through()),
              said.kept() == 0 ? "" : ", EXCEPT " + Wording.number(said.kept()) + " copies",
              said.exceptions().isEmpty() ? "" : ", EXCEPT: " + Printable.of(said.exceptions()));
    }
  }

  /** Works out each store's state, whatever it was given as. */
  public ErasureReport {
    if (format != FORMAT && format != FORMAT_WITHOUT_GAPS) {
      throw new IllegalArgumentException(
          "this is erasure report format " + format + ", and only formats 1 and 2 are known");
    }
    gaps = gaps == null ? List.of() : List.copyOf(gaps);
    Checks.require(format == FORMAT || gaps.isEmpty(), "a report of format 1 has no gaps");
    requireNonNull(cluster, "cluster is missing");
    requireNonNull(at, "at is missing");
    stores =
        requireNonNull(stores, "stores is missing").stream()
            .map(store -> store.judged(through, at))
            .toList();
  }

  /** One without a proof. */
  public ErasureReport(
      int format,
      String cluster,
      @Nullable String caseReference,
      long through,
      Instant at,
      List<Store> stores,
      List<Manifest.Gap> gaps) {
    this(format, cluster, caseReference, through, at, stores, gaps, null);
  }

  /** Whether a file claims to be one, and not a receipt. */
  public static boolean isReport(byte[] json) {
    try {
      return ReceiptJson.tree(json).has("stores");
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Returns the report if every part of the file is proven. */
  static ErasureReport verified(byte[] json, Verifier verifier) {
    JsonNode given = ReceiptJson.tree(json);
    Checks.require(given.isObject(), "not an erasure report: it is no JSON object");
    ErasureReport report = ReceiptJson.readExactly(given, ErasureReport.class);
    RollCall.Proof proof = report.proof;
    if (proof == null) {
      throw new IllegalArgumentException(
          "it has no proof: save one with 'fenceline erasure show --out'");
    }
    Checks.require(!"".equals(report.caseReference), "its case is empty");
    Checkpoint log = verifier.openExactly(proof.signed());
    Checks.requireLeaf(log, proof.leaf(), Leaves.erasures(report), "the report as stated");
    return report;
  }

  public ErasureReport with(RollCall.Proof proof) {
    return new ErasureReport(format, cluster, caseReference, through, at, stores, gaps, proof);
  }

  /** The file that a {@link Verifier} checks. */
  public byte[] toJson() {
    return ReceiptJson.bytes(this);
  }

  /** How many stores are in a state. */
  public long count(State state) {
    return stores.stream().filter(store -> store.state == state).count();
  }

  /** For a person to read. */
  public String describe() {
    String subject =
        caseReference == null
            ? "the revokes through receipt " + through
            : "case " + Wording.quote(caseReference) + ", through receipt " + through;
    if (stores.isEmpty()) {
      return "No store is declared, so nothing is known of the erasure of " + subject + ".";
    }
    return "At %s, %s of %s stores had erased %s, and %s overdue.\n"
            .formatted(
                Wording.time(at),
                Wording.number(count(State.ERASED)),
                Wording.number(stores.size()),
                subject,
                Wording.number(count(State.OVERDUE))
                    + (count(State.OVERDUE) == 1 ? " was" : " were"))
        + stores.stream()
            .map(store -> "  " + Printable.of(store.describe()) + "\n")
            .collect(Collectors.joining())
        + limits()
        + "Each erasure is its owner's statement, which Fenceline has recorded and not checked.";
  }

  private String limits() {
    if (format == FORMAT_WITHOUT_GAPS) {
      return "A report of this older format names no gap in the log"
          + (caseReference == null ? ", and MAY BE ABOUT ITS LAST REVOKE ALONE" : "")
          + ". Save a new one.\n";
    }
    return gaps.stream()
        .map(gap ->
            "A recovery or a restore has lost any revoke %s, and any store that was declared then. This says nothing of those.\n"
                .formatted(
                    gap.from().equals(Instant.EPOCH)
                        ? "of an unknown time"
                        : "from " + Wording.time(gap.from()) + " to " + Wording.time(gap.until())))
        .collect(Collectors.joining());
  }
}
