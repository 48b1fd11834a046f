package io.fenceline.valkey;

import java.util.List;

/**
 * A connection to one Valkey or Redis server. {@link JedisScripts} and {@link LettuceScripts} are
 * two.
 */
@FunctionalInterface
public interface Scripts {
  /** Runs a Lua script that returns an array of strings, and gives each as a {@code byte[]}. */
  List<?> eval(byte[] script, List<byte[]> keys, List<byte[]> arguments);
}
