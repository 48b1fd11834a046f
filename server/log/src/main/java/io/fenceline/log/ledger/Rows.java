package io.fenceline.log.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.fenceline.protocol.pb.HeadRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The store's key layout, and the changes that one log entry has made so far. */
final class Rows {
  static final byte CONFIRMED_END = 'C';
  static final byte DOUBTED_END = 'D';
  static final byte STORE = 'E';
  static final byte MOVED_END = 'M';
  static final byte OWED = 'R';
  static final byte APP = 'a';
  static final byte APP_HOLD = 'b';
  static final byte CHANGED_CELLS = 'c';
  static final byte DEPARTED = 'd';
  static final byte EARLY_REVOKES = 'e';
  static final byte UNRAISED_NUMBERS = 'F';
  static final byte FREE_NUMBERS = 'f';
  static final byte PAGE = 'g';
  static final byte HEAD = 'h';
  static final byte KEY = 'k';
  static final byte LOAD = 'l';
  static final byte CONSENT = 'n';
  static final byte OPEN_HOLD = 'o';
  static final byte PATIENT = 'p';
  static final byte CALL_KEY = 'q';
  static final byte SETTING = 's';
  static final byte TABLE = 't';
  static final byte CLOSED_HOLD = 'u';
  static final byte END_DATE = 'x';

  /** Many more than rows are in flight. A row that shares one with another is only read again. */
  private static final int BUCKETS = 1 << 18;

  /** One patient's row can take megabytes. */
  private static final int PATIENTS_PAGE_BYTES = 1 << 20;

  /** For each bucket of patients' keys, the count of commits once it had last been written. */
  private final long[] patientWritten = new long[BUCKETS];

  private long commits;
  private final Store store;
  private final Executor readers;
  private final HeadRow.Builder head;
  private final Spellings spellings;
  private final List<Store.Change> changes = new ArrayList<>();

  Rows(Store store, HeadRow.Builder head) {
    this(store, head, Runnable::run);
  }

  Rows(Store store, HeadRow.Builder head, Executor readers) {
    this.readers = readers;
    this.head = head;
    this.store = store;
    spellings = new Spellings(store);
  }

  /** Rows keep their older form for as long as a node of an older release may be sent them. */
  boolean arePacked() {
    return RowsVersion.entries(head) >= PackedRows.FIRST_ENTRY_VERSION;
  }

  Spellings spellings() {
    return spellings;
  }

  static byte[] key(byte family, int number) {
    return ByteBuffer.allocate(5).put(family).putInt(number).array();
  }

  static byte[] key(byte family, String name) {
    byte[] text = name.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + text.length).put(family).put(text).array();
  }

  static <T> T parse(Parser<T> parser, byte[] row) {
    try {
      return parser.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a row of the ledger is damaged", e);
    }
  }

  /** Reads what earlier entries wrote; this entry's changes do not show until it commits. */
  byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  <T> void scan(byte family, Parser<T> parser, Consumer<T> visitor) {
    scan(family, row -> visitor.accept(parse(parser, row)));
  }

  void scan(byte family, Consumer<byte[]> visitor) {
    store.scan(family, (_, row) -> visitor.accept(row));
  }

  /** As {@link #scan}, for rows that are stored under a name. */
  <T> void scanNamed(byte family, Parser<T> parser, BiConsumer<String, T> visitor) {
    store.scan(
        family,
        (key, row) ->
            visitor.accept(new String(key, 1, key.length - 1, UTF_8), parse(parser, row)));
  }

  List<Store.Put> range(byte[] from, byte[] to, int most) {
    return store.range(from, to, most);
  }

  /** Has another thread bring rows into the kernel's cache. Their own read meets any failure. */
  void touchSoon(byte[] from, byte[] to) {
    var _ = CompletableFuture.runAsync(() -> store.range(from, to, Short.MAX_VALUE), readers);
  }

  /** The next patients' rows from a key on. Only an empty page shows that there are no more. */
  List<Store.Put> patientsFrom(byte[] key, int most) {
    return store.page(key, new byte[] {PATIENT + 1}, most, PATIENTS_PAGE_BYTES);
  }

  /** The names of the next patients in the store's order, which begins after the empty name. */
  List<String> patientsAfter(String name, int most) {
    return patientsFrom(key(PATIENT, name + '\0'), most).stream()
        .map(row -> new String(row.key(), 1, row.key().length - 1, UTF_8))
        .toList();
  }

  void put(byte[] key, MessageLite row) {
    add(new Store.Put(key, row.toByteArray()));
  }

  void add(Store.Put put) {
    changes.add(put);
    if (put.key()[0] == PATIENT) {
      patientWritten[bucket(put.key())] = commits + 1;
      spellings.written(put.key());
    }
  }

  void delete(byte[] key) {
    changes.add(new Store.Delete(key));
  }

  void deleteRange(byte[] from, byte[] to) {
    changes.add(new Store.DeleteRange(from, to));
  }

  void commit() {
    store.write(changes);
    changes.clear();
    commits++;
  }

  /** How many commits this object has made. It is not stored. */
  long commits() {
    return commits;
  }

  /** Whether a patient's row is certainly still as it was after so many commits. */
  boolean isUnchangedSince(byte[] patientKey, long commitsThen) {
    return patientWritten[bucket(patientKey)] <= commitsThen;
  }

  private static int bucket(byte[] key) {
    return Hashing.murmur3_32_fixed().hashBytes(key).asInt() & (BUCKETS - 1);
  }
}
