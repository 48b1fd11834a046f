package io.fenceline.spring;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.fenceline.base.Ticket;
import jakarta.persistence.Access;
import jakarta.persistence.AccessType;
import jakarta.persistence.Column;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.PrePersist;
import jakarta.persistence.PreUpdate;
import jakarta.persistence.Transient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.hibernate.Hibernate;
import org.jspecify.annotations.Nullable;

/**
 * An entity of a protected table, with its column {@code tickets text[]}. It dies with any one of
 * its tickets.
 *
 * <p>When it is written it gains the tickets of the job or the {@code guard.run} that wrote it, and
 * of the data that was read, but no reader's. A new one that can only hold what a request sent gets
 * that request's. Where the data had several sources, as in a batch, the write fails unless {@link
 * #carry} or {@link #deriveFrom} has said which apply. So does a reader's change to another app's
 * row, unless its work has called {@link Work#readerAddsNothing}.
 */
@MappedSuperclass
@Access(AccessType.FIELD)
public abstract class GuardedEntity {
  private static final String REMEDY = "call carry(tickets) or deriveFrom(entities) on it";

  @Transient private transient List<Ticket> carried = List.of();

  /** What it carried before Hibernate last filled it. */
  @Transient private transient List<Ticket> overwritten = List.of();

  /** Whether the application has said what it carries. */
  @Transient private transient boolean said;

  /** The work that first wrote what was said. The word does not cover what other work adds. */
  @Transient private transient @Nullable Object saidFor;

  /** The managed entity that it was last merged into, which gains tickets in its place. */
  @Transient private transient @Nullable GuardedEntity managed;

  @Transient private transient boolean loaded;

  /** Whether its first tickets came from Hibernate, with or without an event. */
  @Transient private transient boolean hasStoredTickets;

  /** The tickets of the grants that its data came under. */
  public List<Ticket> tickets() {
    return managed == null ? carried : Work.union(carried, managed.carried);
  }

  /** Says that its data comes under these grants and no others, in place of any earlier ones. */
  public void carry(Collection<Ticket> tickets) {
    if (tickets.isEmpty()) {
      throw new IllegalArgumentException("guarded data needs at least one ticket");
    }
    carried = tickets.stream().distinct().toList();
    said = true;
    saidFor = null;
    managed = null;
  }

  /**
   * Says that its data comes from these entities alone. Include it if it keeps any of its own. An
   * input that has been changed counts with the tickets that it gains by that change.
   *
   * @throws IllegalArgumentException if an input is new, and has been neither saved nor given
   *     tickets
   */
  @SuppressWarnings("ReferenceEquality")
  public void deriveFrom(Collection<? extends GuardedEntity> inputs) {
    List<Ticket> all = new ArrayList<>();
    for (GuardedEntity given : inputs) {
      var input = (GuardedEntity) Hibernate.unproxy(given);
      if (input != this) {
        input.settle();
        if (input.tickets().isEmpty()) {
          throw new IllegalArgumentException(
              "a new %s has no tickets to derive from: save it first, or %s"
                  .formatted(input.getClass().getSimpleName(), REMEDY));
        }
      }
      all.addAll(input.tickets());
    }
    carry(all);
  }

  @PrePersist
  void inheritTicketsIfNew() {
    carried = tickets();
    managed = null;
    if (carried.isEmpty()) {
      carried =
          Inheritance.require(
              new Inheritance().ofNewRow(), "a new " + getClass().getSimpleName(), REMEDY);
    } else if (loaded) {
      inheritTickets();
    }
    noteStored();
  }

  @PreUpdate
  void inheritTickets() {
    if (!isSaid()) {
      var from = new Inheritance();
      String what = "a changed " + getClass().getSimpleName();
      List<Ticket> found =
          hasStoredTickets ? from.ofStoredRow(carried) : from.ofChangedRow(carried);
      List<Ticket> inherited = Inheritance.require(found, what, REMEDY);
      from.requireWritersAmong(inherited, what);
      carried = inherited;
    }
    noteStored();
  }

  /** For a stateless session. */
  void inheritTicketsWithNoContext(boolean isNew, boolean isUnfollowed) {
    if (isUnfollowed && !isSaid()) {
      throw new Inheritance.Unknown(
          "this thread belongs to no request, listener or task, so the sources of a %s are unknown: %s"
              .formatted(getClass().getSimpleName(), REMEDY));
    } else if (isNew) {
      inheritTicketsIfNew();
    } else {
      inheritTickets();
    }
  }

  /**
   * Hibernate has copied the other's columns into this entity. Its tickets replace the row's only
   * if they were said, since a copy that differs may merely be stale.
   */
  void mergedFrom(GuardedEntity original) {
    said = original.isSaid();
    if (said) {
      saidFor = Work.identityOfOutermost();
      original.saidFor = saidFor;
      return;
    }
    carried = Work.union(overwritten, carried);
    if (!loaded && !original.tickets().isEmpty()) {
      // It was inserted with the tickets of a row that is gone.
      inheritTickets();
    }
    original.managed = this;
  }

  void noteLoaded() {
    loaded = true;
  }

  /** Takes on the tickets that the next flush would give it. */
  private void settle() {
    GuardedEntity row = managed == null ? this : managed;
    if (Contexts.isChanged(row)) {
      row.inheritTickets();
    }
  }

  boolean isSaid() {
    return said && (saidFor == null || saidFor.equals(Work.identityOfOutermost()));
  }

  private void noteStored() {
    if (said && saidFor == null) {
      saidFor = Work.identityOfOutermost();
    }
    Work work = Work.orNull();
    if (work != null) {
      work.holdings().stored(carried);
    }
  }

  @Access(AccessType.PROPERTY)
  @Column(name = "tickets", nullable = false, columnDefinition = "text[]")
  String[] getTickets() {
    return tickets().stream().map(Ticket::toString).toArray(String[]::new);
  }

  /**
   * Hibernate calls this whenever it fills an instance, also where it fires no event. Jackson would
   * call it too, whatever its visibility, with what a request's body says.
   */
  @JsonIgnore
  void setTickets(String @Nullable [] stored) {
    overwritten = carried;
    if (stored == null || stored.length == 0) {
      return;
    }
    List<Ticket> tickets = Arrays.stream(stored).map(Ticket::parse).toList();
    said &= tickets.equals(carried);
    carried = tickets;
    hasStoredTickets |= overwritten.isEmpty();
    Work work = Work.orNull();
    if (work != null) {
      work.holdings().mayHaveSeen(tickets);
    }
  }
}
