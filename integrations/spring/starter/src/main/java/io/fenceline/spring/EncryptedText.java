package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import java.io.Serial;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A field of an entity whose {@code bytea} column holds text that is encrypted under its tickets.
 * Open it in the entity's getter, so that Hibernate's context and caches hold nothing readable.
 *
 * {@snippet :
 * @EncryptedAs("letter.body") private EncryptedText body;
 *
 * public String getBody() { return EncryptedText.open(body); }
 * public void setBody(String text) { body = EncryptedText.of(text); }
 * }
 */
public final class EncryptedText implements Serializable {
  @Serial private static final long serialVersionUID = 1;

  /** Only until its entity is saved, which replaces it with one that is {@link #stored}. */
  private final transient @Nullable Ticketed<byte[]> plain;

  private final byte @Nullable [] stored;

  /** Hibernate makes a value before its entity, so this is set afterwards. */
  private transient volatile EncryptedColumn.@Nullable Cell cell;

  /** Only for the copy that goes into its own row. No entity that is loaded keeps this. */
  private transient volatile boolean isForStatement;

  private EncryptedText(Ticketed<byte[]> plain) {
    this.plain = plain;
    stored = null;
  }

  EncryptedText(byte[] stored) {
    this.stored = stored;
    plain = null;
  }

  /**
   * Gives the text the tickets that a new {@link GuardedEntity} would gain now. Null stays null.
   *
   * @throws IllegalStateException if those would be a guess
   */
  public static @Nullable EncryptedText of(@Nullable String text) {
    return text == null
        ? null
        : of(
            text,
            Inheritance.require(
                new Inheritance().ofNewRow(),
                "an encrypted value",
                "call EncryptedText.of(text, tickets)"));
  }

  /** Says that the text comes under these grants and no others. */
  public static EncryptedText of(String text, Collection<Ticket> tickets) {
    var plain = Ticketed.of(tickets.stream().distinct().toList(), text.getBytes(UTF_8));
    Work work = Work.orNull();
    if (work != null) {
      // A cache may be given the text before the flush that encrypts it.
      work.holdings().stored(plain.tickets());
    }
    return new EncryptedText(plain);
  }

  /**
   * Reads the text, so that this thread's work gains its tickets.
   *
   * @return null if the value is null or revoked, as it is once it has been purged
   * @throws UncheckedRefused if the reader is revoked, a ticket is on hold, or there is no lease
   * @throws IllegalStateException if it is damaged or another cluster's, or the ring lacks its key
   */
  public static @Nullable String open(@Nullable EncryptedText value) {
    Ticketed<byte[]> opened = value == null ? null : value.check();
    if (value == null || opened == null) {
      return null;
    }
    Work work = Work.orNull();
    try {
      if (value.plain == null) {
        value.requireCell().reads().fetched(opened.tickets());
      } else if (work != null) {
        work.read(opened.tickets());
      }
    } catch (Refused refused) {
      throw Work.refusal(refused);
    }
    return new String(opened.uncheckedValue(), UTF_8);
  }

  /** The tickets that the text came under, or none if the value is null or revoked. */
  public static List<Ticket> ticketsOf(@Nullable EncryptedText value) {
    Ticketed<byte[]> opened = value == null ? null : value.check();
    return opened == null ? List.of() : opened.tickets();
  }

  /** Its text under tickets that are current, or null if one is revoked. */
  private @Nullable Ticketed<byte[]> check() {
    if (plain == null) {
      return requireCell().open(requireNonNull(stored));
    }
    try {
      Ticketed<byte[]> checked = plain.map(text -> text);
      var unused = checked.uncheckedValue();
      return checked;
    } catch (UncheckedRefused failure) {
      Refused refused = requireNonNull(Refused.find(failure));
      if (refused.reason() != Refused.Reason.REVOKED) {
        throw Work.refusal(refused);
      }
      return null;
    }
  }

  /** Null if it was stored and is revoked. A new one is left to be refused as it is encrypted. */
  @Nullable Ticketed<byte[]> toStore() {
    return plain != null ? plain : check();
  }

  void isIn(EncryptedColumn.Cell place) {
    cell = place;
    isForStatement = false;
  }

  EncryptedText forStatement() {
    var copy = new EncryptedText(stored());
    copy.isForStatement = true;
    return copy;
  }

  /** In any other row or column, the bytes would never open again. */
  byte[] toBind() {
    if (!isForStatement) {
      throw new IllegalStateException(
          "an EncryptedText is bound to its row, so no query can take it: set it on an entity");
    }
    return stored();
  }

  private byte[] stored() {
    if (stored == null) {
      throw new IllegalStateException(
          "a new EncryptedText is encrypted as its entity is saved, so no stream can take it before");
    }
    return stored;
  }

  /** A new value would lose its text, so that fails. */
  @Serial
  private Object writeReplace() {
    return new EncryptedText(stored());
  }

  private EncryptedColumn.Cell requireCell() {
    EncryptedColumn.Cell known = cell;
    if (known == null) {
      throw new IllegalStateException(
          "an EncryptedText opens only with its row's id: load its entity through an EntityManager");
    }
    return known;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncryptedText value
        && Objects.equals(plain, value.plain)
        && Arrays.equals(stored, value.stored);
  }

  @Override
  public int hashCode() {
    return Objects.hash(plain, Arrays.hashCode(stored));
  }

  /** Leaves the text out, so that it is safe to log. */
  @Override
  public String toString() {
    return "EncryptedText";
  }
}
