package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's statement of what a {@link Bundle} holds. Inclusion proofs show that each part is true,
 * and this that none was dropped or added.
 *
 * @param through the newest receipt when it was made. Later revokes are not in it.
 * @param requester the name of the token that exported it
 * @param contents {@link Evidence.Findings#contents}
 * @param tallied whether its bundle must have a {@link Tally}. The log sets it, so the node that
 *     exports cannot pass a bundle off as one of an earlier release.
 * @param gaps all of the log's, if it has ever been recovered
 */
@Json
public record Manifest(
    Selection selection,
    long through,
    String requester,
    Moment at,
    String contents,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tallied,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Gap> gaps) {
  /** A time of which the log has lost the history. An unknown start is that of 1970. */
  @Json
  public record Gap(@Time Instant from, @Time Instant until) {
    public Gap {
      requireNonNull(from, "from is missing");
      requireNonNull(until, "until is missing");
    }
  }

  /**
   * The revokes of a case, or of a range of acceptance times, or both.
   *
   * @param until the first time that is left out
   */
  @Json
  public record Selection(
      @JsonProperty("case") @Nullable String caseReference,
      @Time @Nullable Instant from,
      @Time @Nullable Instant until) {
    public Selection {
      if (caseReference == null && from == null) {
        throw new IllegalArgumentException("a bundle needs a case, or a time to start from");
      }
      if (caseReference != null && caseReference.isEmpty()) {
        throw new IllegalArgumentException("the case is empty");
      }
      if (from != null && until != null && !from.isBefore(until)) {
        throw new IllegalArgumentException("'from' must be before 'until'");
      }
    }

    boolean covers(Evidence.Request request) {
      Instant accepted = request.accepted().latest();
      return (caseReference == null || caseReference.equals(request.caseReference()))
          && (from == null || !accepted.isBefore(from))
          && (until == null || accepted.isBefore(until));
    }
  }

  public Manifest {
    requireNonNull(selection, "selection is missing");
    requireNonNull(requester, "requester is missing");
    requireNonNull(at, "at is missing");
    requireNonNull(contents, "contents is missing");
    gaps = gaps == null ? List.of() : List.copyOf(gaps);
    Checks.require(tallied || gaps.isEmpty(), "a manifest with gaps must be tallied");
  }
}
