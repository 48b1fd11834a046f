package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jboss.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.KeycloakSessionFactory;
import org.keycloak.models.KeycloakSessionTaskWithResult;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.UserProvider;
import org.keycloak.models.jpa.UserAdapter;
import org.keycloak.models.utils.KeycloakModelUtils;
import org.keycloak.models.utils.ReadOnlyUserModelDelegate;
import org.keycloak.models.utils.StorageUnavailableUserModelDelegate;
import org.keycloak.models.utils.UserModelDelegate;
import org.keycloak.storage.DatastoreProvider;

/**
 * An imported user, with the patient ids that their directory has now.
 *
 * <p>Keycloak's own copy may name a patient whom the user lost long ago, who is another person.
 * Keycloak falls back on that copy whenever the directory fails or no longer has the user.
 */
final class DirectoryUser extends UserModelDelegate {
  /** Keycloak sets no limit by default, and a withdrawal must not wait for ever. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A question holds a connection to the database, until it is answered or interrupted. */
  private static final ExecutorService ASKING =
      Executors.newFixedThreadPool(
          8,
          task -> {
            Thread thread = new Thread(task, "fenceline-directory");
            thread.setDaemon(true);
            return thread;
          });

  private static final Logger LOG = Logger.getLogger(DirectoryUser.class);

  /** By attribute. Null if the directory did not answer. */
  private final @Nullable Map<String, List<String>> patients;

  private DirectoryUser(UserModel imported, @Nullable Map<String, List<String>> patients) {
    super(imported);
    this.patients = patients;
  }

  /** Asking may delete the user: see {@link ConsentProvider}. */
  static UserModel ask(
      KeycloakSession session, EntityManager entities, RealmModel realm, UserModel imported) {
    KeycloakSessionFactory sessions = session.getKeycloakSessionFactory();
    String realmId = realm.getId();
    String userId = imported.getId();

    try {
      Map<String, List<String>> patients =
          inTime(sessions, own -> Optional.ofNullable(read(own, realmId, userId))).orElse(null);
      return patients == null
          ? unlessStale(entities, realm, imported)
          : new DirectoryUser(imported, patients);
    } catch (ExecutionException | TimeoutException failure) {
      LOG.warnf("the directory did not say whom user %s stands for: %s", userId, failure);
      return new DirectoryUser(imported, null);
    }
  }

  /** Puts a question to a directory, in a transaction of its own. */
  static <T> T inTime(KeycloakSessionFactory sessions, KeycloakSessionTaskWithResult<T> question)
      throws ExecutionException, TimeoutException {
    Future<T> asked =
        ASKING.submit(() -> KeycloakModelUtils.runJobInTransactionWithResult(sessions, question));
    try {
      return asked.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException stop) {
      Thread.currentThread().interrupt();
      throw new ExecutionException(stop);
    } finally {
      asked.cancel(true);
    }
  }

  /** Such a user stands for no patient, so only the rows of their consents name any. */
  static boolean isUnknown(UserModel user) {
    return user instanceof DirectoryUser asked && asked.patients == null;
  }

  /**
   * Keycloak's copy stands for no patient if the directory is away, or if the user has since been
   * given a grant for another.
   */
  static UserModel unlessStale(EntityManager entities, RealmModel realm, UserModel user) {
    if (user instanceof StorageUnavailableUserModelDelegate) {
      return new DirectoryUser(user, null);
    }
    // The cache hides that a user is the fallback, but for its being disabled.
    if (user.getFederationLink() == null || (user.isEnabled() && !(user instanceof UserAdapter))) {
      return user;
    }
    List<String> granted =
        entities
            .createQuery(
                """
                SELECT g.patient FROM GrantEntity g
                WHERE g.userId = :user AND g.withdrawn = false AND g.ticket IS NOT NULL
                """,
                String.class)
            .setParameter("user", user.getId())
            .getResultList();
    List<String> copied = patientsOf(realm, user).values().stream().flatMap(List::stream).toList();
    return copied.containsAll(granted) ? user : new DirectoryUser(user, Map.of());
  }

  @Override
  public Stream<String> getAttributeStream(String name) {
    return patients == null ? Stream.empty() : patients.getOrDefault(name, List.of()).stream();
  }

  /** Null if the directory no longer has the user, or is switched off. */
  private static @Nullable Map<String, List<String>> read(
      KeycloakSession session, String realmId, String userId) {
    RealmModel realm = session.realms().getRealm(realmId);
    session.getContext().setRealm(realm);
    UserModel user = uncachedUsers(session).getUserById(realm, userId);
    if (user instanceof StorageUnavailableUserModelDelegate) {
      throw new IllegalStateException("it cannot be reached");
    }
    return user == null || isFallback(user) ? null : patientsOf(realm, user);
  }

  private static boolean isFallback(UserModel user) {
    return user instanceof ReadOnlyUserModelDelegate && !user.isEnabled();
  }

  private static Map<String, List<String>> patientsOf(RealmModel realm, UserModel user) {
    Map<String, List<String>> patients = new HashMap<>();
    TicketMapper.attributesIn(realm)
        .forEach(name -> patients.put(name, user.getAttributeStream(name).toList()));
    return patients;
  }

  private static UserProvider uncachedUsers(KeycloakSession session) {
    DatastoreProvider stores = session.getProvider(DatastoreProvider.class);
    try {
      // It is a method of StoreManagers, whose module this one is not compiled against.
      return (UserProvider) stores.getClass().getMethod("userStorageManager").invoke(stores);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Keycloak is not supported", e);
    }
  }
}
