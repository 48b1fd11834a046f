package io.fenceline.keycloak;

import static io.fenceline.keycloak.Database.entities;

import jakarta.persistence.EntityManager;
import java.util.function.Consumer;
import java.util.function.Function;
import org.keycloak.connections.jpa.JpaConnectionProvider;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.KeycloakSessionFactory;
import org.keycloak.models.utils.KeycloakModelUtils;

/** Transactions for the provider's work outside a request. */
record Database(KeycloakSessionFactory sessions) {
  static EntityManager entities(KeycloakSession session) {
    return session.getProvider(JpaConnectionProvider.class).getEntityManager();
  }

  <T> T call(Function<EntityManager, T> work) {
    return KeycloakModelUtils.runJobInTransactionWithResult(
        sessions, session -> work.apply(entities(session)));
  }

  void run(Consumer<EntityManager> work) {
    KeycloakModelUtils.runJobInTransaction(sessions, session -> work.accept(entities(session)));
  }
}
