package io.fenceline.client;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A lane's links, and which of them is best. */
final class Links {
  private final List<Link> all;
  private List<Link> healthy = List.of();
  private List<Link> answering = List.of();
  private @Nullable Link best;

  Links(List<Link> all) {
    this.all = all;
  }

  List<Link> all() {
    return all;
  }

  /** Judges every link afresh. Of two that claim the lead, the later claim is the live one. */
  void judge(long nowNanos) {
    answering = all.stream().filter(Link::answers).toList();
    healthy = answering.stream().filter(Link::saysHealthy).toList();
    best =
        healthy.stream()
            .filter(Link::leads)
            .max(Comparator.comparingLong(link -> link.leadsSinceNanos() - nowNanos))
            .or(() -> Optional.ofNullable(best).filter(healthy::contains))
            .or(() -> healthy.stream().findFirst())
            .orElse(null);
  }

  /** Whether the best node leads, and shows no sign of having stopped. */
  boolean isLed() {
    return best != null && best.leads() && best.answersPromptly();
  }

  @Nullable Link pick(Route route) {
    if (route instanceof Route.Only only) {
      return answering(link -> link.is(only.node()));
    }
    return best == null && route instanceof Route.Any ? answering(link -> true) : best;
  }

  /** Whether a call should leave this link: it is unwell or deposed, and there is a better one. */
  boolean strands(Link link) {
    return best != null && !link.equals(best) && (link.leads() || !healthy.contains(link));
  }

  String describe() {
    return all.stream().map(Link::describe).collect(joining("; "));
  }

  private @Nullable Link answering(Predicate<Link> wanted) {
    return answering.stream().filter(wanted).findFirst().orElse(null);
  }
}
