package io.fenceline.receipt;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;

/**
 * Counts and hashes the rows of a list. Each row is hashed with the digest of those before it, so
 * any node can go on from any row, and the result does not depend on where pages ended.
 */
public final class ListDigest {
  /**
   * What some rows come to.
   *
   * @param grants how many are certain
   */
  @Json
  public record Rows(long grants, long perhaps, String digest) {
    public static final Rows NONE = new Rows(0, 0, Encodings.base64(new byte[Sha256.BYTES]));
  }

  private final MessageDigest hash = Sha256.start();
  private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);
  private byte[] digest;
  private long grants;
  private long perhaps;

  public ListDigest(Rows before) {
    digest = Encodings.fromBase64(before.digest(), Sha256.BYTES, "a list's digest");
    grants = before.grants();
    perhaps = before.perhaps();
  }

  public void add(AffectedGrant row) {
    hash.update(digest);
    hash.update(number.putLong(0, row.receipt()).array());
    hash.update((byte) (row.perhaps() ? 1 : 0));
    for (String text : List.of(row.patient(), row.app(), row.scope())) {
      byte[] bytes = Encodings.utf8(text);
      hash.update(number.putInt(0, bytes.length).array(), 0, Integer.BYTES);
      hash.update(bytes);
    }
    digest = hash.digest();
    if (row.perhaps()) {
      perhaps++;
    } else {
      grants++;
    }
  }

  public Rows rows() {
    return new Rows(grants, perhaps, Encodings.base64(digest));
  }
}
