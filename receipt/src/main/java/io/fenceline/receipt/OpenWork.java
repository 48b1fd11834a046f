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
 * @param liftedBy present in place of {@code stoppedBy} if a lift had freed the work by then, so
 *     that it may have gone on
 * @param killedBy present if its process ended as the deadline of its open work came, which is when
 *     the kernel kills it
 */
@Json
public record OpenWork(
    Member component,
    @Time @Nullable Instant stoppedBy,
    @Time @Nullable Instant liftedBy,
    @Time @Nullable Instant killedBy) {
  public OpenWork {
    requireNonNull(component, "component is missing");
    requireOneTime(stoppedBy, liftedBy);
  }

  static void requireOneTime(@Nullable Instant stoppedBy, @Nullable Instant liftedBy) {
    requireNonNull(liftedBy == null ? stoppedBy : liftedBy, "stopped_by is missing");
    if (stoppedBy != null && liftedBy != null) {
      throw new IllegalArgumentException("work has both stopped_by and lifted_by");
    }
  }

  /** Those of a seal's entries whose components are in the registry version. */
  static Stream<OpenWork> of(Roster roster, List<Seal.Work> work) {
    return work.stream()
        .flatMap(each ->
            roster.find(each.component()).stream()
                .map(member ->
                    new OpenWork(member, each.stoppedBy(), each.liftedBy(), each.killedBy())));
  }
}
