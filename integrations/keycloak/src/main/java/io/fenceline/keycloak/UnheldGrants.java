package io.fenceline.keycloak;

import static io.fenceline.client.FencelineClient.await;

import java.util.List;
import org.jboss.logging.Logger;

/** Holds the grants of {@link LostConsent}s that the log would not hold at first, once it does. */
record UnheldGrants(Holds holds) {
  private static final int PAGE = 500;
  private static final Logger LOG = Logger.getLogger(UnheldGrants.class);

  /** It ends at a page of which the log takes none, as before the fleet is declared upgraded. */
  void pass() {
    for (List<LostEntity> page = after("-");
        !page.isEmpty();
        page = after(page.get(page.size() - 1).id)) {
      var calls =
          page.stream()
              .map(row ->
                  new LostConsent(holds.fenceline(), row.asRow(row.id))
                      .hold()
                      .exceptionally(failure -> false))
              .toList()
              .iterator();
      int left = 0;
      for (LostEntity row : page) {
        if (await(calls.next())) {
          noteHeld(row);
        } else {
          left++;
        }
      }
      if (left > 0) {
        LOG.warnf(
            "%d or more grants of lost consents STAY LIVE, since the log does not hold them yet",
            left);
      }
      if (left == page.size()) {
        return;
      }
    }
  }

  private void noteHeld(LostEntity row) {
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
