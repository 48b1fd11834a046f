package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's statement that the revokes from {@code first} to {@code last} were complete at a
 * moment. It names the exceptions only: every other component is blocked at its host, or in a seal
 * of version 1 has acknowledged.
 *
 * @param fenced in order of component, and then of {@code after}
 * @param expiredTables in rising order
 * @param blockedAtHost which of the two holds for the others. The JSON leaves it out if false.
 * @param restored true if a restored cluster made it for revokes that its backup had pending, and
 *     otherwise absent
 * @param openWork the components that its revokes waited for, in order of number. The JSON leaves
 *     it out if it is empty.
 */
@Json
public record Seal(
    long first,
    long last,
    Moment at,
    List<Fence> fenced,
    List<Integer> expiredTables,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean blockedAtHost,
    @Nullable Boolean restored,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Work> openWork) {
  /** An {@link OpenWork} with the component's number. */
  @Json
  public record Work(int component, @Time Instant stoppedBy, @Time @Nullable Instant killedBy) {
    public Work {
      requireNonNull(stoppedBy, "stopped_by is missing");
    }
  }

  /** The component is fenced for those of the seal's revokes whose id is above {@code after}. */
  @Json
  public record Fence(int component, long after, Cause cause) {
    public Fence {
      requireNonNull(cause, "cause is missing");
    }
  }

  public Seal {
    requireNonNull(at, "at is missing");
    fenced = List.copyOf(requireNonNull(fenced, "fenced is missing"));
    expiredTables = List.copyOf(requireNonNull(expiredTables, "expired_tables is missing"));
    restored = Boolean.TRUE.equals(restored) ? true : null;
    openWork = List.copyOf(requireNonNullElse(openWork, List.of()));
  }

  /** What version 2 of the leaf adds. A seal with none is of version 1. */
  int flags() {
    return (blockedAtHost ? 1 : 0) | (restored == null ? 0 : 2);
  }

  int format() {
    return !openWork.isEmpty() ? 3 : flags() == 0 ? 1 : 2;
  }
}
