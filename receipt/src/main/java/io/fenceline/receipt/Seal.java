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
  static final int FIRST_FORMAT_OF_LIFTS = 5;

  /** An {@link OpenWork} with the component's number. */
  @Json
  public record Work(
      int component,
      @Time @Nullable Instant stoppedBy,
      @Time @Nullable Instant liftedBy,
      @Time @Nullable Instant killedBy) {
    public Work {
      OpenWork.requireOneTime(stoppedBy, liftedBy);
    }

    public static Work of(
        int component, Instant waitEnded, boolean lifted, @Nullable Instant killedBy) {
      return new Work(component, lifted ? null : waitEnded, lifted ? waitEnded : null, killedBy);
    }

    /** Whichever of the two times it has. */
    public Instant waitEnded() {
      return requireNonNull(liftedBy == null ? stoppedBy : liftedBy);
    }

    /** The least version of a seal, and format of a receipt, that can name all of this. */
    static int formatOf(List<Work> work) {
      return work.stream()
          .mapToInt(each -> each.liftedBy == null ? 3 : FIRST_FORMAT_OF_LIFTS)
          .max()
          .orElse(1);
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
    return !openWork.isEmpty() ? Work.formatOf(openWork) : flags() == 0 ? 1 : 2;
  }
}
