package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;

/** An RFC 9162 proof that the log of size {@code to} extends that of size {@code from}. */
@Json
public record ConsistencyProof(long from, long to, List<String> path) {
  public ConsistencyProof {
    path = List.copyOf(requireNonNull(path, "path is missing"));
  }
}
