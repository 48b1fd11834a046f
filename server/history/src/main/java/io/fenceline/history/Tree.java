package io.fenceline.history;

import com.google.protobuf.ByteString;
import io.fenceline.receipt.Merkle;
import io.fenceline.receipt.Sha256;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The Merkle tree, kept as tiles of 256 hashes at every eighth height, as in C2SP tlog-tiles. Full
 * tiles are stored, and this object holds each level's unfinished one. Tiles are only appended to,
 * so a {@link #view} shares them.
 */
final class Tree {
  /** Names a tile. */
  record Tile(int level, long index) {
    /** The leaf whose arrival filled it. */
    long lastLeaf() {
      return ((index + 1) << (HEIGHT * (level + 1))) - 1;
    }

    /** The tile below, whose hashes add up to one of this one's. */
    Tile child(int place) {
      return new Tile(level - 1, index * WIDTH + place);
    }

    Key key(int era) {
      return new Key(era, Key.Kind.TILE, level, index);
    }
  }

  private static final int HEIGHT = 8;
  static final int WIDTH = 1 << HEIGHT;
  private static final int TILE_BYTES = WIDTH * Sha256.BYTES;
  private static final int LEVELS = 6;

  private final byte[][] unfinished;
  private long size;

  Tree() {
    this(new byte[LEVELS][TILE_BYTES], 0);
  }

  private Tree(byte[][] unfinished, long size) {
    this.unfinished = unfinished;
    this.size = size;
  }

  static Tree unpack(Unpacker in) {
    return new Tree(in.list(() -> in.bytes().toByteArray()).toArray(byte[][]::new), in.number());
  }

  void pack(Packer out) {
    out.list(List.of(unfinished), tile -> out.bytes(ByteString.copyFrom(tile))).number(size);
  }

  long size() {
    return size;
  }

  /** For each level, the tile that covers a leaf. */
  static List<Tile> tilesOf(long leaf) {
    return IntStream.range(0, LEVELS)
        .mapToObj(level -> new Tile(level, leaf >> (HEIGHT * (level + 1))))
        .toList();
  }

  /** The stored tiles that a leaf's proof reads. */
  List<Tile> tilesAbove(long leaf) {
    return tilesOf(leaf).stream().filter(tile -> tile.lastLeaf() < size).toList();
  }

  /** For each level, the first tile that is not stored. */
  List<Tile> unfinishedTiles() {
    return tilesOf(size);
  }

  /** The tree as it is now, for other threads to read. */
  Tree view() {
    return new Tree(unfinished.clone(), size);
  }

  /** Adds a leaf hash, and hands over each tile that this fills. */
  void append(byte[] leaf, BiConsumer<Tile, byte[]> filled) {
    byte[] hash = leaf;
    long index = size++;
    for (int level = 0; ; level++, index /= WIDTH) {
      byte[] tile = unfinished[level];
      System.arraycopy(hash, 0, tile, (int) (index % WIDTH) * Sha256.BYTES, Sha256.BYTES);
      if (index % WIDTH != WIDTH - 1) {
        return;
      }
      filled.accept(new Tile(level, index / WIDTH), tile);
      unfinished[level] = new byte[TILE_BYTES];
      hash = fold(tile, 0, WIDTH);
    }
  }

  /** The root needs only the unfinished tiles. */
  byte[] root() {
    return Merkle.root(
        subtrees(tile -> {
          throw new IllegalStateException("the root needs no full tile, such as " + tile);
        }),
        size);
  }

  Merkle.Subtrees subtrees(Function<Tile, byte[]> stored) {
    return (height, index) -> {
      int count = 1 << (height % HEIGHT);
      Tile tile = new Tile(height / HEIGHT, index * count / WIDTH);
      byte[] hashes = tile.lastLeaf() < size ? stored.apply(tile) : unfinished[tile.level()];
      return fold(hashes, (int) (index * count % WIDTH), count);
    };
  }

  static byte[] rootOf(byte[] tile) {
    return fold(tile, 0, WIDTH);
  }

  private static byte[] fold(byte[] tile, int from, int count) {
    if (count == 1) {
      return Arrays.copyOfRange(tile, from * Sha256.BYTES, (from + 1) * Sha256.BYTES);
    }
    return Merkle.node(fold(tile, from, count / 2), fold(tile, from + count / 2, count / 2));
  }
}
