package io.fenceline.raft.time;

/** Where the wall time was when this node's boot clock read {@code bootNanos}. */
public record Stamp(long bootNanos, Interval time) {}
