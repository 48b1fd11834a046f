package io.fenceline.spring;

import io.fenceline.base.Ticket;
import jakarta.persistence.Access;
import jakarta.persistence.AccessType;
import jakarta.persistence.Column;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.PrePersist;
import jakarta.persistence.PreUpdate;
import jakarta.persistence.Transient;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entity of a protected table, with its column {@code tickets text[]}. It dies with any one of
 * its tickets.
 *
 * <p>When it is written it gains the tickets of the job or the {@code guard.run} that wrote it, and
 * of the data that was read, but no reader's. A new one that can only hold what a request sent gets
 * that request's. Where the data had several sources, as in a batch, the write fails unless {@link
 * #carry} or {@link #deriveFrom} has said which apply.
 */
@MappedSuperclass
@Access(AccessType.FIELD)
public abstract class GuardedEntity {
  private static final String REMEDY = "call carry(tickets) or deriveFrom(entities) on it";

  @Transient private List<Ticket> carried = List.of();
  @Transient private Origin origin = Origin.UNSAID;

  private enum Origin {
    UNSAID,
    /** A detached copy with the stored tickets was merged in, which may or may not have said so. */
    MERGED,
    SAID
  }

  /** The tickets of the grants that its data came under. */
  public List<Ticket> tickets() {
    return carried;
  }

  /** Says that its data comes under these grants and no others, in place of any earlier ones. */
  public void carry(Collection<Ticket> tickets) {
    if (tickets.isEmpty()) {
      throw new IllegalArgumentException("guarded data needs at least one ticket");
    }
    carried = tickets.stream().distinct().toList();
    origin = Origin.SAID;
  }

  /** Says that its data comes from these entities alone. Include it if it keeps any of its own. */
  public void deriveFrom(Collection<? extends GuardedEntity> inputs) {
    carry(inputs.stream().flatMap(input -> input.tickets().stream()).toList());
  }

  @PrePersist
  void inheritTicketsIfNew() {
    if (carried.isEmpty()) {
      carried =
          Inheritance.require(
              new Inheritance().ofNewRow(), "a new " + getClass().getSimpleName(), REMEDY);
    }
    // An entity may change again before it is flushed.
    origin = Origin.MERGED;
    noteStored();
  }

  @PreUpdate
  void inheritTickets() {
    if (origin != Origin.SAID) {
      List<Ticket> inherited = new Inheritance().ofChangedRow(carried);
      if (inherited != null || origin == Origin.UNSAID) {
        carried = Inheritance.require(inherited, "a changed " + getClass().getSimpleName(), REMEDY);
      }
    }
    noteStored();
  }

  private void noteStored() {
    Work work = Work.orNull();
    if (work != null) {
      work.stored(carried);
    }
  }

  @Access(AccessType.PROPERTY)
  @Column(name = "tickets", nullable = false, columnDefinition = "text[]")
  String[] getTickets() {
    return carried.stream().map(Ticket::toString).toArray(String[]::new);
  }

  /** Hibernate calls this whenever it fills an instance, also where it fires no event. */
  void setTickets(String @Nullable [] stored) {
    if (stored == null || stored.length == 0) {
      return;
    }
    List<Ticket> tickets = Arrays.stream(stored).map(Ticket::parse).toList();
    if (!carried.isEmpty() && origin != Origin.SAID) {
      origin = tickets.equals(carried) ? Origin.MERGED : Origin.SAID;
    }
    carried = tickets;
    Work work = Work.orNull();
    if (work != null) {
      work.mayHaveSeen(tickets);
    }
  }
}
