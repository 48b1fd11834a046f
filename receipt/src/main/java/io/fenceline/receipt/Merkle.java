package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The Merkle tree of RFC 9162, section 2.1, with SHA-256. */
public final class Merkle {
  /** Where a tree's hashes are kept. */
  public interface Subtrees {
    /** The root of the {@code index}th whole subtree of 2 to the power of {@code height} leaves. */
    byte[] hash(int height, long index);
  }

  private Merkle() {}

  public static byte[] leaf(byte[] entry) {
    MessageDigest sha = Sha256.OF_THREAD.get();
    sha.update((byte) 0);
    return sha.digest(entry);
  }

  public static byte[] node(byte[] left, byte[] right) {
    MessageDigest sha = Sha256.OF_THREAD.get();
    sha.update((byte) 1);
    sha.update(left);
    return sha.digest(right);
  }

  public static byte[] root(Subtrees tree, long size) {
    return size == 0 ? Sha256.start().digest() : range(tree, 0, size);
  }

  public static List<byte[]> inclusionPath(Subtrees tree, long index, long size) {
    return siblings(index, size, false).stream().map(s -> range(tree, s.from, s.to)).toList();
  }

  public static List<byte[]> consistencyPath(Subtrees tree, long oldSize, long size) {
    return siblings(oldSize - 1, size, true).stream().map(s -> range(tree, s.from, s.to)).toList();
  }

  public static boolean includes(
      byte[] root, long size, long index, byte[] leaf, List<byte[]> path) {
    if (index < 0 || index >= size) {
      return false;
    }
    List<Span> spans = siblings(index, size, false);
    if (spans.size() != path.size()) {
      return false;
    }
    byte[] hash = leaf;
    for (int i = 0; i < path.size(); i++) {
      hash = spans.get(i).to <= index ? node(path.get(i), hash) : node(hash, path.get(i));
    }
    return Arrays.equals(hash, root);
  }

  /** Whether the newer tree starts with the older one, which is not empty. */
  public static boolean consistent(
      byte[] oldRoot, long oldSize, byte[] root, long size, List<byte[]> path) {
    return joins(requireNonNull(oldRoot), oldSize, root, size, path);
  }

  /**
   * As much of {@link #consistent} as can be checked without the older root. If the older size is a
   * power of two, the path starts from that root, and only its length can be checked.
   */
  static boolean mayBeConsistent(long oldSize, byte[] root, long size, List<byte[]> path) {
    return joins(null, oldSize, root, size, path);
  }

  private static boolean joins(
      byte @Nullable [] oldRoot, long oldSize, byte[] root, long size, List<byte[]> path) {
    if (oldSize < 1 || oldSize > size) {
      return false;
    }
    List<Span> spans = siblings(oldSize - 1, size, true);
    if (spans.size() != path.size()) {
      return false;
    }
    // The path starts with the old tree's last subtree, unless that is the whole old tree.
    int start = !spans.isEmpty() && spans.get(0).to == oldSize ? 1 : 0;
    byte[] older = start == 1 ? path.get(0) : oldRoot;
    if (older == null) {
      return true;
    }
    byte[] newer = older;
    for (int i = start; i < path.size(); i++) {
      boolean left = spans.get(i).to < oldSize;
      older = left ? node(path.get(i), older) : older;
      newer = left ? node(path.get(i), newer) : node(newer, path.get(i));
    }
    return (oldRoot == null || Arrays.equals(older, oldRoot)) && Arrays.equals(newer, root);
  }

  private record Span(long from, long to) {}

  /**
   * The subtrees beside the way from a leaf to the root, lowest first. For a consistency proof the
   * way starts at the largest subtree that ends with that leaf.
   */
  private static List<Span> siblings(long index, long size, boolean consistency) {
    List<Span> spans = new ArrayList<>();
    long from = 0;
    long to = size;
    while (consistency ? to != index + 1 : to - from > 1) {
      long split = from + Long.highestOneBit(to - from - 1);
      if (index < split) {
        spans.add(new Span(split, to));
        to = split;
      } else {
        spans.add(new Span(from, split));
        from = split;
      }
    }
    if (consistency && from > 0) {
      spans.add(new Span(from, to));
    }
    Collections.reverse(spans);
    return spans;
  }

  static byte[] range(Subtrees tree, long from, long to) {
    long width = Long.highestOneBit(to - from);
    byte[] left = tree.hash(Long.numberOfTrailingZeros(width), from / width);
    return from + width == to ? left : node(left, range(tree, from + width, to));
  }
}
