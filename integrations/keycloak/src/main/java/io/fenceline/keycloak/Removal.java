package io.fenceline.keycloak;

import java.util.Set;
import org.keycloak.models.AbstractKeycloakTransaction;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserConsentModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.utils.KeycloakModelUtils;

/**
 * Takes a scope whose grant has ended out of its consent, so that the next login asks for it.
 *
 * <p>It passes for an update, so that every node's cache forgets the consent. It lists no other
 * scope: written back, a list would undo whatever another request had changed meanwhile.
 */
final class Removal extends UserConsentModel {
  final ClientScopeModel scope;

  /** The scope's rows when it was found to have ended. Any other is a newer consent's. */
  final Set<String> rows;

  private Removal(ClientModel client, ClientScopeModel scope, Set<String> rows) {
    super(client);
    this.scope = scope;
    this.rows = rows;
  }

  /**
   * It needs a transaction of its own, since the refused request's is rolled back. It waits for
   * that one to end, which may hold the consent's lock.
   */
  static void schedule(
      KeycloakSession request,
      UserModel user,
      ClientModel client,
      ClientScopeModel scope,
      Set<String> rows) {
    String userId = user.getId();
    String clientId = client.getId();
    String scopeId = scope.getId();
    request
        .getTransactionManager()
        .enlistAfterCompletion(
            new AbstractKeycloakTransaction() {
              @Override
              protected void commitImpl() {
                rollbackImpl();
              }

              @Override
              protected void rollbackImpl() {
                KeycloakModelUtils.runJobInTransaction(
                    request.getKeycloakSessionFactory(),
                    request.getContext(),
                    session -> run(session, userId, clientId, scopeId, rows));
              }
            });
  }

  private static void run(
      KeycloakSession session, String userId, String clientId, String scopeId, Set<String> rows) {
    RealmModel realm = session.getContext().getRealm();
    ClientModel client = realm.getClientById(clientId);
    ClientScopeModel scope =
        client == null ? null : KeycloakModelUtils.findClientScopeById(realm, client, scopeId);
    if (client != null && scope != null) {
      session.users().updateConsent(realm, userId, new Removal(client, scope, rows));
    }
  }
}
