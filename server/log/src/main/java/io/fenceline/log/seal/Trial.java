package io.fenceline.log.seal;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** TEMPORARY. */
@SuppressWarnings("all")
public final class Trial {
  static final String[] VARIANTS = System.getProperty("fl.variants", "-").split(",");
  static final class Row { long proposed, applied, sealing; String v; int size; List<Long> at = new ArrayList<>(); String last = ""; }
  static final TreeMap<Long, Row> ROWS = new TreeMap<>();
  static final StringBuilder OUT = new StringBuilder();
  static long lastSample;
  public static String variant = VARIANTS[0];
  public static void tick() { variant = VARIANTS[(int) (System.currentTimeMillis() / 2000 % VARIANTS.length)]; }
  static final java.util.Map<String, long[]> NUMS = new java.util.HashMap<>();
  public static long num(char c, long otherwise) {
    long v = NUMS.computeIfAbsent(variant, s -> { long[] a = new long[128]; java.util.Arrays.fill(a, -1);
      var m = java.util.regex.Pattern.compile("([a-z])([0-9]+)").matcher(s); while (m.find()) a[m.group(1).charAt(0)] = Long.parseLong(m.group(2)); return a; })[c];
    return v < 0 ? otherwise : v;
  }
  public static boolean has(char c) { return variant.indexOf(c) >= 0; }
  public static void applied(long position, long proposed, int size) {
    long now = System.nanoTime();
    if (now - lastSample < (lastSample % 20 + 5) * 1_000_000 && size < 20) return;
    lastSample = now;
    Row r = new Row(); r.proposed = proposed; r.applied = now; r.size = size;
    r.v = System.currentTimeMillis() % 2000 < 300 ? "edge" : variant;
    ROWS.put(position, r);
  }
  static void reported(long before, long after, String host) {
    if (after > before && !ROWS.isEmpty() && ROWS.lastKey() > before) {
      long now = System.nanoTime();
      for (Row r : ROWS.subMap(before, false, after, true).values()) { r.at.add(now); r.last = host; }
    }
  }
  public static void sealing(long first, long last) { for (Row r : ROWS.subMap(first, true, last, true).values()) r.sealing = System.nanoTime(); }
  public static void sealed(long first, long last) {
    var m = ROWS.subMap(first, true, last, true);
    long now = System.nanoTime();
    for (Row r : m.values()) {
      int n = r.at.size(); if (n == 0) continue;
      OUT.append("TR ").append(System.currentTimeMillis()).append(' ').append(r.v).append(' ').append(r.size).append(' ').append(n);
      for (long t : new long[] {r.applied, r.at.get(0), r.at.get(n / 2), r.at.get(n * 9 / 10), r.at.get(n * 99 / 100), r.at.get(n - 1), r.sealing, now}) OUT.append(' ').append((t - r.proposed) / 1000);
      OUT.append(' ').append(r.last).append('\n');
    }
    m.clear();
    if (OUT.length() > 4000) { System.err.print(OUT); OUT.setLength(0); }
  }
}
