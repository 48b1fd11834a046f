package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tickets of data that other effects and tasks may have brought to a permit's code. Its outputs
 * need them. An effect that begins inside the permit needs only those that it {@linkplain #doubt
 * doubts}, since a loop of effects must outlive the revoke of an earlier patient.
 */
public final class Fetched {
  private final Set<Ticket> added = new LinkedHashSet<>();
  private @Nullable List<Ticket> listed;
  private volatile List<Ticket> doubted = List.of();
  private volatile @Nullable Permit whole;

  Fetched() {}

  /** Gives an effect's tickets to the effects around it, and to those that its task works for. */
  public static void passOutward(NestedPermit effect) {
    List<OpenEffect> around = new ArrayList<>(new Origin(effect).effects());
    around.remove(effect);
    for (OpenEffect each : around) {
      Set<Ticket> held = each.heldTickets();
      each.fetched().add(effect.namedTickets().stream().filter(it -> !held.contains(it)).toList());
    }
  }

  public synchronized void add(Collection<Ticket> tickets) {
    if (added.addAll(tickets)) {
      listed = null;
    }
  }

  /** From now on it has all that the other has at any moment. */
  public void follow(Permit other) {
    whole = other;
  }

  /**
   * Has an effect need the tickets of values that earlier effects have returned. Nothing says
   * whether its code uses those values.
   */
  public static void doubt(OpenEffect effect, Collection<Ticket> tickets) {
    if (!tickets.isEmpty()) {
      Set<Ticket> held = effect.heldTickets();
      effect.fetched().doubted = tickets.stream().filter(it -> !held.contains(it)).toList();
    }
  }

  List<Ticket> doubted() {
    return doubted;
  }

  List<Ticket> tickets() {
    Permit other = whole;
    List<Ticket> own = NestedPermit.union(listAdded(), doubted);
    return NestedPermit.union(own, other == null ? List.of() : other.tickets());
  }

  synchronized List<Ticket> listAdded() {
    if (listed == null) {
      listed = List.copyOf(added);
    }
    return listed;
  }
}
