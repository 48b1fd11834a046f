package io.fenceline.raft.storage;

/**
 * Protobuf warns that the Raft library's generated parsers can be made to work hard on unknown
 * fields. Only authenticated log nodes, and their files, reach them.
 */
public final class OldParsers {
  private OldParsers() {}

  public static void allow() {
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }
}
