package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import jakarta.persistence.LockModeType;
import java.util.List;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.entities.ClientEntity;
import org.keycloak.models.jpa.entities.ClientScopeEntity;
import org.keycloak.models.jpa.entities.UserEntity;
import org.keycloak.storage.StorageId;

/**
 * Orders a new grant against the deletion or change of its client, scope or patient. Those end only
 * the grants whose rows are committed, so either they wait for the row, or the grant sees them.
 */
record NameLocks(EntityManager entities) {
  /** Whether the row's names are still true. They then stay so until this transaction ends. */
  boolean keep(GrantEntity row, UserModel user, ClientScopeModel scope) {
    return (!StorageId.isLocalStorage(row.clientId)
            || lock(ClientEntity.class, "clientId", row.clientId, LockModeType.PESSIMISTIC_READ)
                .contains(row.app))
        && (scope.getId().equals(row.clientId)
            || lock(ClientScopeEntity.class, "name", scope.getId(), LockModeType.PESSIMISTIC_READ)
                .contains(row.scope))
        && (user.getFederationLink() != null || keepsItsPatient(row, scope));
  }

  /**
   * Waits for the grants that are being made under that entity's name, and keeps others waiting.
   */
  void awaitGrantsOf(Class<?> type, String id) {
    lock(type, "id", id, LockModeType.PESSIMISTIC_WRITE);
  }

  private boolean keepsItsPatient(GrantEntity row, ClientScopeModel scope) {
    awaitGrantsOf(UserEntity.class, row.userId);
    return entities
        .createQuery(
            "SELECT a.name FROM UserAttributeEntity a WHERE a.user.id = :id AND a.value = :patient",
            String.class)
        .setParameter("id", row.userId)
        .setParameter("patient", row.patient)
        .getResultList()
        .stream()
        .anyMatch(name -> TicketMapper.reads(scope, name));
  }

  private List<String> lock(Class<?> type, String field, String id, LockModeType mode) {
    return entities
        .createQuery(
            "SELECT e.%s FROM %s e WHERE e.id = :id".formatted(field, type.getSimpleName()),
            String.class)
        .setParameter("id", id)
        .setLockMode(mode)
        .getResultList();
  }
}
