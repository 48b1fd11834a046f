package io.fenceline.receipt;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps that every verification is made of. Each throws {@link IllegalArgumentException} with
 * the reason.
 */
final class Checks {
  private Checks() {}

  static void requireLeaf(Checkpoint log, Proof.Inclusion at, byte[] leaf, String what) {
    require(
        Merkle.includes(log.rootHash(), log.size(), at.index(), leaf, hashes(at.path())),
        what + " is not in the signed log: it or its path was changed");
  }

  static void requireSame(String place, JsonNode given, JsonNode proven) {
    if (given.equals(proven)) {
      return;
    }
    require(!given.isMissingNode(), place + " is missing");
    require(!proven.isMissingNode(), place + " was added");
    if (given.isObject() && proven.isObject()) {
      Stream.of(proven, given)
          .flatMap(node -> node.properties().stream())
          .map(Map.Entry::getKey)
          .forEach(key -> requireSame(place + "/" + key, given.path(key), proven.path(key)));
    } else if (given.isArray() && proven.isArray()) {
      IntStream.range(0, Math.max(given.size(), proven.size()))
          .forEach(i -> requireSame(place + "/" + i, given.path(i), proven.path(i)));
    }
    throw new IllegalArgumentException(place + " was changed: the signed log gives " + proven);
  }

  static List<byte[]> hashes(List<String> path) {
    return path.stream()
        .map(hash -> Encodings.fromBase64(hash, Sha256.BYTES, "a hash in a path"))
        .toList();
  }

  static void require(boolean holds, String reason) {
    if (!holds) {
      throw new IllegalArgumentException(reason);
    }
  }

  static <T> T checked(Supplier<T> check) throws VerificationException {
    try {
      return check.get();
    } catch (IllegalArgumentException e) {
      throw new VerificationException(String.valueOf(e.getMessage()), e);
    }
  }
}
