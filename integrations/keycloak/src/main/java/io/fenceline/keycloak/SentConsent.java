package io.fenceline.keycloak;

import jakarta.ws.rs.core.Response;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.jboss.resteasy.reactive.server.core.CurrentRequestManager;
import org.keycloak.models.AbstractKeycloakTransaction;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.UserConsentModel;
import org.keycloak.representations.account.ConsentRepresentation;

/** The body of a call to the account API, of which Keycloak passes on only the scopes. */
final class SentConsent {
  private SentConsent() {}

  /** Whether it says which state of the consent the caller had read. */
  static boolean isDated() {
    return date().isPresent();
  }

  /**
   * Whether the caller had read the consent as it is stored. If not, a scope that is new in the
   * body may just be one that has been taken out meanwhile.
   */
  static boolean follows(UserConsentModel stored) {
    Long changed = stored.getLastUpdatedDate();
    return date().filter(read -> changed != null && read >= changed).isPresent();
  }

  /** Has the call answered so once the rest of it is stored, since that may hold a withdrawal. */
  static void askForDate(KeycloakSession session) {
    session
        .getTransactionManager()
        .enlistAfterCompletion(
            new AbstractKeycloakTransaction() {
              @Override
              protected void commitImpl() {
                throw Withdrawals.answer(
                    Response.Status.PRECONDITION_REQUIRED,
                    "invalid_request",
                    "The consent is stored without the scopes that have been revoked. If the user agrees to"
                        + " them anew, read the consent, and send them with its lastUpdatedDate");
              }

              @Override
              protected void rollbackImpl() {}
            });
  }

  private static Optional<Long> date() {
    return Arrays.stream(CurrentRequestManager.get().getParameters())
        .filter(ConsentRepresentation.class::isInstance)
        .flatMap(sent -> Stream.ofNullable(((ConsentRepresentation) sent).getLastUpdatedDate()))
        .findAny();
  }
}
