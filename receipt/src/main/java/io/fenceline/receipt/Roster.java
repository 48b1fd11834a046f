package io.fenceline.receipt;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The registry at one version. Immutable. Members are spread over buckets, so that a change copies
 * and hashes only the buckets that it touches, and successive versions share the others.
 */
public final class Roster {
  private static final int BUCKETS = 256;
  private static final Comparator<Member> BY_NUMBER = Comparator.comparingInt(Member::number);

  public static final Roster EMPTY =
      new Roster(Collections.nCopies(BUCKETS, new Bucket(Map.of())), 0);

  private static final class Bucket {
    final Map<Integer, Member> members;
    final byte[] hash;

    Bucket(Map<Integer, Member> members) {
      this.members = Map.copyOf(members);
      this.hash = Leaves.bucket(members.values().stream().sorted(BY_NUMBER).toList());
    }
  }

  private final List<Bucket> buckets;
  private final int size;
  private volatile @Nullable List<ExpiredHost> tables;

  private Roster(List<Bucket> buckets, int size) {
    this.buckets = buckets;
    this.size = size;
  }

  /** This roster with some members added, and then some removed. */
  public Roster with(Collection<Member> joined, Collection<Integer> left) {
    Map<Integer, Map<Integer, Member>> touched = new HashMap<>();
    Function<Integer, Map<Integer, Member>> copy =
        index -> new HashMap<>(buckets.get(index).members);
    joined.forEach(m -> touched.computeIfAbsent(bucketOf(m.number()), copy).put(m.number(), m));
    left.forEach(number -> touched.computeIfAbsent(bucketOf(number), copy).remove(number));
    List<Bucket> next = new ArrayList<>(buckets);
    touched.forEach((index, members) -> next.set(index, new Bucket(members)));
    return new Roster(next, next.stream().mapToInt(bucket -> bucket.members.size()).sum());
  }

  public int size() {
    return size;
  }

  /** Every member, in order of number. */
  public List<Member> members() {
    List<Member> all = new ArrayList<>(size);
    forEach(all::add);
    all.sort(BY_NUMBER);
    return all;
  }

  Optional<Member> find(int number) {
    return Optional.ofNullable(buckets.get(bucketOf(number)).members.get(number));
  }

  void forEach(Consumer<Member> action) {
    buckets.forEach(bucket -> bucket.members.values().forEach(action));
  }

  /** Each table as a receipt would show it if all of it had expired, in order of number. */
  List<ExpiredHost> tables() {
    List<ExpiredHost> known = tables;
    if (known == null) {
      Map<Integer, ExpiredHost> sums = new TreeMap<>();
      forEach(member ->
          sums.merge(
              member.table(),
              new ExpiredHost(member.host(), member.table(), 1),
              (sum, unused) -> new ExpiredHost(sum.host(), sum.table(), sum.components() + 1)));
      known = List.copyOf(sums.values());
      tables = known;
    }
    return known;
  }

  /** Commits to every member. */
  byte[] digest() {
    MessageDigest sha = Sha256.start();
    buckets.forEach(bucket -> sha.update(bucket.hash));
    return sha.digest();
  }

  private static int bucketOf(int number) {
    return Math.floorMod(number, BUCKETS);
  }
}
