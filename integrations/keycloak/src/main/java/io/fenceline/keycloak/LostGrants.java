package io.fenceline.keycloak;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.persistence.EntityManager;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;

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

  /** An import makes the client again under its name, but with another id. */
  void keepForSuccessorOf(ClientModel overwritten) {
    move("clientId", overwritten.getId(), standIn(overwritten));
  }

  void keepForSuccessorOf(RealmModel realm, UserModel lost) {
    move("userId", lost.getId(), standIn(realm, lost.getUsername()));
  }

  void passTo(ClientModel imported) {
    move("clientId", standIn(imported), imported.getId());
  }

  /** The ids of the rows that are kept under the user's name, for some patients. */
  List<String> keptFor(RealmModel realm, UserModel user, Predicate<String> patients) {
    return entities
        .createQuery(
            "SELECT g.id, g.patient FROM LostEntity g WHERE g.userId = :key", Object[].class)
        .setParameter("key", standIn(realm, user.getUsername()))
        .getResultList()
        .stream()
        .filter(row -> patients.test((String) row[1]))
        .map(row -> (String) row[0])
        .toList();
  }

  /** The ids of a directory's imported users under whose names rows are kept. */
  List<String> namesakesIn(RealmModel realm, String directory) {
    Set<String> keys =
        Set.copyOf(
            entities
                .createQuery(
                    "SELECT DISTINCT g.userId FROM LostEntity g WHERE g.realmId = :realm",
                    String.class)
                .setParameter("realm", realm.getId())
                .getResultList());
    try (Stream<Object[]> users =
        entities
            .createQuery(
                "SELECT u.id, u.username FROM UserEntity u WHERE u.federationLink = :key",
                Object[].class)
            .setParameter("key", directory)
            .getResultStream()) {
      return users
          .filter(user -> keys.contains(standIn(realm, (String) user[1])))
          .map(user -> (String) user[0])
          .toList();
    }
  }

  void passTo(UserModel successor, List<String> rowIds) {
    for (String id : rowIds) {
      entities
          .createQuery("UPDATE LostEntity g SET g.userId = :next WHERE g.id = :id")
          .setParameter("id", id)
          .setParameter("next", successor.getId())
          .executeUpdate();
    }
  }

  private static String standIn(ClientModel client) {
    return standIn(client.getRealm(), client.getClientId());
  }

  /** In place of the id of a client or a user that is gone, and may come back under that name. */
  private static String standIn(RealmModel realm, String name) {
    return UUID.nameUUIDFromBytes((realm.getId() + " " + name).getBytes(UTF_8)).toString();
  }

  private void move(String part, String from, String to) {
    entities
        .createQuery("UPDATE LostEntity g SET g.%s = :next WHERE g.%<s = :key".formatted(part))
        .setParameter("key", from)
        .setParameter("next", to)
        .executeUpdate();
  }

  /** Takes some of a user's out, and returns their revokes, to be stored. */
  List<GrantEntity> take(String userId, Predicate<LostEntity> which) {
    return taken(userId, List.of(), which).map(row -> as(GrantEntity.ONCE_LOST, row)).toList();
  }

  /**
   * The same for a withdrawal or a user's deletion, which ends an app's grants whoever gave them.
   *
   * @param patients whose rows count too, since a user whom Keycloak has imported anew has a new id
   */
  List<GrantEntity> withdraw(
      RealmModel realm, UserModel user, Collection<String> patients, Predicate<LostEntity> which) {
    return taken(user.getId(), patients, which)
        .map(row ->
            mayBeAnothers(row) || !(patients.contains(row.patient) || standsFor(realm, user, row))
                ? as(GrantEntity.CONTESTED, row)
                : row.asRow(UUID.randomUUID().toString()))
        .toList();
  }

  private static boolean standsFor(RealmModel realm, UserModel user, LostEntity row) {
    return TicketMapper.attributesIn(realm)
        .flatMap(user::getAttributeStream)
        .anyMatch(row.patient::equals);
  }

  /** Whether another client or scope has taken a name that the row's own has given up. */
  private boolean mayBeAnothers(LostEntity row) {
    return hasPassedOn("ClientEntity n WHERE n.clientId", row.app, row.clientId)
        || hasPassedOn("ClientScopeEntity n WHERE n.name", row.scope, row.scopeId);
  }

  private boolean hasPassedOn(String column, @Nullable String name, @Nullable String ownId) {
    List<String> bearers =
        entities
            .createQuery("SELECT n.id FROM " + column + " = :name", String.class)
            .setParameter("name", name)
            .getResultList();
    return !bearers.isEmpty() && !bearers.contains(ownId);
  }

  private static GrantEntity as(String kind, LostEntity row) {
    return row.asRow(kind + row.id.substring(1));
  }

  private Stream<LostEntity> taken(
      String userId, Collection<String> patients, Predicate<LostEntity> which) {
    return Stream.concat(
            where("g.userId = :key", userId),
            patients.stream().flatMap(patient -> where("g.patient = :key", patient)))
        .filter(which)
        .toList()
        .stream()
        .filter(row -> deleteWhere("g.id = :key", row.id) > 0);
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
