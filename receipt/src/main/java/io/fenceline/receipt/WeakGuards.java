package io.fenceline.receipt;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The components whose guards hold less than they do by default. Their guarded work stops like any
 * other's, but a receipt is no evidence that they did nothing else. The log signs each component's
 * {@code enforcement}, so this is read from the proof, and adds nothing to it.
 */
public record WeakGuards(List<Member> members) {
  /** What every claim of a receipt or a bundle is limited to. */
  static final String SCOPE =
      "This speaks only for guarded work. It cannot speak for work that passes no guard, such as a read of a table that is not protected.";

  private static final int NAMES_SHOWN = 5;

  private static final Map<String, String> MEANINGS =
      Map.of(
          "observing",
          "Observing: its guard reported writes outside guarded work, but let them through. Such a write may have carried this data at any time.",
          "no gate",
          "No gate: its guard held only the connections and files that were given to it, and could not see other writes.",
          "unencrypted topic",
          "Unencrypted topic: the component that is given as its owner has stored readable jobs there. A consumer without a guard can read the revoked ones until retention ends.",
          "trusted to stop itself",
          "Trusted to stop itself: nothing would have ended its work if it had overrun its deadline.");

  public static WeakGuards among(Stream<Member> members) {
    return new WeakGuards(members.filter(m -> weakness(m.enforcement()).isPresent()).toList());
  }

  private static Optional<String> weakness(String enforcement) {
    if (enforcement.equals("kernel-timer") || enforcement.equals("receiver-gated")) {
      return Optional.empty();
    } else if (enforcement.endsWith("-observing")) {
      return Optional.of("observing");
    } else if (enforcement.endsWith("-sinks-only") || enforcement.equals("receiver")) {
      return Optional.of("no gate");
    } else if (enforcement.endsWith("-sidecar")) {
      return Optional.of("only what passes its sidecar");
    } else if (enforcement.equals("self-reported")) {
      return Optional.of("trusted to stop itself");
    } else if (enforcement.equals("unencrypted-topic")) {
      return Optional.of("unencrypted topic");
    }
    return Optional.of("enforcement " + Wording.quote(enforcement));
  }

  public boolean isEmpty() {
    return members.isEmpty();
  }

  /** The first few, each with what it lacks. */
  public String names() {
    List<String> first =
        members.stream().limit(NAMES_SHOWN).map(m -> m.name() + " (" + why(m) + ")").toList();
    return Printable.of(String.join(", ", first))
        + (members.size() > NAMES_SHOWN ? " and others" : "");
  }

  /** A paragraph, or none. */
  Stream<String> warning() {
    if (isEmpty()) {
      return Stream.empty();
    }
    return Stream.of(
        "%s not fully guarded, and nothing shows that %s kept all data within guarded work: %s."
            .formatted(
                members.size() == 1
                    ? "1 component was"
                    : Wording.number(members.size()) + " components were",
                members.size() == 1 ? "it" : "they",
                names()));
  }

  /** Explains each kind of weakness among them. */
  List<String> meanings() {
    return members.stream()
        .map(m -> MEANINGS.get(why(m)))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  String titleSuffix() {
    return isEmpty() ? "" : "; some components were not fully guarded";
  }

  Wording.Table table() {
    return new Wording.Table(
        "Not fully guarded",
        List.of("name", "why", "kind", "owner", "host"),
        members.stream()
            .map(m -> List.of(m.name(), why(m), m.kind(), m.owner(), m.host()))
            .toList());
  }

  private static String why(Member member) {
    return weakness(member.enforcement()).orElseThrow();
  }
}
