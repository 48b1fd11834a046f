package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A {@link Member} and where it stands on one revoke.
 *
 * @param cause present exactly when the outcome is fenced
 */
@Json
public record Component(
    int number,
    String name,
    String kind,
    String owner,
    String host,
    int table,
    String enforcement,
    Outcome outcome,
    @Nullable Cause cause) {
  public Component {
    requireNonNull(name, "name is missing");
    requireNonNull(kind, "kind is missing");
    requireNonNull(owner, "owner is missing");
    requireNonNull(host, "host is missing");
    requireNonNull(enforcement, "enforcement is missing");
    requireNonNull(outcome, "outcome is missing");
  }

  public static Component of(Member m, Outcome outcome, @Nullable Cause cause) {
    return new Component(
        m.number(),
        m.name(),
        m.kind(),
        m.owner(),
        m.host(),
        m.table(),
        m.enforcement(),
        outcome,
        cause);
  }

  public Member member() {
    return new Member(number, name, kind, owner, host, table, enforcement);
  }
}
