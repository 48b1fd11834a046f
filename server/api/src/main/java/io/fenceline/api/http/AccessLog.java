package io.fenceline.api.http;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.api.Role;
import io.fenceline.api.Token;
import io.fenceline.client.FencelineException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who was refused, and who has looked at patients' grants. It never names a patient. */
public final class AccessLog {
  private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);
  private static final int MOST_A_SECOND = 50;
  private static final int MOST_CHARACTERS = 400;
  private static final String NOBODY = "a caller with no good token";

  /** Each caller's refusals in this second, so that one's flood hides no other's. */
  private final Multiset<String> refusals = HashMultiset.create();

  private long sinceNanos = System.nanoTime();

  /** The call asks to be shown this, such as "a patient's grants". */
  public static void look(ApiCall call, String what) {
    LOG.atInfo().addKeyValue("by", call.token()).addKeyValue("at", what).log("Look");
  }

  /**
   * Any failure of administration counts as a refusal. What succeeds is logged where it is done.
   */
  public void failed(Endpoint endpoint, @Nullable Token token, Throwable cause) {
    var problem =
        Throwables.getRootCause(cause) instanceof FencelineException e ? e.problem() : null;
    boolean isAdministration = token != null && endpoint.roles().equals(Set.of(Role.ADMIN));
    boolean isDenied = problem != null && (problem.status() == 401 || problem.status() == 403);
    if (!isAdministration && !isDenied) {
      return;
    }
    String caller = token == null ? NOBODY : token.toString();
    if (count(caller) <= MOST_A_SECOND) {
      LOG.atWarn()
          .addKeyValue("by", caller)
          .addKeyValue("refused", endpoint.label())
          .addKeyValue(
              "why",
              problem == null
                  ? "the node failed"
                  : Ascii.truncate(problem.detail(), MOST_CHARACTERS, "..."))
          .log(isAdministration ? "Administration" : "Refusal");
    }
  }

  private synchronized int count(String caller) {
    if (System.nanoTime() - sinceNanos >= TimeUnit.SECONDS.toNanos(1)) {
      refusals.forEachEntry((who, count) -> {
        if (count > MOST_A_SECOND) {
          LOG.atWarn().addKeyValue("by", who).log("{} further refusals", count - MOST_A_SECOND);
        }
      });
      refusals.clear();
      sinceNanos = System.nanoTime();
    }
    return refusals.add(caller, 1) + 1;
  }
}
