package io.fenceline.keycloak;

import java.util.Arrays;
import org.jboss.resteasy.reactive.server.core.CurrentRequestManager;
import org.keycloak.models.UserConsentModel;
import org.keycloak.representations.account.ConsentRepresentation;

/** The body of a call to the account API, of which Keycloak passes on only the scopes. */
final class SentConsent {
  private SentConsent() {}

  /**
   * Whether the caller has written back a consent that was changed or withdrawn after it was read.
   * A scope that is new in it may then just be one that has been taken out meanwhile.
   */
  static boolean isOlderThan(UserConsentModel stored) {
    Long changed = stored.getLastUpdatedDate();
    return Arrays.stream(CurrentRequestManager.get().getParameters())
        .anyMatch(parameter ->
            parameter instanceof ConsentRepresentation sent
                && sent.getLastUpdatedDate() != null
                && (changed == null || sent.getLastUpdatedDate() < changed));
  }
}
