package io.fenceline.keycloak;

import org.keycloak.Config;
import org.keycloak.events.Event;
import org.keycloak.events.EventListenerProvider;
import org.keycloak.events.EventListenerProviderFactory;
import org.keycloak.events.admin.AdminEvent;
import org.keycloak.events.admin.OperationType;
import org.keycloak.events.admin.ResourceType;
import org.keycloak.models.ClientModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.KeycloakSessionFactory;

/**
 * Ends the grants under a client's or a scope's old name, in the transaction that renames it. An
 * app's old tokens do not name the new one, so no later request need ever reach the mapper.
 */
public final class Renames implements EventListenerProviderFactory {
  @Override
  public void postInit(KeycloakSessionFactory sessions) {
    sessions.register(event -> {
      if (event instanceof ClientModel.ClientIdChangeEvent renamed) {
        TicketMapper.grants(renamed.getKeycloakSession())
            .bulk
            .renamed(renamed.getUpdatedClient(), renamed.getPreviousClientId());
      } else if (event instanceof ClientModel.ClientUpdatedEvent made && Origin.isImport()) {
        new LostGrants(Database.entities(made.getKeycloakSession()))
            .passTo(made.getUpdatedClient());
      }
    });
  }

  /**
   * Only the administrator's event tells of a change to a scope. It names the scope only by the
   * request's address, which can be spelt in many ways.
   */
  @Override
  public EventListenerProvider create(KeycloakSession session) {
    return new EventListenerProvider() {
      @Override
      public void onEvent(AdminEvent event, boolean withRepresentation) {
        if (event.getResourceType() == ResourceType.CLIENT_SCOPE
            && event.getOperationType() == OperationType.UPDATE) {
          TicketMapper.grants(session).bulk.scopeUpdated(event.getRealmId());
        }
      }

      @Override
      public void onEvent(Event event) {}

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean isGlobal() {
    return true;
  }

  @Override
  public String getId() {
    return "fenceline-renames";
  }

  @Override
  public void init(Config.Scope config) {}

  @Override
  public void close() {}
}
