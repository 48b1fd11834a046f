package io.fenceline.client;

/**
 * A host's credential that the log has a record of: it was enrolled or renewed, or has no end.
 *
 * @param id by which it is withdrawn
 */
public record KnownHost(String id, String name) {}
