package io.fenceline.history;

import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.protocol.pb.Manifest;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Revoke;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes lost tiles of the {@link Tree} again: the lowest from the records of their leaves, and
 * the others from the tiles below. A tile stays lost if any of those is lost too.
 */
final class LostTiles {
  private final HistoryView view;

  /** The leaves that have been found, for each lost tile of the lowest level. */
  private final TreeMap<Long, SortedMap<Long, byte[]>> leaves = new TreeMap<>();

  private final Map<Tree.Tile, byte[]> computed = new HashMap<>();

  private LostTiles(HistoryView view) {
    this.view = view;
  }

  /** Reads every era that has a leaf of a lost tile. */
  static Supply in(HistoryView view) {
    return new LostTiles(view).supply();
  }

  private Supply supply() {
    List<Tree.Tile> lost = lost();
    lost.stream()
        .filter(tile -> tile.level() == 0)
        .forEach(tile -> leaves.put(tile.index(), new TreeMap<>()));
    long end = view.head.tree().size();
    for (Era era : view.head.eras().reversed()) {
      if (!leaves.subMap(era.firstLeaf() / Tree.WIDTH, Math.ceilDiv(end, Tree.WIDTH)).isEmpty()) {
        findLeaves(era);
      }
      end = era.firstLeaf();
    }
    List<Range<BigInteger>> keys = new ArrayList<>();
    List<Map.Entry<ByteString, ByteString>> records = new ArrayList<>();
    for (Tree.Tile tile : lost) {
      byte[] hashes = tile.level() == 0 ? fromLeaves(tile) : fromChildren(tile);
      if (hashes != null) {
        computed.put(tile, hashes);
        Key key = view.keyOf(tile);
        keys.add(KeyRanges.run(key, key.number()));
        records.add(Map.entry(ByteString.copyFrom(key.bytes()), ByteString.copyFrom(hashes)));
      }
    }
    return new Supply(KeyRanges.of(keys), records);
  }

  /** The lower levels first. */
  private List<Tree.Tile> lost() {
    List<Tree.Tile> lost = new ArrayList<>();
    for (Tree.Tile unfinished : view.head.tree().unfinishedTiles()) {
      for (long index = 0; index < unfinished.index(); index++) {
        Tree.Tile tile = new Tree.Tile(unfinished.level(), index);
        if (view.isLost(tile)) {
          lost.add(tile);
        }
      }
    }
    return lost;
  }

  private void findLeaves(Era era) {
    forEach(
        era,
        Key.Kind.REVOKES,
        entry -> {
          Chunk chunk = Chunk.unpack(entry.number, entry.unpacker(), era.founding());
          for (Revoke revoke : chunk.revokes()) {
            offer(
                chunk.leaf(revoke.id()),
                () -> Leaves.revoke(revoke, era.founding().salts().apply(revoke.id())));
          }
        });
    forEach(
        era,
        Key.Kind.SEAL,
        entry ->
            offer(
                StoredSeal.leafOf(entry.number, entry.value),
                () -> Leaves.seal(view.seal(entry.number).orElseThrow().seal())));
    forEach(
        era,
        Key.Kind.REGISTRY,
        entry ->
            offer(
                RegistryVersion.Link.unpack(entry.unpacker()).leaf(),
                () -> Leaves.registry(entry.number, view.registry(entry.number).roster())));
    forEach(
        era,
        Key.Kind.ROLL_CALL,
        entry -> {
          StoredRollCall call = StoredRollCall.unpack(entry.number, entry.unpacker());
          offer(call.leaf(), () -> Leaves.rollCall(call.statement()));
        });
    forEach(
        era,
        Key.Kind.MANIFEST,
        entry -> {
          Unpacker in = entry.unpacker();
          offer(in.number(), () -> manifestLeaf(in.bytes()));
        });
    forEach(
        era,
        Key.Kind.ERASURES,
        entry -> {
          Unpacker in = entry.unpacker();
          offer(in.number(), () -> Leaves.erasures(ErasureReports.unpack(in)));
        });
  }

  private static byte[] manifestLeaf(ByteString stored) {
    try {
      return Leaves.manifest(Events.manifest(Manifest.parseFrom(stored)));
    } catch (InvalidProtocolBufferException e) {
      throw new HistoryException("a manifest is damaged", e);
    }
  }

  private void forEach(Era era, Key.Kind kind, Consumer<Cursor.Entry> action) {
    Key key = Key.of(era.number(), kind, 0);
    try {
      for (Optional<Cursor.Entry> next = view.records.remaining(key);
          next.isPresent();
          next = view.records.remaining(key.at(next.get().number + 1))) {
        action.accept(next.get());
      }
    } catch (HistoryException _) {
      // The era is in an archive that cannot be read, so its leaves are not found.
    }
  }

  private void offer(long leaf, Supplier<byte[]> hash) {
    SortedMap<Long, byte[]> ofTile = leaves.get(leaf / Tree.WIDTH);
    try {
      if (ofTile != null) {
        ofTile.put(leaf, hash.get());
      }
    } catch (HistoryException _) {
      // The leaf rests on a record that is lost too.
    }
  }

  private byte @Nullable [] fromLeaves(Tree.Tile tile) {
    SortedMap<Long, byte[]> found = leaves.get(tile.index());
    return found == null || found.size() < Tree.WIDTH
        ? null
        : Bytes.concat(found.values().toArray(byte[][]::new));
  }

  private byte @Nullable [] fromChildren(Tree.Tile tile) {
    try {
      return Bytes.concat(
          IntStream.range(0, Tree.WIDTH)
              .mapToObj(tile::child)
              .map(child ->
                  Tree.rootOf(computed.containsKey(child) ? computed.get(child) : view.tile(child)))
              .toArray(byte[][]::new));
    } catch (HistoryException _) {
      return null;
    }
  }
}
