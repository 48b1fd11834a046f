package io.fenceline.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The vectors are Certificate Transparency's, as github.com/transparency-dev/merkle has them. */
class MerkleTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final Merkle.Subtrees VECTORS =
      treeOf(
          Stream.of(
                  "",
                  "00",
                  "10",
                  "2021",
                  "3031",
                  "40414243",
                  "5051525354555657",
                  "606162636465666768696a6b6c6d6e6f")
              .map(entry -> Merkle.leaf(HEX.parseHex(entry)))
              .toList());
  private static final String LEAF_1 =
      "96a296d224f285c67bee93c30f8a309157f0daa35dc5b87e410b78630a09cfc7";
  private static final String LEAF_4 =
      "bc1a0643b12e4d2d7c77918f44e0f4f79a838b6cf9ec5b5c283e1f4d88599e6b";
  private static final String LEAVES_2_3 =
      "5f083f0a1a33ca076a95279832580db3e0ef4584bdff1f54c8a360f50de3031e";
  private static final String LEAVES_4_5 =
      "0ebc5d3437fbe2db158b9f126a1d118e308181031d0a949f8dededebc558ef6a";
  private static final String LEAVES_6_7 =
      "ca854ea128ed050b41b35ffc1b87b8eb2bde461e9e3b5596ece6b9d5975a0ae0";
  private static final String LEAVES_0_3 =
      "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7";
  private static final String LEAVES_4_7 =
      "6b47aaf29ee3c2af9af889bc1fb9254dabd31177f16232dd6aab035ca39bf6e4";

  private final List<byte[]> leaves =
      IntStream.range(0, 40).mapToObj(i -> Merkle.leaf(new byte[i])).toList();
  private final Merkle.Subtrees tree = treeOf(leaves);

  static Merkle.Subtrees treeOf(List<byte[]> leaves) {
    return (height, index) ->
        height == 0
            ? leaves.get((int) index)
            : Merkle.node(
                treeOf(leaves).hash(height - 1, 2 * index),
                treeOf(leaves).hash(height - 1, 2 * index + 1));
  }

  @Test
  void publishedRoots() {
    assertThat(
            IntStream.rangeClosed(0, 8).mapToObj(size -> HEX.formatHex(Merkle.root(VECTORS, size))))
        .containsExactly(
            "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
            "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
            "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125",
            "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
            LEAVES_0_3,
            "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4",
            "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef",
            "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
            "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328");
  }

  @Test
  void publishedInclusionPaths() {
    assertThat(Merkle.inclusionPath(VECTORS, 0, 1)).isEmpty();
    assertThat(Merkle.inclusionPath(VECTORS, 0, 8))
        .map(HEX::formatHex)
        .containsExactly(LEAF_1, LEAVES_2_3, LEAVES_4_7);
    assertThat(Merkle.inclusionPath(VECTORS, 5, 8))
        .map(HEX::formatHex)
        .containsExactly(LEAF_4, LEAVES_6_7, LEAVES_0_3);
  }

  @Test
  void publishedConsistencyPaths() {
    assertThat(Merkle.consistencyPath(VECTORS, 1, 1)).isEmpty();
    assertThat(Merkle.consistencyPath(VECTORS, 1, 8))
        .map(HEX::formatHex)
        .containsExactly(LEAF_1, LEAVES_2_3, LEAVES_4_7);
    assertThat(Merkle.consistencyPath(VECTORS, 2, 5))
        .map(HEX::formatHex)
        .containsExactly(LEAVES_2_3, LEAF_4);
    assertThat(Merkle.consistencyPath(VECTORS, 6, 8))
        .map(HEX::formatHex)
        .containsExactly(LEAVES_4_5, LEAVES_6_7, LEAVES_0_3);
  }

  @Test
  void anInclusionPathHoldsForItsOwnLeafAndPlaceOnly() {
    for (int size = 1; size <= leaves.size(); size++) {
      byte[] root = Merkle.root(tree, size);
      for (int index = 0; index < size; index++) {
        List<byte[]> path = Merkle.inclusionPath(tree, index, size);
        for (int claimed = -1; claimed <= size; claimed++) {
          assertThat(Merkle.includes(root, size, claimed, leaves.get(index), path))
              .isEqualTo(claimed == index);
        }
        for (List<byte[]> wrong : spoiled(path)) {
          assertThat(Merkle.includes(root, size, index, leaves.get(index), wrong)).isFalse();
        }
      }
    }
  }

  @Test
  void aConsistencyPathHoldsForItsOwnRootsOnly() {
    for (int size = 1; size <= leaves.size(); size++) {
      byte[] root = Merkle.root(tree, size);
      for (int old = 1; old <= size; old++) {
        byte[] oldRoot = Merkle.root(tree, old);
        List<byte[]> path = Merkle.consistencyPath(tree, old, size);
        assertThat(Merkle.consistent(oldRoot, old, root, size, path)).isTrue();
        assertThat(Merkle.consistent(new byte[32], old, root, size, path)).isFalse();
        assertThat(Merkle.consistent(oldRoot, old, new byte[32], size, path)).isFalse();
        for (List<byte[]> wrong : spoiled(path)) {
          assertThat(Merkle.consistent(oldRoot, old, root, size, wrong)).isFalse();
        }
      }
    }
  }

  private static List<List<byte[]>> spoiled(List<byte[]> path) {
    List<List<byte[]>> all = new ArrayList<>();
    all.add(Stream.concat(path.stream(), Stream.of(new byte[32])).toList());
    for (int i = 0; i < path.size(); i++) {
      all.add(path.subList(0, i));
      all.add(new ArrayList<>(path));
      all.get(all.size() - 1).set(i, new byte[32]);
    }
    return all;
  }
}
