package io.fenceline.receipt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;

/**
 * One inclusion proof for many leaves: from left to right, the root of each largest subtree that
 * holds none of them. Neighbouring leaves thus cost nothing.
 */
public final class MultiProof {
  private MultiProof() {}

  public static List<byte[]> of(Merkle.Subtrees tree, NavigableSet<Long> leaves, long size) {
    List<byte[]> proof = new ArrayList<>();
    collect(tree, leaves, 0, size, proof);
    return proof;
  }

  public static boolean includes(
      byte[] root, long size, NavigableMap<Long, byte[]> leaves, List<byte[]> proof) {
    if (leaves.isEmpty() || leaves.firstKey() < 0 || leaves.lastKey() >= size) {
      return false;
    }
    Iterator<byte[]> others = proof.iterator();
    return Arrays.equals(root, rebuild(leaves, 0, size, others)) && !others.hasNext();
  }

  private static void collect(
      Merkle.Subtrees tree, NavigableSet<Long> leaves, long from, long to, List<byte[]> proof) {
    Long next = leaves.ceiling(from);
    if (next == null || next >= to) {
      proof.add(Merkle.range(tree, from, to));
    } else if (to - from > 1) {
      collect(tree, leaves, from, split(from, to), proof);
      collect(tree, leaves, split(from, to), to, proof);
    }
  }

  private static byte[] rebuild(
      NavigableMap<Long, byte[]> leaves, long from, long to, Iterator<byte[]> others) {
    var next = leaves.ceilingEntry(from);
    if (next == null || next.getKey() >= to) {
      // A proof that is too short gives another root.
      return others.hasNext() ? others.next() : new byte[0];
    }
    if (to - from == 1) {
      return next.getValue();
    }
    byte[] left = rebuild(leaves, from, split(from, to), others);
    return Merkle.node(left, rebuild(leaves, split(from, to), to, others));
  }

  private static long split(long from, long to) {
    return from + Long.highestOneBit(to - from - 1);
  }
}
