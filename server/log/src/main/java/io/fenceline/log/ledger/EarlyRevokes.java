package io.fenceline.log.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.protocol.pb.EarlyRevokesRow;
import io.fenceline.protocol.pb.Target;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts the revokes that a grant or an app must lose to if it is first granted later: those of a
 * patient and an app together, and those of a grant or an app that has no number. They are kept on
 * disk alone, so that revoking what was never granted uses up no number, no cell and no memory.
 */
final class EarlyRevokes {
  private static final int HASH_BYTES = 16;

  private final Rows rows;

  /** Those of this entry, which the store does not show yet. */
  private Map<Target, Integer> counted = new LinkedHashMap<>();

  EarlyRevokes(Rows rows) {
    this.rows = rows;
  }

  int of(Target target) {
    Integer count = counted.get(target);
    if (count != null) {
      return count;
    }
    byte[] stored = rows.get(key(target));
    return stored == null ? 0 : Rows.parse(EarlyRevokesRow.parser(), stored).getRevokes();
  }

  static void touch(Rows rows, Target target) {
    var _ = rows.get(key(target));
  }

  int of(Patient patient, Target target) {
    return patient.hasEarlyRevokes() ? of(target) : 0;
  }

  /** Counts a revoke of an app, and returns how many there have been. */
  int add(Target app) {
    return set(app, TicketMaker.oneMore(of(app)));
  }

  /** The same for a target that names this patient. */
  int add(Patient patient, Target target) {
    int count = set(target, TicketMaker.oneMore(of(patient, target)));
    patient.markEarlyRevokes();
    return count;
  }

  /** Adds the counts that have changed to the entry's rows. */
  void write() {
    if (!counted.isEmpty()) {
      counted.forEach((target, count) ->
          rows.put(key(target), EarlyRevokesRow.newBuilder().setRevokes(count).build()));
      counted = new LinkedHashMap<>();
    }
  }

  private int set(Target target, int count) {
    counted.put(target, count);
    return count;
  }

  private static byte[] key(Target target) {
    String name = target.getPatient() + '\0' + target.getApp() + '\0' + target.getScope();
    return ByteBuffer.allocate(1 + HASH_BYTES)
        .put(Rows.EARLY_REVOKES)
        .put(Hashing.sha256().hashString(name, UTF_8).asBytes(), 0, HASH_BYTES)
        .array();
  }
}
