package io.fenceline.receipt;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A registry version's declarations, and how many members match each. Immutable. The counts follow
 * the members as they come and go, so that a receipt has nothing to work out.
 */
final class Declarations {
  static final Declarations NONE = of(List.of());

  final List<Declaration> list;
  final byte[] hash;

  /** As a receipt has it, or null if all are met. */
  final @Nullable Absent absent;

  /** The same with the sum of what names and kinds lack, as a receipt before format 4 has it. */
  final @Nullable Absent summed;

  private final Map<String, Integer> places;
  private final int[] registered;

  private Declarations(
      List<Declaration> list, byte[] hash, Map<String, Integer> places, int[] registered) {
    this.list = list;
    this.hash = hash;
    this.places = places;
    this.registered = registered;
    this.absent = absent(Absent.LIMIT, Math::max);
    this.summed = absent(Absent.LIMIT, Integer::sum);
  }

  /** With no member yet. */
  static Declarations of(List<Declaration> declared) {
    if (declared.size() > Declaration.LIMIT) {
      throw new IllegalArgumentException(
          "there are at most " + Declaration.LIMIT + " declarations");
    }
    Map<String, Integer> places = new HashMap<>();
    for (Declaration each : declared) {
      if (places.put(each.subject(), places.size()) != null) {
        throw new IllegalArgumentException("the " + each.subject() + " is declared twice");
      }
    }
    return new Declarations(
        List.copyOf(declared), Leaves.declarations(declared), places, new int[declared.size()]);
  }

  Declarations with(Collection<Member> joined, Collection<Member> left) {
    if (list.isEmpty()) {
      return this;
    }
    int[] next = registered.clone();
    joined.forEach(member -> count(member, 1, next));
    left.forEach(member -> count(member, -1, next));
    return new Declarations(list, hash, places, next);
  }

  @Nullable Absent absent(int limit, IntBinaryOperator combine) {
    int byName = 0;
    int byKind = 0;
    List<Absent.Shortfall> unmet = new ArrayList<>();
    for (int i = 0; i < registered.length; i++) {
      if (registered[i] < list.get(i).count()) {
        int lacking = list.get(i).count() - registered[i];
        if (list.get(i).kind().isEmpty()) {
          byName += lacking;
        } else {
          byKind += lacking;
        }
        if (unmet.size() < limit) {
          unmet.add(new Absent.Shortfall(list.get(i), registered[i]));
        }
      }
    }
    return unmet.isEmpty() ? null : new Absent(combine.applyAsInt(byName, byKind), unmet);
  }

  private void count(Member member, int change, int[] counts) {
    for (String subject : List.of("name " + member.name(), "kind " + member.kind())) {
      Integer place = places.get(subject);
      if (place != null) {
        counts[place] += change;
      }
    }
  }
}
