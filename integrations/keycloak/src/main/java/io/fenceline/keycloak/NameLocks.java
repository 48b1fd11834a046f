package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import jakarta.persistence.LockModeType;
import jakarta.persistence.TypedQuery;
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
  /** Hibernate's value for it, in place of a time to wait. */
  private static final int SKIP_LOCKED = -2;

  /** The attributes that are columns of a user's own row. */
  private static final List<String> FIELDS_OF_USERS =
      List.of(UserModel.USERNAME, UserModel.EMAIL, UserModel.FIRST_NAME, UserModel.LAST_NAME);

  /** Whether the row's names are still true. They then stay so until this transaction ends. */
  boolean keep(GrantEntity row, UserModel user, ClientScopeModel scope) {
    return (!StorageId.isLocalStorage(row.clientId)
            || share(ClientEntity.class, "clientId", row.clientId).contains(row.app))
        && (scope.getId().equals(row.clientId)
            || share(ClientScopeEntity.class, "name", scope.getId()).contains(row.scope))
        && (user.getFederationLink() == null
            ? keepsItsPatient(row, scope)
            : !select(UserEntity.class, "id", row.userId, LockModeType.PESSIMISTIC_READ)
                .getResultList()
                .isEmpty());
  }

  /**
   * Waits for the grants that are being made under that entity's name, and keeps others waiting.
   */
  void awaitGrantsOf(Class<?> type, String id) {
    select(type, "id", id, LockModeType.PESSIMISTIC_WRITE).getResultList();
  }

  private boolean keepsItsPatient(GrantEntity row, ClientScopeModel scope) {
    awaitGrantsOf(UserEntity.class, row.userId);
    for (String field : FIELDS_OF_USERS) {
      if (TicketMapper.reads(scope, field)) {
        return select(UserEntity.class, field, row.userId, LockModeType.NONE)
            .getResultList()
            .contains(row.patient);
      }
    }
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

  /**
   * It does not wait for a deletion, which may in turn wait for the consent that is locked here.
   */
  private List<String> share(Class<?> type, String field, String id) {
    return select(type, field, id, LockModeType.PESSIMISTIC_READ)
        .setHint("jakarta.persistence.lock.timeout", SKIP_LOCKED)
        .getResultList();
  }

  private TypedQuery<String> select(Class<?> type, String field, String id, LockModeType mode) {
    return entities
        .createQuery(
            "SELECT e.%s FROM %s e WHERE e.id = :id".formatted(field, type.getSimpleName()),
            String.class)
        .setParameter("id", id)
        .setLockMode(mode);
  }
}
