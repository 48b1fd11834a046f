package io.fenceline.client;

import static java.util.Objects.requireNonNull;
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
final class NodeSelector {
  /** A new client waits this long for a second node, which may say that the first is withdrawn. */
  private static final long SECOND_NODE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(ClientTimings.SILENCE);

  private final List<NodeLink> all;
  private final WithdrawnNodes withdrawn = new WithdrawnNodes();
  private @Nullable Long firstAnswerNanos;
  private List<NodeLink> healthy = List.of();
  private List<NodeLink> answering = List.of();
  private @Nullable NodeLink best;

  NodeSelector(List<NodeLink> all) {
    this.all = all;
  }

  List<NodeLink> all() {
    return all;
  }

  /** Chooses again. Of two nodes that claim to lead, the one that began to later is believed. */
  void refresh(long nowNanos) {
    for (int place = 0; place < all.size(); place++) {
      Readiness said = all.get(place).readiness();
      if (said == null) {
        withdrawn.disconnected(place);
      } else {
        withdrawn.heard(place, all.get(place).certificateId(), Set.copyOf(said.withdrawnNodes()));
      }
    }
    answering =
        awaitsSecondNode(nowNanos)
            ? List.of()
            : all.stream().filter(link -> link.answers() && !isWithdrawn(link)).toList();
    healthy = answering.stream().filter(NodeLink::saysHealthy).toList();
    best =
        healthy.stream()
            .filter(NodeLink::isLeader)
            .max(Comparator.comparingLong(link -> link.leadsSinceNanos() - nowNanos))
            .or(() -> Optional.ofNullable(best).filter(healthy::contains))
            .or(() -> healthy.stream().findFirst())
            .orElse(null);
  }

  boolean hasHealthyNode() {
    return best != null;
  }

  /** Whether the best node leads, and shows no sign of having stopped. */
  boolean hasLeader() {
    return best != null && best.isLeader() && best.answersPromptly();
  }

  @Nullable NodeLink pick(Route route) {
    if (route instanceof Route.Only only) {
      return answering(link -> link.is(only.node()));
    }
    return best == null && route instanceof Route.Any ? answering(link -> true) : best;
  }

  /**
   * Whether a call should leave this link: it is unhealthy or deposed, and there is a better one.
   */
  boolean shouldLeave(NodeLink link) {
    return best != null && !link.equals(best) && (link.isLeader() || !healthy.contains(link));
  }

  /** Why no link will ever take this route, once each has shown that it is another node's. */
  Optional<String> whyNone(Route route) {
    if (route instanceof Route.Only only
        && all.stream().allMatch(link -> link.readiness() != null && !link.is(only.node()))) {
      String names =
          all.stream().map(link -> requireNonNull(link.readiness()).node()).collect(joining(", "));
      return Optional.of(
          "%s is not among this client's nodes, which are %s; add its address to 'nodes' in client.json"
              .formatted(only.node(), names));
    }
    return Optional.empty();
  }

  String describe() {
    return all.stream()
        .map(link ->
            link.describe() + (isWithdrawn(link) ? ", but its certificate has been withdrawn" : ""))
        .collect(joining("; "));
  }

  private boolean isWithdrawn(NodeLink link) {
    return withdrawn.isWithdrawn(link.certificateId());
  }

  private boolean awaitsSecondNode(long nowNanos) {
    if (all.stream().filter(NodeLink::answers).count() != 1
        || all.stream().allMatch(NodeLink::wasTried)) {
      return false;
    }
    if (firstAnswerNanos == null) {
      firstAnswerNanos = nowNanos;
    }
    return nowNanos - firstAnswerNanos < SECOND_NODE_NANOS;
  }

  private @Nullable NodeLink answering(Predicate<NodeLink> wanted) {
    return answering.stream().filter(wanted).findFirst().orElse(null);
  }
}
