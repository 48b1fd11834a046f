package io.fenceline.valkey;

import java.util.List;
import redis.clients.jedis.commands.ScriptingKeyBinaryCommands;

/** Runs scripts through a client of Jedis's, which its caller closes. */
public record JedisScripts(ScriptingKeyBinaryCommands client) implements Scripts {
  @Override
  public List<?> eval(byte[] script, List<byte[]> keys, List<byte[]> arguments) {
    return (List<?>) client.eval(script, keys, arguments);
  }
}
