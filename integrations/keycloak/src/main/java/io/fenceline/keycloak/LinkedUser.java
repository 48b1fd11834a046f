package io.fenceline.keycloak;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.keycloak.models.AbstractKeycloakTransaction;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.jpa.UserAdapter;
import org.keycloak.models.jpa.entities.UserEntity;

/**
 * A stored user whose grants end when they stop standing for their patient, whoever changes the
 * attribute. The values are compared at the commit, since an update may remove one and put it back.
 */
final class LinkedUser extends UserAdapter {
  private final KeycloakSession session;
  private final Grants grants;
  private final Set<String> watched = new HashSet<>();

  LinkedUser(KeycloakSession session, RealmModel realm, Grants grants, UserEntity user) {
    super(session, realm, grants.entities, user);
    this.session = session;
    this.grants = grants;
  }

  @Override
  public void setSingleAttribute(String name, String value) {
    watch(name);
    super.setSingleAttribute(name, value);
  }

  @Override
  public void setAttribute(String name, List<String> values) {
    watch(name);
    super.setAttribute(name, values);
  }

  @Override
  public void removeAttribute(String name) {
    watch(name);
    super.removeAttribute(name);
  }

  private void watch(String name) {
    if (!watched.add(name)
        || realm.getClientScopesStream().noneMatch(scope -> TicketMapper.reads(scope, name))) {
      return;
    }
    List<String> before = getAttributeStream(name).toList();
    session
        .getTransactionManager()
        .enlistPrepare(
            new AbstractKeycloakTransaction() {
              @Override
              protected void commitImpl() {
                if (!getAttributeStream(name).toList().containsAll(before)) {
                  grants.relinked(realm, LinkedUser.this, name, before);
                }
              }

              @Override
              protected void rollbackImpl() {}
            });
  }
}
