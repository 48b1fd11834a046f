package io.fenceline.keycloak;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.UserModel;

/**
 * The scopes that a read of one consent leaves out: those whose rows are outdated.
 *
 * <p>A read outdates each row whose grant has ended. That records that the scope is no longer
 * shown, so that a portal which writes back what it read withdraws no grant that others have made
 * since.
 */
record UnlistedScopes(KeycloakSession session, Grants grants, UserModel user, ClientModel client) {
  /** If the log is silent, it knows only of those that were left out before. */
  List<ClientScopeModel> among(Collection<ClientScopeModel> consented) {
    List<ClientScopeModel> scopes = consented.stream().filter(TicketMapper::isOn).toList();
    Map<ClientScopeModel, GrantEntity> listed = new LinkedHashMap<>();
    scopes.forEach(
        scope -> grants.rowOf(user, client, scope).ifPresent(row -> listed.put(scope, row)));
    var asked =
        listed.values().stream().map(row -> Lookups.of(grants.fenceline, row.target())).toList();
    if (Grants.answer(Grants.all(asked), Grants.TOKEN_TIMEOUT) != null) {
      var states = asked.iterator();
      listed.forEach((scope, row) -> {
        if (Grants.isRevoked(states.next().join())) {
          outdate(row, scope);
        }
      });
    }
    return scopes.stream().filter(this::isOutdated).toList();
  }

  /** It does nothing if another request has changed the scope meanwhile. */
  private void outdate(GrantEntity row, ClientScopeModel scope) {
    boolean unused = !grants.entities.contains(row);
    if (unused && !isPresent(row, scope)) {
      return;
    }
    boolean consented =
        grants
            .lockConsent(user.getId(), client)
            .filter(now -> now.isClientScopeGranted(scope))
            .isPresent();
    Set<String> stored = Grants.ids(grants.live(user, client, scope));
    if (consented && (unused ? stored.isEmpty() : stored.contains(row.id))) {
      row.ticket = null;
      grants.entities.persist(row);
      grants.entities.flush();
    }
  }

  /** The cached user may name a patient whom they have lost. */
  private boolean isPresent(GrantEntity row, ClientScopeModel scope) {
    UserModel stored = Uncached.user(session, grants.entities, client.getRealm(), user.getId());
    return stored != null
        && row.isOf(stored, client, scope)
        && !Uncached.isRenamed(grants.entities, client, scope);
  }

  private boolean isOutdated(ClientScopeModel scope) {
    List<GrantEntity> rows = grants.live(user, client, scope);
    return !rows.isEmpty() && rows.stream().allMatch(GrantEntity::isOutdated);
  }
}
