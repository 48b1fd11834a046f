package io.fenceline.receipt;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
      new Roster(Collections.nCopies(BUCKETS, new Bucket(Map.of())), 0, Declarations.NONE, false);

  private static final class Bucket {
    final Map<Integer, Member> members;
    final byte[] hash;
    final boolean isFullyGuarded;

    Bucket(Map<Integer, Member> members) {
      this.members = Map.copyOf(members);
      this.isFullyGuarded = WeakGuards.among(members.values().stream()).isEmpty();
      this.hash = Leaves.bucket(members.values().stream().sorted(BY_NUMBER).toList());
    }
  }

  private final List<Bucket> buckets;
  private final int size;
  private final boolean isFullyGuarded;
  private final Declarations declarations;
  private final boolean countsOnce;
  private volatile @Nullable List<ExpiredHost> tables;

  private Roster(List<Bucket> buckets, int size, Declarations declarations, boolean countsOnce) {
    this.countsOnce = countsOnce;
    this.declarations = declarations;
    this.buckets = buckets;
    this.size = size;
    isFullyGuarded = buckets.stream().allMatch(bucket -> bucket.isFullyGuarded);
  }

  /** The registry version that a full receipt lists. */
  static Roster of(List<Component> components) {
    return EMPTY.with(components.stream().map(Component::member).toList(), List.of());
  }

  /** This roster with some members added, and then some removed. */
  public Roster with(Collection<Member> joined, Collection<Integer> left) {
    Map<Integer, Map<Integer, Member>> touched = new HashMap<>();
    Function<Integer, Map<Integer, Member>> copy =
        index -> new HashMap<>(buckets.get(index).members);
    List<Member> gone = new ArrayList<>();
    for (Member m : joined) {
      Optional.ofNullable(touched.computeIfAbsent(bucketOf(m.number()), copy).put(m.number(), m))
          .ifPresent(gone::add);
    }
    for (int number : left) {
      Optional.ofNullable(touched.computeIfAbsent(bucketOf(number), copy).remove(number))
          .ifPresent(gone::add);
    }
    List<Bucket> next = new ArrayList<>(buckets);
    touched.forEach((index, members) -> next.set(index, new Bucket(members)));
    return new Roster(
        next,
        next.stream().mapToInt(bucket -> bucket.members.size()).sum(),
        declarations.with(joined, gone),
        countsOnce);
  }

  /**
   * This roster with these declarations in place of its own.
   *
   * @throws IllegalArgumentException if they are too many, or one subject is there twice
   */
  public Roster declaring(List<Declaration> declared) {
    return declared.equals(declared())
        ? this
        : new Roster(
            buckets, size, Declarations.of(declared).with(members(), List.of()), countsOnce);
  }

  /**
   * This roster, with receipts that take format 4 where an earlier one could count an absent
   * component twice. Those under the declarations of earlier releases must stay as they were.
   */
  public Roster countingOnce(boolean once) {
    return once == countsOnce ? this : new Roster(buckets, size, declarations, once);
  }

  public boolean countsOnce() {
    return countsOnce;
  }

  public List<Declaration> declared() {
    return declarations.list;
  }

  @Nullable Absent absentIn(int receiptFormat) {
    return receiptFormat < Absent.FIRST_FORMAT_COUNTING_ONCE ? declarations.summed : absent();
  }

  /** The least format of its receipts. */
  int receiptFormat() {
    return countsOnce && !Objects.equals(absent(), declarations.summed)
        ? Absent.FIRST_FORMAT_COUNTING_ONCE
        : format();
  }

  /** As a receipt lists them, or null if every declaration is met. */
  public @Nullable Absent absent() {
    return declarations.absent;
  }

  /** The same with no limit on the list. */
  public @Nullable Absent allAbsent() {
    return absent() == null ? null : declarations.absent(Declaration.LIMIT, Math::max);
  }

  /**
   * The members that the other lacks, in order of number. It passes over buckets that are equal.
   */
  List<Member> without(Roster other) {
    List<Member> only = new ArrayList<>();
    for (int i = 0; i < BUCKETS; i++) {
      Bucket theirs = other.buckets.get(i);
      if (!Arrays.equals(buckets.get(i).hash, theirs.hash)) {
        buckets.get(i).members.values().stream()
            .filter(m -> !theirs.members.containsKey(m.number()))
            .forEach(only::add);
      }
    }
    only.sort(BY_NUMBER);
    return only;
  }

  /** The version of its leaf. Version 1 has no declarations. */
  int format() {
    return declared().isEmpty() ? 1 : 2;
  }

  byte[] declarationsHash() {
    return declarations.hash;
  }

  public int size() {
    return size;
  }

  /** Whether it has no {@link WeakGuards}. */
  boolean isFullyGuarded() {
    return isFullyGuarded;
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
