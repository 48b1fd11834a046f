package io.fenceline.valkey;

import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.sync.RedisScriptingCommands;
import java.util.List;

/**
 * Runs scripts through a connection of Lettuce's with {@code ByteArrayCodec}, which its caller
 * closes.
 */
public record LettuceScripts(RedisScriptingCommands<byte[], byte[]> commands) implements Scripts {
  @Override
  public List<?> eval(byte[] script, List<byte[]> keys, List<byte[]> arguments) {
    return commands.<List<?>>eval(
        script,
        ScriptOutputType.MULTI,
        keys.toArray(byte[][]::new),
        arguments.toArray(byte[][]::new));
  }
}
