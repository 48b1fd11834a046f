package io.fenceline.fhir;

import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.fhir.rest.server.servlet.ServletRequestDetails;
import ca.uhn.fhir.rest.server.servlet.ServletSubRequestDetails;
import java.util.List;
import java.util.Map;
import org.apache.catalina.connector.Response;
import org.junit.jupiter.api.Test;

class WriteTest {
  @Test
  void theWarningOfATransactionsEntryReachesTheResponseThatIsSent() {
    Response sent = new Response();
    sent.setCoyoteResponse(new org.apache.coyote.Response());
    ServletRequestDetails transaction =
        new ServletRequestDetails() {
          @Override
          public Map<String, List<String>> getHeaders() {
            return Map.of();
          }
        };
    transaction.setServletResponse(sent);
    new Write(null, new org.hl7.fhir.r4.model.Consent(), new ServletSubRequestDetails(transaction))
        .warn("a grant stays live");
    assertThat(sent.getHeaders("Warning")).containsExactly("199 fenceline \"a grant stays live\"");
  }
}
