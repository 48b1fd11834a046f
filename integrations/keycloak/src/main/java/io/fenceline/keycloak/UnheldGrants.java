package io.fenceline.keycloak;

import static io.fenceline.client.FencelineClient.await;

import java.util.List;
import org.jboss.logging.Logger;

/** Holds the grants of {@link LostConsent}s that the log would not hold at first, once it does. */
record UnheldGrants(Holds holds) {
  private static final int PAGE = 500;
  private static final Logger LOG = Logger.getLogger(UnheldGrants.class);

  void pass() {
    List<LostEntity> page = after("-");
    if (!page.isEmpty() && !await(Holds.isTaken(holds.fenceline().holdsOf(page.get(0).patient)))) {
      LOG.warn("the grants of lost consents STAY LIVE until 'fenceline hold fleet-upgraded'");
      return;
    }
    for (; !page.isEmpty(); page = after(page.get(page.size() - 1).id)) {
      var calls =
          page.stream()
              .map(row -> new LostConsent(holds.fenceline(), row.asRow(row.id)).hold())
              .toList()
              .iterator();
      for (LostEntity row : page) {
        Background.attempt("hold lost grant " + row.id, () -> note(row, await(calls.next())));
      }
    }
  }

  private void note(LostEntity row, boolean held) {
    if (!held) {
      LOG.warnf(
          "a grant of user %s STAYS LIVE without its consent, since the log refuses to hold it",
          row.userId);
      return;
    }
    holds
        .database()
        .run(entities ->
            entities
                .createQuery("UPDATE LostEntity g SET g.held = true WHERE g.id = :id")
                .setParameter("id", row.id)
                .executeUpdate());
  }

  /** The first try is the outbox's, which a new consent waits for. */
  private List<LostEntity> after(String id) {
    return holds
        .database()
        .call(entities ->
            entities
                .createQuery(
                    """
                    FROM LostEntity g WHERE g.held = false AND g.id > :id
                    AND NOT EXISTS (FROM GrantEntity p WHERE p.id = g.id) ORDER BY g.id
                    """,
                    LostEntity.class)
                .setParameter("id", id)
                .setMaxResults(PAGE)
                .getResultList());
  }
}
