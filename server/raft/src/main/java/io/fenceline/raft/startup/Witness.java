package io.fenceline.raft.startup;

/** A host or a feeder, and the index of the last committed entry that a log node told it of. */
public record Witness(String name, long index) {}
