package io.fenceline.client;

import io.fenceline.receipt.ExpiredHost;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A receipt's {@code expired_hosts} on a call stream. In a cut-off that list is most of every
 * receipt, and does not change. Shared by the client and the server; not for applications.
 *
 * @param hosts absent if they are those of the last such line
 */
public record ExpiredChange(@Nullable List<ExpiredHost> hosts) {
  public static ExpiredChange between(List<ExpiredHost> before, List<ExpiredHost> after) {
    return new ExpiredChange(after.equals(before) ? null : after);
  }

  List<ExpiredHost> applyTo(List<ExpiredHost> before) {
    return hosts == null ? before : List.copyOf(hosts);
  }
}
