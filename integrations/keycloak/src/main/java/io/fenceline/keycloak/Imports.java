package io.fenceline.keycloak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Problem;
import jakarta.persistence.EntityManager;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Notes which grant an imported consent stands for, since the consent's date is from Keycloak's
 * clock and a grant's is from the log's. A note gives no token a ticket: see {@link UnusedConsent}.
 */
record Imports(EntityManager entities, FencelineClient fenceline) {
  /** An import of many users must not wait for a silent log once for each. */
  private static final Duration PAUSE = Duration.ofMinutes(1);

  private static volatile long askAgainNanos = System.nanoTime();

  /** If the log is silent they get no note, and lose those of an earlier import. */
  void note(List<GrantEntity> scopes) {
    List<GrantState> states = scopes.isEmpty() ? null : lookUp(scopes);
    for (int i = 0; i < scopes.size(); i++) {
      String id = idOf(scopes.get(i));
      if (states != null) {
        String ticket = requireNonNullElse(states.get(i).ticket(), ApiProtocol.NO_TICKET);
        entities.merge(new ImportEntity(id, ticket));
      } else {
        ImportEntity earlier = entities.find(ImportEntity.class, id);
        if (earlier != null) {
          entities.remove(earlier);
        }
      }
    }
  }

  /** For a consent that no token has used, whose row is about to be withdrawn or outdated. */
  GrantEntity unused(GrantEntity scope, @Nullable Long storedMillis) {
    ImportEntity noted = entities.find(ImportEntity.class, idOf(scope));
    return noted == null ? scope.unusedSince(storedMillis) : scope.unusedBeside(noted.ticket);
  }

  private @Nullable List<GrantState> lookUp(List<GrantEntity> scopes) {
    if (System.nanoTime() - askAgainNanos < 0) {
      return null;
    }
    var grants = scopes.stream().map(GrantEntity::target).toList();
    // The log has not been silent if it refuses one user's patient id.
    var answer =
        Grants.answer(
            Outbox.unless(Problem.Kind.INVALID, fenceline.lookUpBatch(grants)), Grants.TIMEOUT);
    if (answer == null) {
      askAgainNanos = System.nanoTime() + PAUSE.toNanos();
      return null;
    }
    return answer.orElse(null);
  }

  /** No name has a line break. */
  private static String idOf(GrantEntity scope) {
    String names = String.join("\n", scope.userId, scope.clientId, scope.patient, scope.scope);
    return UUID.nameUUIDFromBytes(names.getBytes(UTF_8)).toString();
  }
}
