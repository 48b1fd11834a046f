package io.fenceline.spring;

import java.sql.SQLException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer shows a database, to prove that no later owner of its partitions has committed
 * there. The server's half is {@code fenceline_guard.require_owner}.
 *
 * <p>A database that turns a tenure down names its rival. Either that is the partition's next
 * owner, or the group's generations say nothing, as after it was deleted. Only the group can tell:
 * a rival that was met before it confirmed this consumer is over, and may be replaced.
 */
final class Tenures {
  private static final String REFUSED = "FL004";
  private static final Pattern REFUSAL =
      Pattern.compile("partition ([-0-9a-f]{36}) .* tenure is ([-0-9a-f]{36})");

  private final Function<Collection<TopicPartition>, Map<TopicPartition, UUID>> places;
  private final Map<TopicPartition, Tenure> current = new HashMap<>();

  /** Those that a rebalance has taken, and may give straight back. */
  private final Map<TopicPartition, Tenure> suspended = new HashMap<>();

  /** The generations of those that have no place yet. */
  private final Map<TopicPartition, Integer> unplaced = new HashMap<>();

  /** One consumer's unbroken time with a partition. Its jobs' threads share it. */
  private static final class Tenure {
    final UUID id = UUID.randomUUID();
    final UUID place;
    final int generation;

    /** The last that a database has named, until the group has been asked. */
    final AtomicReference<@Nullable UUID> rival = new AtomicReference<>();

    volatile String call;

    Tenure(UUID place, int generation) {
      this.place = place;
      this.generation = generation;
      call = replacing(id);
    }

    String replacing(UUID over) {
      return "fenceline_guard.require_owner('%s', %s, '%s', '%s')"
          .formatted(place, generation, id, over);
    }
  }

  /** The tenures in which one call of a listener was given its jobs. */
  static final class Claim {
    private final List<Tenure> tenures;
    private final Runnable doubt;

    private Claim(List<Tenure> tenures, Runnable doubt) {
      this.tenures = tenures;
      this.doubt = doubt;
    }

    String sql() {
      return tenures.stream()
          .map(each -> each.call)
          .collect(Collectors.joining(", ", "SELECT ", ""));
    }

    /** Returns whether the failure is that of {@link #sql}. */
    boolean takeRefusal(SQLException failure) {
      Matcher named = REFUSAL.matcher(String.valueOf(failure.getMessage()));
      if (!REFUSED.equals(failure.getSQLState()) || !named.find()) {
        return false;
      }
      for (Tenure tenure : tenures) {
        if (tenure.place.equals(UUID.fromString(named.group(1)))) {
          tenure.rival.set(UUID.fromString(named.group(2)));
        }
      }
      doubt.run();
      return true;
    }
  }

  /** Only the consumer's thread uses it. A partition that is given no place has no tenure. */
  Tenures(Function<Collection<TopicPartition>, Map<TopicPartition, UUID>> places) {
    this.places = places;
  }

  /** The flag says that no other member has had a partition of this one's since it last got any. */
  void assigned(Collection<TopicPartition> partitions, int generation, boolean isUnbroken) {
    suspended.keySet().retainAll(isUnbroken ? partitions : Set.of());
    current.putAll(suspended);
    var gained = partitions.stream().filter(each -> !suspended.containsKey(each)).toList();
    suspended.clear();
    gained.forEach(partition -> unplaced.put(partition, generation));
    place(gained);
  }

  private void place(Collection<TopicPartition> partitions) {
    places
        .apply(partitions.stream().filter(unplaced::containsKey).toList())
        .forEach((partition, place) ->
            current.put(
                partition, new Tenure(place, Objects.requireNonNull(unplaced.remove(partition)))));
  }

  void gaveUp(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      unplaced.remove(partition);
      Tenure tenure = current.remove(partition);
      if (tenure != null) {
        suspended.put(partition, tenure);
      }
    }
  }

  /** Null if the jobs have no tenure. The step is run when a database names a rival. */
  @Nullable Claim claimFor(Set<TopicPartition> partitions, Runnable doubt) {
    if (!unplaced.isEmpty()) {
      place(partitions);
    }
    // In one order, so that two batches cannot wait for each other's rows.
    List<Tenure> tenures =
        partitions.stream()
            .map(current::get)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(tenure -> tenure.place))
            .toList();
    return tenures.isEmpty() ? null : new Claim(tenures, doubt);
  }

  boolean haveRival() {
    return current.values().stream().anyMatch(tenure -> tenure.rival.get() != null);
  }

  /** Call it before asking the group, and run the step if that confirms the consumer. */
  Runnable outlastRivals() {
    Map<Tenure, @Nullable UUID> met = new HashMap<>();
    current.values().forEach(tenure -> met.put(tenure, tenure.rival.get()));
    return () ->
        met.forEach((tenure, rival) -> {
          if (rival != null && tenure.rival.compareAndSet(rival, null)) {
            tenure.call = tenure.replacing(rival);
          }
        });
  }
}
