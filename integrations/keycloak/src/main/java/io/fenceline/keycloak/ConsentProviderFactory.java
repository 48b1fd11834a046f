package io.fenceline.keycloak;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.keycloak.Config;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.KeycloakSessionFactory;
import org.keycloak.models.UserProvider;
import org.keycloak.models.jpa.JpaUserProviderFactory;
import org.keycloak.models.utils.PostMigrationEvent;

/** Takes the place of Keycloak's own user store. It keeps that one's id, by which SCIM finds it. */
public final class ConsentProviderFactory extends JpaUserProviderFactory {
  private @Nullable FencelineClient client;
  private final Background background = new Background();
  private int directorySeconds;

  @Override
  public void init(Config.Scope config) {
    String profile = config.get("fenceline-profile");
    if (profile == null) {
      throw new IllegalStateException(
          "set spi-user--jpa--fenceline-profile to a Fenceline client profile with the roles grant and revoke");
    }
    directorySeconds = config.getInt("fenceline-directory-seconds", 60);
    if (directorySeconds < 1) {
      throw new IllegalStateException(
          "spi-user--jpa--fenceline-directory-seconds must be at least 1");
    }
    try {
      client = FencelineClient.open(Path.of(profile));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open Fenceline's client profile " + profile, e);
    }
  }

  @Override
  public void postInit(KeycloakSessionFactory sessions) {
    Outbox outbox = new Outbox(sessions, requireNonNull(client));
    Holds holds = new Holds(new Database(sessions), client);
    sessions.register(event -> {
      if (event instanceof PostMigrationEvent) {
        if (holds.areKnownToBeOff()) {
          // The refusal must not keep a stored withdrawal from the log.
          outbox.drain();
          throw new IllegalStateException(
              "Fenceline's log takes no holds, which Keycloak needs; upgrade every log node, agent"
                  + " and guard, and run 'fenceline hold fleet-upgraded'");
        }
        background.repeat("fenceline-outbox", 1, outbox::drain);
        background.repeat("fenceline-unheld", 5, new UnheldGrants(holds)::pass);
        background.repeat("fenceline-unconfirmed", 1, new UnconfirmedGrants(holds)::sweep);
        background.repeat(
            "fenceline-missing-users", directorySeconds, new MissingUsers(holds)::pass);
      }
    });
  }

  @Override
  public UserProvider create(KeycloakSession session) {
    return new ConsentProvider(session, new Grants(session, requireNonNull(client)));
  }

  @Override
  public int order() {
    return super.order() + 1;
  }

  @Override
  public void close() {
    background.close();
    if (client != null) {
      client.close();
    }
  }
}
