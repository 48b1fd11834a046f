package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's word that it has worked out a list of the affected from its own ledger and history, up
 * to some place, and found just these rows. It vouches for one page itself, and takes the earlier
 * ones from a majority's statement. docs/receipt-format.md gives its text.
 *
 * @param gaps for a case, the times whose revokes a restore or a recovery has lost. A time that is
 *     not known is the epoch.
 * @param next where the list goes on, or null if it is whole. Only a whole one is a proof.
 */
public record ListStatement(
    Checkpoint checkpoint,
    Subject of,
    Counted counted,
    ListDigest.Rows rows,
    List<Manifest.Gap> gaps,
    @Nullable Place next) {
  private static final String TITLE = "fenceline affected v1\n";
  private static final Pattern BODY =
      Pattern.compile(
          TITLE
              + """
              ((?:[^\\n]+\\n){3})(revoke|hold|case) #(?: (\\S+))?
              receipts # counted # uncounted #
              rows # perhaps # (\\S+)
              ((?:gap [0-9]{1,18} [0-9]{1,18}\\n)*+)(?:end|next # (\\S*))
              """
                  .replace("#", "(0|[1-9][0-9]{0,17})"));

  public ListStatement {
    gaps = List.copyOf(gaps);
  }

  public enum Kind {
    @JsonProperty("revoke")
    REVOKE,
    @JsonProperty("hold")
    HOLD,
    @JsonProperty("case")
    CASE
  }

  /**
   * What is listed.
   *
   * @param through the id of the revoke or the hold. For a case, the newest receipt as the list
   *     began: later revokes are not in it.
   */
  @Json
  public record Subject(
      Kind kind, long through, @JsonProperty("case") @Nullable String caseReference) {
    public Subject {
      Checks.require(
          (kind == Kind.CASE) == (caseReference != null), "only a case's list names a case");
    }

    public Place start() {
      return new Place(kind == Kind.CASE ? 1 : through, "");
    }
  }

  /** The list goes on at the first receipt from this one, with the patients after this one. */
  public record Place(long receipt, String patient) {}

  /**
   * What the receipts that are done with say themselves.
   *
   * @param grants the sum of their signed counts
   * @param uncounted how many are of release 0.1.0, which gave no count
   */
  @Json
  public record Counted(long receipts, long grants, long uncounted) {
    public static final Counted NONE = new Counted(0, 0, 0);

    public Counted plus(@Nullable Integer count) {
      return count == null
          ? new Counted(receipts + 1, grants, uncounted + 1)
          : new Counted(receipts + 1, grants + count, uncounted);
    }
  }

  /** A statement with its checkpoint. The same nodes sign both. */
  @Json
  public record Signed(Checkpoint.Signed checkpoint, String note) {
    public Signed {
      requireNonNull(checkpoint, "checkpoint is missing");
      requireNonNull(note, "note is missing");
    }

    /** Throws {@link IllegalArgumentException} unless it is just what {@link #json} writes. */
    public static Signed read(byte[] json) {
      return ReceiptJson.readExactly(ReceiptJson.tree(json), Signed.class);
    }

    public byte[] json() {
      return ReceiptJson.bytes(this);
    }

    /** What it claims. Only a {@link Verifier} says whether that is so. */
    public ListStatement unverified() {
      return parse(Note.parse(note).text());
    }

    /** With another node's signatures and endorsement. */
    public Signed with(Signed other) {
      String line = Note.parse(other.note).signatures().get(0).line();
      return new Signed(checkpoint.with(other.checkpoint), note + line);
    }
  }

  /** Whether the rows that are certain are all that its subject ended or stopped. */
  public boolean isExact() {
    return gaps.isEmpty() && counted.uncounted() == 0 && rows.grants() == counted.grants();
  }

  /** Throws {@link IllegalArgumentException} unless it is what {@link #text} writes. */
  public static ListStatement parse(String text) {
    Matcher body = BODY.matcher(text);
    Checks.require(body.matches(), "it is no statement of a list");
    return new ListStatement(
        Checkpoint.parse(body.group(1)),
        new Subject(
            Kind.valueOf(body.group(2).toUpperCase(Locale.ROOT)),
            number(body, 3),
            body.group(4) == null ? null : decoded(body.group(4))),
        new Counted(number(body, 5), number(body, 6), number(body, 7)),
        new ListDigest.Rows(number(body, 8), number(body, 9), body.group(10)),
        body.group(11).lines().map(ListStatement::gap).toList(),
        body.group(12) == null ? null : new Place(number(body, 12), decoded(body.group(13))));
  }

  private static Manifest.Gap gap(String line) {
    String[] words = line.split(" ", -1);
    return new Manifest.Gap(
        Moment.instant(Long.parseLong(words[1])), Moment.instant(Long.parseLong(words[2])));
  }

  private static String line(Manifest.Gap gap) {
    return "\ngap "
        + ChronoUnit.MICROS.between(Instant.EPOCH, gap.from())
        + " "
        + ChronoUnit.MICROS.between(Instant.EPOCH, gap.until());
  }

  public String text() {
    return TITLE
        + checkpoint.text()
        + (of.kind().name().toLowerCase(Locale.ROOT) + " " + of.through())
        + (of.caseReference() == null ? "" : " " + encoded(of.caseReference()))
        + ("\nreceipts " + counted.receipts() + " counted " + counted.grants())
        + (" uncounted " + counted.uncounted())
        + ("\nrows " + rows.grants() + " perhaps " + rows.perhaps() + " " + rows.digest())
        + gaps.stream().map(ListStatement::line).collect(Collectors.joining())
        + (next == null
            ? "\nend\n"
            : "\nnext " + next.receipt() + " " + encoded(next.patient()) + "\n");
  }

  private static long number(Matcher body, int group) {
    return Long.parseLong(body.group(group));
  }

  private static String encoded(String name) {
    return Encodings.base64(Encodings.utf8(name));
  }

  private static String decoded(String base64) {
    return new String(Encodings.fromBase64(base64, "a name in a list's statement"), UTF_8);
  }
}
