package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.GrantRow;
import java.nio.ByteBuffer;
import java.util.Comparator;

/**
 * A stored end as it is kept in memory, or only a place in their order.
 *
 * @param app its grant's app, or -1 if it was stored without its grant's row
 * @param liveAt its grant is live, and still has this end, while {@link Epochs#counted} is this
 * @param stored its bytes, or none if they were left in the store: see {@link StoredEnds#bytesOf}
 */
@SuppressWarnings("ArrayRecordComponent") // Compared only by its place.
record End(long micros, int grant, int app, int liveAt, byte[] stored) {
  private static final byte[] NOTHING = {};
  private static final int BYTES_BESIDE_THE_ROW = 80;

  /** A patient's name and a usual scope take less. */
  private static final int MOST_BYTES_KEPT = 256;

  static final Comparator<End> ORDER =
      (one, other) ->
          one.micros == other.micros
              ? Integer.compare(one.grant, other.grant)
              : Long.compare(one.micros, other.micros);
  static final End FIRST = place(0, 0);
  static final End LAST = place(Long.MAX_VALUE, 0);

  static End place(long micros, int grant) {
    return new End(micros, grant, -1, -1, NOTHING);
  }

  static End place(ByteBuffer key) {
    return place(key.getLong(1), key.getInt(1 + Long.BYTES));
  }

  /** Announcing it needs none of its bytes, so long ones are left in the store. */
  static End of(Store.Put row) {
    End place = place(ByteBuffer.wrap(row.key()));
    Ending ending = PackedRows.ending(place.micros, place.grant, row.value(), _ -> "");
    boolean left = ending.hasRow() && row.value().length > MOST_BYTES_KEPT;
    return of(ending, left ? NOTHING : row.value());
  }

  static End of(Ending ending, byte[] stored) {
    GrantRow row = ending.getRow();
    int liveAt =
        isOf(ending, row) && row.hasGrantedIn() ? row.getGrantedIn() - Epochs.uncounted(row) : -1;
    return new End(
        ending.getEndsMicros(),
        ending.getGrant(),
        ending.hasRow() ? row.getApp() : -1,
        liveAt,
        stored);
  }

  /** Whether the grant has that end. */
  static boolean isOf(Ending ending, GrantRow grant) {
    return grant.getEndsMicros() == ending.getEndsMicros()
        && grant.getNumber() == ending.getGrant();
  }

  /** What it takes of the heap. Its patient and scope may have thousands of bytes. */
  int bytes() {
    return BYTES_BESIDE_THE_ROW + stored.length;
  }

  /** Whether its grant is known to be live, and to have this end still. */
  boolean isLive(Epochs epochs) {
    return hasRow() && liveAt == epochs.counted(grant, app);
  }

  boolean hasRow() {
    return app >= 0;
  }

  boolean isBefore(End other) {
    return ORDER.compare(this, other) < 0;
  }

  End orLater(End other) {
    return isBefore(other) ? other : this;
  }

  /** The place right after this one. */
  End next() {
    return place(micros, grant + 1);
  }

  byte[] key() {
    return ByteBuffer.allocate(13).put(Rows.END_DATE).putLong(micros).putInt(grant).array();
  }
}
