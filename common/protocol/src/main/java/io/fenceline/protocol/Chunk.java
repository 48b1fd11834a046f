package io.fenceline.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;

/** Part of a catch-up that many agents need, under the SHA-256 that names it. */
public final class Chunk {
  /** An agent asks for no more than this many at a time for each of its links. */
  public static final int MOST_WANTED = 8;

  private final ByteString name;
  private final ByteString content;

  public Chunk(ByteString content) {
    this.content = content;
    name = ByteString.copyFrom(Hashing.sha256().hashBytes(content.toByteArray()).asBytes());
  }

  public ByteString name() {
    return name;
  }

  public ByteString content() {
    return content;
  }
}
