package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReadableTest {
  private static final String HOSTILE =
      "</td><script>alert(1)</script>&\u001b[2J\nAccepted\u202e\u009b";

  private static String prose(Receipt receipt) {
    return ReceiptText.render(receipt).replaceAll("\\s+", " ");
  }

  private static Receipt edited(Consumer<ObjectNode> edit) {
    return ReceiptJson.read(Example.edited(edit).getBytes(UTF_8));
  }

  @Test
  void bothFormsSayWhatStoppedAndThatStoppedIsNotDeleted() {
    for (String page : List.of(prose(Example.receipt()), ReceiptHtml.render(Example.receipt()))) {
      assertThat(page)
          .contains(
              "The access of app \"step-counter\" to the \"labs\" records of patient",
              "Of 6, 3 acknowledged and 3 were fenced off",
              "after 2027-01-15 08:00:04.000000 UTC",
              "Stopped is not deleted",
              "worker-258",
              "fenced: barred",
              "Barred: it did not answer")
          .doesNotContain("Exited:");
    }
  }

  @Test
  void widerAndUnknownTargetsAreSpelledOut() {
    assertThat(prose(edited(r -> r.putObject("target").put("patient", "ann"))))
        .contains("Every app's access to the records of patient \"ann\" was withdrawn.");
    assertThat(prose(edited(r -> r.put("known", false).putObject("target").put("app", "fit"))))
        .contains("app \"fit\" to every patient's records", "had ever been granted");
  }

  @Test
  void aPendingReceiptClaimsNoCompletion() {
    assertThat(
            prose(
                Receipt.of(
                    Example.receipt().revoke(),
                    null,
                    Outcomes.Summary.allPending(
                        Roster.EMPTY.with(
                            Example.receipt().components().stream().map(Component::member).toList(),
                            List.of())))))
        .contains("pending", "6 of 6", "Completed not yet")
        .doesNotContain("has stopped");
  }

  @Test
  void aRequestIsNeverShownAfterItsAcceptance() {
    String accepted = "2027-01-15T08:00:00.000000Z";
    Receipt receipt =
        edited(r -> {
          r.putObject("accepted").put("earliest", accepted).put("latest", accepted);
          r.putObject("requested")
              .put("earliest", "2027-01-15T07:59:59.998000Z")
              .put("latest", "2027-01-15T08:00:00.001000Z");
        });
    assertThat(prose(receipt))
        .contains("Requested 2027-01-15 08:00:00.000000 UTC, or up to 2.000 ms earlier");
  }

  @Test
  void observingIsExplained() {
    Receipt receipt =
        edited(
            r -> ((ObjectNode) r.at("/components/0")).put("enforcement", "kernel-timer-observing"));
    assertThat(prose(receipt)).contains("Observing: its guard reported writes");
  }

  @Test
  void usersTextStaysText() {
    Receipt hostile =
        edited(r -> {
          List.of("requester", "cluster").forEach(key -> r.put(key, HOSTILE));
          List.of("patient", "app", "scope")
              .forEach(key -> r.withObject("/target").put(key, HOSTILE));
          List.of("name", "kind", "owner", "host", "enforcement")
              .forEach(key -> ((ObjectNode) r.at("/components/0")).put(key, HOSTILE));
          ((ObjectNode) r.at("/expired_hosts/0")).put("host", HOSTILE);
        });
    assertThat(ReceiptText.render(hostile))
        .contains("<U+001B>[2J<U+000A>Accepted<U+202E><U+009B>")
        .doesNotContain("\u001b", "\u202e", "\u009b", "\nAccepted");
    assertThat(ReceiptHtml.render(hostile))
        .contains("&lt;/td&gt;&lt;script&gt;alert(1)&lt;/script&gt;&amp;")
        .doesNotContain("<script", "\u001b", "\u202e");
  }
}
