package io.fenceline.receipt;

/**
 * One start of a component, as the registry has it.
 *
 * @param number never reused
 * @param table the generation of its host's epoch table that it reads
 * @param enforcement how its effects are held to the deadline
 */
@Json
public record Member(
    int number,
    String name,
    String kind,
    String owner,
    String host,
    int table,
    String enforcement) {}
