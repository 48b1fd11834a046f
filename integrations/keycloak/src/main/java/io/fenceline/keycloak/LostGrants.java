package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The {@link LostEntity} rows, within one transaction. A withdrawal knows only the present names,
 * and finds the grants under former ones here.
 */
record LostGrants(EntityManager entities) {
  private static final String PARTS = "realmId, userId, clientId, patient, app, scope, ticket";
  private static final String OF_G = "g." + PARTS.replace(", ", ", g.");

  /** For a stored row that is {@linkplain GrantEntity#lost lost}. */
  void note(GrantEntity row) {
    entities.flush();
    entities.createQuery(noting("g.id = :id")).setParameter("id", row.id).executeUpdate();
  }

  /** A statement that notes the rows {@code g} that meet the condition. */
  static String noting(String condition) {
    return """
    INSERT INTO LostEntity (id, %s, scopeId, held)
    SELECT concat('%s', substring(g.id, 2)), %s, g.scopeId, false FROM GrantEntity g WHERE %s
    """
        .formatted(PARTS, GrantEntity.LOST, OF_G, condition);
  }

  /** A consent stands for that grant again, and decides when it ends. */
  void forget(GrantEntity consented) {
    entities
        .createQuery(
            "DELETE FROM LostEntity g WHERE g.patient = :patient AND g.app = :app AND g.scope = :scope")
        .setParameter("patient", consented.patient)
        .setParameter("app", consented.app)
        .setParameter("scope", consented.scope)
        .executeUpdate();
  }

  /**
   * Takes some of a user's out, and returns their revokes, to be stored.
   *
   * @param patients whose rows count too, since a user whom Keycloak has imported anew has a new id
   */
  List<GrantEntity> take(String userId, Collection<String> patients, Predicate<LostEntity> which) {
    return Stream.concat(
            where("g.userId = :key", userId),
            patients.stream().flatMap(patient -> where("g.patient = :key", patient)))
        .filter(which)
        .toList()
        .stream()
        .filter(row -> deleteWhere("g.id = :key", row.id) > 0)
        .map(row -> row.asRow(GrantEntity.ONCE_LOST + row.id.substring(1)))
        .toList();
  }

  /** Stores the revokes of the rows {@code g} that meet the condition. */
  void withdrawWhere(String condition, String key) {
    entities
        .createQuery(
            """
            INSERT INTO GrantEntity (id, %s, withdrawn)
            SELECT concat('%s', substring(g.id, 2)), %s, true FROM LostEntity g WHERE %s
            """
                .formatted(PARTS, GrantEntity.ONCE_LOST, OF_G, condition))
        .setParameter("key", key)
        .executeUpdate();
    var unused = deleteWhere(condition, key);
  }

  private Stream<LostEntity> where(String condition, String key) {
    return entities
        .createQuery("FROM LostEntity g WHERE " + condition, LostEntity.class)
        .setParameter("key", key)
        .getResultList()
        .stream();
  }

  private int deleteWhere(String condition, String key) {
    return entities
        .createQuery("DELETE FROM LostEntity g WHERE " + condition)
        .setParameter("key", key)
        .executeUpdate();
  }
}
