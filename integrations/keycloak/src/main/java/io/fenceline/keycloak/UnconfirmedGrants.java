package io.fenceline.keycloak;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.toMap;

import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.keycloak.HoldEntity.Cause;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.KeycloakSession;

/**
 * Holds each grant whose consent was never stored.
 *
 * <p>A grant comes before the commit of its consent, since the same transaction may put its ticket
 * in a token. So a row is committed first, which that transaction deletes. The row is thus left if
 * and only if the transaction did not commit. The grant is not revoked, because another request or
 * a portal may have been given the same ticket.
 */
final class UnconfirmedGrants {
  private static final int BATCH = 500;

  /**
   * A request that has failed may have left its grant on the way, for as long as the client tries.
   */
  private static final int SWEEPS_FOR_A_LATE_GRANT = 600;

  /** Whether some stored consent has a ticket of the grant of the row {@code h}. */
  private static final String CONSENTED =
      """
      EXISTS (FROM GrantEntity g WHERE g.withdrawn = false AND g.patient = h.patient AND g.app = h.app
        AND g.scope = h.scope AND g.ticket IS NOT NULL %s)
      """;

  private final Holds holds;

  /** How many sweeps in a row have seen each row. */
  private Map<String, Integer> seen = Map.of();

  UnconfirmedGrants(Holds holds) {
    this.holds = holds;
  }

  /** Call before the request makes a grant that is not live. */
  static void expect(KeycloakSession request, String userId, Grant grant) {
    HoldEntity row = new HoldEntity(Cause.GRANTING, userId, grant);
    new Database(request.getKeycloakSessionFactory()).run(entities -> entities.persist(row));
    Database.entities(request)
        .createQuery("DELETE FROM HoldEntity h WHERE h.id = :id AND h.cause = :granting")
        .setParameter("id", row.id)
        .setParameter("granting", Cause.GRANTING)
        .executeUpdate();
  }

  /** A row is left to its own request until the next sweep. */
  void sweep() {
    List<HoldEntity> rows =
        holds
            .database()
            .call(entities ->
                entities
                    .createQuery(
                        "FROM HoldEntity h WHERE h.cause IN :causes AND (h.hold = 0 OR %s) ORDER BY h.hold"
                            .formatted(CONSENTED.formatted("")),
                        HoldEntity.class)
                    .setParameter("causes", List.of(Cause.GRANTING, Cause.UNCONFIRMED))
                    .setMaxResults(BATCH)
                    .getResultList());
    Map<String, Integer> earlier = seen;
    seen = rows.stream().collect(toMap(row -> row.id, row -> earlier.getOrDefault(row.id, 0) + 1));
    rows.stream()
        .filter(row -> earlier.containsKey(row.id))
        .forEach(row -> Background.attempt("settle grant " + row.id, () -> settle(row)));
  }

  private void settle(HoldEntity row) {
    if (row.cause == Cause.GRANTING && !claim(row)) {
      return;
    }
    row.cause = Cause.UNCONFIRMED;
    GrantState state = await(holds.fenceline().lookUp(row.target()));
    if (state.epoch() != row.grantEpoch || isConsented(row, state.ticket())) {
      holds.lift(row);
    } else if (state.ticket() != null) {
      holds.place(row);
    } else if (seen.getOrDefault(row.id, 0) > SWEEPS_FOR_A_LATE_GRANT) {
      holds.lift(row);
    }
  }

  /**
   * The database makes this wait for a transaction that has deleted the row, and may yet commit.
   */
  private boolean claim(HoldEntity row) {
    return holds
        .database()
        .call(entities ->
            entities
                    .createQuery("UPDATE HoldEntity h SET h.cause = :cause WHERE h.id = :id")
                    .setParameter("cause", Cause.UNCONFIRMED)
                    .setParameter("id", row.id)
                    .executeUpdate()
                > 0);
  }

  private boolean isConsented(HoldEntity row, @Nullable String ticket) {
    return ticket != null
        && holds
            .database()
            .call(entities ->
                !entities
                    .createQuery(
                        "SELECT h.id FROM HoldEntity h WHERE h.id = :id AND "
                            + CONSENTED.formatted("AND g.ticket = :ticket"),
                        String.class)
                    .setParameter("id", row.id)
                    .setParameter("ticket", ticket)
                    .getResultList()
                    .isEmpty());
  }
}
