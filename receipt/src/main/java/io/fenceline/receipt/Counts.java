package io.fenceline.receipt;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * How many components the registry version has, and how many of them have each outcome.
 *
 * @param blocked how many of the fenced were blocked at their hosts, which is the usual way to
 *     stop. The JSON leaves it out if there are none.
 */
@Json
public record Counts(
    int total,
    int acknowledged,
    int fenced,
    int pending,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int blocked) {

  /** How many were fenced in another way: their lease ran out, or they had gone. */
  public int exceptions() {
    return fenced - blocked;
  }
}
