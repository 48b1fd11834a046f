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
 * A stored user whose grants stop when they stop standing for their patient, whoever changes the
 * attribute. The values are compared at the commit, since an update may remove one and put it back.
 *
 * <p>A user who has come back is known by their username and patient. So they take over their lost
 * grants when either is written.
 */
final class LinkedUser extends UserAdapter {
  private final KeycloakSession session;
  private final Grants grants;
  private final Set<String> watched = new HashSet<>();
  private boolean identified;

  LinkedUser(KeycloakSession session, RealmModel realm, Grants grants, UserEntity user) {
    super(session, realm, grants.entities, user);
    this.session = session;
    this.grants = grants;
  }

  @Override
  public void setUsername(String username) {
    identify();
    super.setUsername(username);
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
    identify();
    List<String> before = getAttributeStream(name).toList();
    boolean decided = Origin.isEditOfUser();
    beforeCommit(() -> {
      if (!getAttributeStream(name).toList().containsAll(before)) {
        grants.relinked(realm, this, name, before, decided);
      }
    });
  }

  /** Only before the first write, since half of an update may look like another user. */
  private void identify() {
    if (!identified) {
      identified = true;
      List<String> rows = grants.predecessorsRows(realm, this);
      if (!rows.isEmpty()) {
        beforeCommit(() -> grants.inherit(realm, this, rows));
      }
    }
  }

  /** The steps run in the order of these calls. */
  private void beforeCommit(Runnable step) {
    session
        .getTransactionManager()
        .enlistPrepare(
            new AbstractKeycloakTransaction() {
              @Override
              protected void commitImpl() {
                step.run();
              }

              @Override
              protected void rollbackImpl() {}
            });
  }
}
