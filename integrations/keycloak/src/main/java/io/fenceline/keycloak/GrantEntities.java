package io.fenceline.keycloak;

import java.util.List;
import org.keycloak.Config;
import org.keycloak.connections.jpa.entityprovider.JpaEntityProvider;
import org.keycloak.connections.jpa.entityprovider.JpaEntityProviderFactory;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.KeycloakSessionFactory;

/** Adds the provider's tables to Keycloak's own database, so that they commit with the consents. */
public final class GrantEntities implements JpaEntityProviderFactory, JpaEntityProvider {
  @Override
  public List<Class<?>> getEntities() {
    return List.of(GrantEntity.class, ImportEntity.class, HoldEntity.class, LostEntity.class);
  }

  @Override
  public String getChangelogLocation() {
    return "META-INF/fenceline-changelog.xml";
  }

  @Override
  public String getFactoryId() {
    return getId();
  }

  @Override
  public String getId() {
    return "fenceline";
  }

  @Override
  public JpaEntityProvider create(KeycloakSession session) {
    return this;
  }

  @Override
  public void init(Config.Scope config) {}

  @Override
  public void postInit(KeycloakSessionFactory sessions) {}

  @Override
  public void close() {}
}
