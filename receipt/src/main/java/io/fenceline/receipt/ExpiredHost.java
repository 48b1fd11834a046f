package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

/** A host's table whose lease ran out, and how many components that fenced. */
@Json
public record ExpiredHost(String host, int table, int components) {
  public ExpiredHost {
    requireNonNull(host, "host is missing");
  }
}
