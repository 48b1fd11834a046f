package io.fenceline.keycloak;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.keycloak.HoldEntity.Cause;
import io.fenceline.receipt.Target;
import jakarta.persistence.EntityManager;
import java.lang.reflect.InvocationTargetException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jboss.logging.Logger;
import org.keycloak.component.ComponentModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.JpaUserProvider;
import org.keycloak.models.jpa.entities.UserEntity;
import org.keycloak.models.utils.ComponentUtil;
import org.keycloak.provider.Provider;

/**
 * Holds the grants of imported users whom their directory no longer has.
 *
 * <p>A directory tells Keycloak of no deletion, so each pass asks it about every user who has a
 * consent. A wrong filter or access rule hides a user just as a deletion does. So nothing is
 * revoked here, and a user who is found again has the same tickets.
 */
record MissingUsers(Holds holds) {
  /** A pass rests for a second after so many, to spare the directory. */
  private static final int PAGE = 200;

  private static final Logger LOG = Logger.getLogger(MissingUsers.class);

  private record User(String id, String realmId, String directory) {}

  void pass() {
    Map<String, Exception> failures = new HashMap<>();
    for (List<User> page = usersAfter(" ");
        !page.isEmpty();
        page = usersAfter(page.get(page.size() - 1).id)) {
      Map<String, List<HoldEntity>> held = rowsOf(page);
      for (User user : page) {
        Background.attempt(
            "check user " + user.id,
            () -> check(user, held.getOrDefault(user.id, List.of()), failures));
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1) * page.size() / PAGE);
    }
    for (List<HoldEntity> page = rowsAfter(" ");
        !page.isEmpty();
        page = rowsAfter(page.get(page.size() - 1).id)) {
      liftEnded(page);
    }
  }

  /** A directory that lets one question time out is not asked again in this pass. */
  private void check(User user, List<HoldEntity> rows, Map<String, Exception> failures) {
    if (failures.get(user.directory) instanceof TimeoutException) {
      return;
    }
    try {
      Optional<List<Target>> inDoubt =
          DirectoryUser.inTime(
              holds.database().sessions(), session -> grantsInDoubt(session, user));
      inDoubt.ifPresent(grants -> follow(user, grants, rows));
    } catch (ExecutionException | TimeoutException failure) {
      if (failures.put(user.directory, failure) == null) {
        LOG.warnf("the directory did not say whether it has user %s: %s", user.id, failure);
      }
    }
  }

  private void follow(User user, List<Target> inDoubt, List<HoldEntity> rows) {
    if (inDoubt.isEmpty()) {
      rows.forEach(holds::lift);
    }
    for (Target grant : inDoubt) {
      GrantState state = await(holds.fenceline().lookUp(grant));
      if (state.ticket() != null) {
        holds.place(
            rows.stream()
                .filter(row -> row.target().equals(grant) && row.grantEpoch == state.epoch())
                .findAny()
                .orElseGet(() ->
                    stored(
                        new HoldEntity(
                            Cause.USER_MISSING, user.id, new Grant(grant, state.epoch())))));
      }
    }
  }

  private HoldEntity stored(HoldEntity row) {
    holds.database().run(entities -> entities.persist(row));
    return row;
  }

  /**
   * None if the user is there. Empty if there is nothing to act on, as when nobody can be asked.
   */
  private static Optional<List<Target>> grantsInDoubt(KeycloakSession session, User user) {
    session.getTransactionManager().setRollbackOnly();
    EntityManager entities = Database.entities(session);
    RealmModel realm = session.realms().getRealm(user.realmId);
    session.getContext().setRealm(realm);
    JpaUserProvider stored = new JpaUserProvider(session, entities);
    UserModel copy = realm == null ? null : stored.getUserById(realm, user.id);
    ComponentModel directory = copy == null ? null : realm.getComponent(user.directory);
    if (copy == null || directory == null || !directory.get("enabled", true)) {
      return Optional.empty();
    }
    if (has(session, directory, realm, copy)) {
      return Optional.of(List.of());
    }
    UserModel linked = DirectoryUser.unlessStale(entities, realm, copy);
    List<Target> grants =
        stored.getConsentsStream(realm, user.id).toList().stream()
            .flatMap(consent -> TicketMapper.grants(session).givenBy(linked, consent))
            .distinct()
            .toList();
    return Optional.of(grants).filter(any -> !any.isEmpty());
  }

  /**
   * It asks the directory's own provider, since Keycloak's lookup would delete a user who is
   * missing.
   */
  private static boolean has(
      KeycloakSession session, ComponentModel directory, RealmModel realm, UserModel copy) {
    Provider provider =
        (Provider) ComponentUtil.getComponentFactory(session, directory).create(session, directory);
    session.enlistForClose(provider);
    // Its mappers look for it there.
    session.setAttribute(directory.getId(), provider);
    try {
      // This module is not compiled against that interface's.
      Class<?> validation = Class.forName("org.keycloak.storage.user.ImportedUserValidation");
      return !validation.isInstance(provider)
          || validation
                  .getMethod("validate", RealmModel.class, UserModel.class)
                  .invoke(provider, realm, copy)
              != null;
    } catch (InvocationTargetException failure) {
      throw new IllegalStateException(failure.getCause());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Keycloak is not supported", e);
    }
  }

  private void liftEnded(List<HoldEntity> rows) {
    var states =
        await(holds.fenceline().lookUpBatch(rows.stream().map(HoldEntity::target).toList()))
            .iterator();
    for (HoldEntity row : rows) {
      if (states.next().epoch() != row.grantEpoch
          || isSettled(row.userId)
          || isUnlinked(row.userId)) {
        holds.lift(row);
      }
    }
  }

  /** Keycloak keeps such a user and their consents itself, so no directory can miss them. */
  private boolean isUnlinked(String userId) {
    return holds
        .database()
        .call(entities -> {
          UserEntity user = entities.find(UserEntity.class, userId);
          return user != null && user.getFederationLink() == null;
        });
  }

  /** Whether the user is deleted, and the outbox has revoked their grants or held them anew. */
  private boolean isSettled(String userId) {
    return holds
        .database()
        .call(entities ->
            entities.find(UserEntity.class, userId) == null
                && entities
                    .createQuery(
                        """
                        SELECT g.id FROM GrantEntity g WHERE g.userId = :user
                        UNION SELECT l.id FROM LostEntity l WHERE l.userId = :user AND l.held = false
                        """,
                        String.class)
                    .setParameter("user", userId)
                    .getResultList()
                    .isEmpty());
  }

  private List<User> usersAfter(String id) {
    return holds
        .database()
        .call(entities ->
            entities
                .createQuery(
                    """
                    SELECT u.id, u.realmId, u.federationLink FROM UserEntity u
                    WHERE u.federationLink IS NOT NULL AND u.id > :id
                    AND EXISTS (FROM UserConsentEntity c WHERE c.user.id = u.id) ORDER BY u.id
                    """,
                    Object[].class)
                .setParameter("id", id)
                .setMaxResults(PAGE)
                .getResultList())
        .stream()
        .map(row -> new User((String) row[0], (String) row[1], (String) row[2]))
        .toList();
  }

  private Map<String, List<HoldEntity>> rowsOf(List<User> users) {
    return rows("h.userId IN :key", users.stream().map(User::id).toList(), Integer.MAX_VALUE)
        .stream()
        .collect(groupingBy(row -> row.userId));
  }

  private List<HoldEntity> rowsAfter(String id) {
    return rows("h.id > :key ORDER BY h.id", id, PAGE);
  }

  private List<HoldEntity> rows(String condition, Object key, int most) {
    return holds
        .database()
        .call(entities ->
            entities
                .createQuery(
                    "FROM HoldEntity h WHERE h.cause = :cause AND " + condition, HoldEntity.class)
                .setParameter("cause", Cause.USER_MISSING)
                .setParameter("key", key)
                .setMaxResults(most)
                .getResultList());
  }
}
