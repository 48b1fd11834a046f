package io.fenceline.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.fenceline.receipt.Target;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The newest part of the search index: which chunks mention which terms. A record for each pair
 * would cost more than all the rest of a revoke, so pairs gather here and are stored in bulk, in
 * one record for each bucket of terms. The arrays are only appended to, so a {@link #view} shares
 * them.
 */
final class Postings {
  static final int BUCKETS = 256;
  private static final int FULL = 1 << 15;
  private static final int CAPACITY = FULL + 2 * Chunk.MAX_REVOKES + 1;

  private final int[] terms;
  private final long[] positions;
  private int size;

  Postings() {
    this(new int[CAPACITY], new long[CAPACITY], 0);
  }

  private Postings(int[] terms, long[] positions, int size) {
    this.terms = terms;
    this.positions = positions;
    this.size = size;
  }

  /** The terms under which a revoke is filed. They are hashes, so a search must check its finds. */
  static int[] termsOf(Target revoked) {
    if (revoked.app().isEmpty()) {
      return new int[] {patient(revoked)};
    }
    return new int[] {
      app(revoked), revoked.patient().isEmpty() ? wholeApp(revoked) : patient(revoked)
    };
  }

  /** Every match is filed under one of these. None means that the index is of no help. */
  static int[] termsFor(Query query) {
    if (query.caseReference() != null && query.target().patient().isEmpty()) {
      return new int[] {ofCase(query.caseReference())};
    }
    boolean withRecoveries = query.withHolds() && !query.target().equals(Query.EVERYONE);
    return Streams.concat(
            withRecoveries ? IntStream.of(termsOf(Query.EVERYONE)) : IntStream.empty(),
            spellings(query.target()).flatMapToInt(each -> IntStream.of(termsFor(query, each))),
            query.wholeApps().stream()
                .flatMap(app -> spellings(new Target("", app, "")))
                .mapToInt(Postings::wholeApp))
        .distinct()
        .toArray();
  }

  /** Format 1 filed names as they were spelled, so the decomposed form is tried too. */
  private static Stream<Target> spellings(Target wanted) {
    return Stream.of(wanted, in(Normalizer.Form.NFC, wanted), in(Normalizer.Form.NFD, wanted));
  }

  private static Target in(Normalizer.Form form, Target target) {
    return new Target(
        Normalizer.normalize(target.patient(), form), Normalizer.normalize(target.app(), form), "");
  }

  private static int[] termsFor(Query query, Target wanted) {
    if (query.namesGrants()) {
      return new int[] {patient(wanted), wholeApp(wanted)};
    }
    if (!wanted.patient().isEmpty()) {
      return new int[] {patient(wanted)};
    }
    return wanted.app().isEmpty() ? new int[0] : new int[] {app(wanted)};
  }

  /** The key at or after which the term's pairs from this position on are stored. */
  static Key key(int era, int term, long position) {
    return new Key(era, Key.Kind.INDEX, Math.floorMod(term, BUCKETS), position);
  }

  static Postings unpack(Unpacker in) {
    Postings postings = new Postings();
    unpack(in, postings::add);
    return postings;
  }

  /** The positions of one term in a stored record. */
  static List<Long> find(int wanted, Unpacker in) {
    List<Long> found = new ArrayList<>();
    unpack(
        in,
        (term, position) -> {
          if (term == wanted) {
            found.add(position);
          }
        });
    return found;
  }

  List<Long> find(int wanted) {
    return IntStream.range(0, size)
        .filter(i -> terms[i] == wanted)
        .mapToObj(i -> positions[i])
        .toList();
  }

  /** Each of a chunk's terms once. */
  static int[] termsOf(Chunk chunk) {
    Set<Integer> terms = LinkedHashSet.newLinkedHashSet(2 * chunk.revokes().size());
    chunk.revokes().forEach(revoke -> terms.addAll(Ints.asList(termsOf(revoke.target()))));
    String caseReference = chunk.revokes().getFirst().caseReference();
    if (caseReference != null) {
      terms.add(ofCase(caseReference));
    }
    return Ints.toArray(terms);
  }

  /** No record that is still to be stored has a number up to this one. */
  long storedThrough(long lastPosition) {
    return size == 0 ? lastPosition : positions[0] - 1;
  }

  boolean isFull() {
    return size >= FULL;
  }

  Postings view() {
    return new Postings(terms, positions, size);
  }

  Packer pack(Packer out) {
    return pack(out, IntStream.range(0, size).toArray());
  }

  void store(int era, EventRecorder.Sink sink) {
    IntStream.Builder[] buckets = new IntStream.Builder[BUCKETS];
    Arrays.setAll(buckets, _ -> IntStream.builder());
    for (int i = 0; i < size; i++) {
      buckets[Math.floorMod(terms[i], BUCKETS)].accept(i);
    }
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      int[] pairs = buckets[bucket].build().toArray();
      if (pairs.length > 0) {
        sink.put(key(era, bucket, positions[size - 1]), pack(new Packer(), pairs).finish());
      }
    }
  }

  private Packer pack(Packer out, int[] pairs) {
    out.number(pairs.length);
    long previous = 0;
    for (int i : pairs) {
      out.number(terms[i]).number(positions[i] - previous);
      previous = positions[i];
    }
    return out;
  }

  private static void unpack(Unpacker in, BiConsumer<Integer, Long> pair) {
    long position = 0;
    for (long left = in.number(); left > 0; left--) {
      int term = in.integer();
      position += in.number();
      pair.accept(term, position);
    }
  }

  void add(int term, long position) {
    terms[size] = term;
    positions[size++] = position;
  }

  private static int patient(Target target) {
    return hash("p" + target.patient());
  }

  private static int app(Target target) {
    return hash("a" + target.app());
  }

  private static int wholeApp(Target target) {
    return hash("w" + target.app());
  }

  static int ofCase(String reference) {
    return hash("c" + reference);
  }

  private static int hash(String term) {
    return Hashing.murmur3_32_fixed().hashString(term, UTF_8).asInt();
  }
}
