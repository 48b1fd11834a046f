package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A component that still had revoked work open when its host took the revoke. The receipt waited
 * for that work.
 *
 * @param stoppedBy the work had ended by then, or its deadline had passed
 * @param killedBy present if its process ended as the deadline of its open work came, which is when
 *     the kernel kills it
 */
@Json
public record OpenWork(
    Member component, @Time Instant stoppedBy, @Time @Nullable Instant killedBy) {
  public OpenWork {
    requireNonNull(component, "component is missing");
    requireNonNull(stoppedBy, "stopped_by is missing");
  }

  /** Those of a seal's entries whose components are in the registry version. */
  static Stream<OpenWork> of(Roster roster, List<Seal.Work> work) {
    return work.stream()
        .flatMap(each ->
            roster.find(each.component()).stream()
                .map(member -> new OpenWork(member, each.stoppedBy(), each.killedBy())));
  }
}
