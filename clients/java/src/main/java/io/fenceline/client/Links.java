package io.fenceline.client;

import static java.util.stream.Collectors.joining;

import io.fenceline.base.WithdrawnNodes;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A lane's links, and which of them is best. */
final class Links {
  /** How long a new client that has one answer waits for a second opinion of that node. */
  private static final long SECOND_OPINION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final List<Link> all;
  private final WithdrawnNodes withdrawn = new WithdrawnNodes();
  private @Nullable Long firstAnswerNanos;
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
    for (int place = 0; place < all.size(); place++) {
      Readiness said = all.get(place).readiness();
      if (said == null) {
        withdrawn.disconnected(place);
      } else {
        withdrawn.heard(place, all.get(place).certificateId(), Set.copyOf(said.withdrawnNodes()));
      }
    }
    answering =
        awaitsSecondOpinion(nowNanos)
            ? List.of()
            : all.stream().filter(link -> link.answers() && !isShunned(link)).toList();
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
    return all.stream()
        .map(link ->
            link.describe() + (isShunned(link) ? ", but its certificate has been withdrawn" : ""))
        .collect(joining("; "));
  }

  private boolean isShunned(Link link) {
    return withdrawn.isShunned(link.certificateId());
  }

  private boolean awaitsSecondOpinion(long nowNanos) {
    if (all.stream().filter(Link::answers).count() != 1 || all.stream().allMatch(Link::wasTried)) {
      return false;
    }
    if (firstAnswerNanos == null) {
      firstAnswerNanos = nowNanos;
    }
    return nowNanos - firstAnswerNanos < SECOND_OPINION_NANOS;
  }

  private @Nullable Link answering(Predicate<Link> wanted) {
    return answering.stream().filter(wanted).findFirst().orElse(null);
  }
}
