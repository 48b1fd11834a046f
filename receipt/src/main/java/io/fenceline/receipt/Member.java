package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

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
    String enforcement) {
  public Member {
    requireNonNull(name, "name is missing");
    requireNonNull(kind, "kind is missing");
    requireNonNull(owner, "owner is missing");
    requireNonNull(host, "host is missing");
    requireNonNull(enforcement, "enforcement is missing");
  }
}
