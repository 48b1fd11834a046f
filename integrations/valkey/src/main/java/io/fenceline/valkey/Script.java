package io.fenceline.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.util.List;

/** All that is asked of the server. It runs a script in one step, and before any later command. */
enum Script {
  /** Gives the server's time in milliseconds. */
  TIME("return {string.format('%d', now())}"),

  /** Gives a text that is new at each start of the server, and each time that it is promoted. */
  RUN(
      """
      return {string.match(redis.call('INFO', 'server'), 'run_id:(%x+)') .. ' '
        .. string.match(redis.call('INFO', 'replication'), 'master_replid:(%x+)')}
      """),

  /** Gives the key's value, or nothing. */
  GET("return {redis.call('GET', KEYS[1]) or nil}"),

  DELETE("redis.call('DEL', KEYS[1]) return {}"),

  /**
   * Takes a cursor and a pattern. Gives the next cursor, and then some keys, each before its value.
   */
  SCAN(
      """
      local page = redis.call('SCAN', ARGV[1], 'MATCH', ARGV[2], 'COUNT', 100, 'TYPE', 'string')
      local found = {page[1]}
      for _, key in ipairs(page[2]) do
        local value = redis.call('GET', key)
        if value then
          table.insert(found, key)
          table.insert(found, value)
        end
      end
      return found
      """),

  /**
   * Takes a deadline, a lifetime or 0, and a value for each key. Gives the count, or nothing if it
   * came late.
   */
  PUT(
      """
      if now() > tonumber(ARGV[1]) then return {} end
      for i, key in ipairs(KEYS) do
        redis.call('SET', key, ARGV[2 + i], unpack(ARGV[2] == '0' and {} or {'PX', ARGV[2]}))
      end
      return {tostring(#KEYS)}
      """),

  /** Takes a deadline, and each key's old and new value. The rest is as for {@link #PUT}. */
  REPLACE(
      """
      if now() > tonumber(ARGV[1]) then return {} end
      local count = 0
      for i, key in ipairs(KEYS) do
        if redis.pcall('GET', key) == ARGV[2 * i] then
          redis.call('SET', key, ARGV[2 * i + 1], 'KEEPTTL')
          count = count + 1
        end
      end
      return {tostring(count)}
      """),

  /** Takes a value for each key, deletes the keys that still have theirs, and gives the count. */
  DELETE_UNCHANGED(
      """
      local count = 0
      for i, key in ipairs(KEYS) do
        if redis.pcall('GET', key) == ARGV[i] then count = count + redis.call('DEL', key) end
      end
      return {tostring(count)}
      """);

  private static final String FUNCTIONS =
      """
      local function now()
        local time = redis.call('TIME')
        return time[1] * 1000 + math.floor(time[2] / 1000)
      end
      """;

  private final String lua;

  Script(String lua) {
    this.lua = FUNCTIONS + lua;
  }

  /** The caller holds the permit for whatever values it sends. */
  List<byte[]> run(Scripts server, List<byte[]> keys, List<byte[]> arguments) {
    try (Permit.Scope own = Gate.exempt()) {
      return server.eval(lua.getBytes(US_ASCII), keys, arguments).stream()
          .map(byte[].class::cast)
          .toList();
    }
  }
}
