package io.fenceline.spring;

import io.fenceline.base.Ticket;
import jakarta.servlet.http.HttpServletRequest;
import java.util.List;
import java.util.Optional;

/** Says which app a request reads for. It is asked after Spring Security's filters have run. */
@FunctionalInterface
public interface ReaderResolver {
  /**
   * Returns the reader's tickets, as {@link Work#readFor} takes them.
   *
   * @return nothing if the request has no reader, which makes any read of guarded data an error
   * @throws IllegalArgumentException if a ticket is damaged, which is answered with status 400
   */
  Optional<List<Ticket>> resolve(HttpServletRequest request);
}
