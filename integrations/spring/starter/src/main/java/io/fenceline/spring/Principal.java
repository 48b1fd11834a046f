package io.fenceline.spring;

import static io.fenceline.spring.Work.union;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * On whose behalf some work is done.
 *
 * @param input the tickets that came with the request or the jobs
 * @param readers those that only allow an app to read, and so say nothing of where data came from
 * @param readersAddNothing whether the code has said that no changed row gets what they sent
 */
record Principal(Kind kind, List<Ticket> input, List<Ticket> readers, boolean readersAddNothing) {
  Principal(Kind kind, List<Ticket> input, List<Ticket> readers) {
    this(kind, input, readers, false);
  }

  enum Kind {
    /** A thread that may hand its results to work which would never learn their tickets. */
    UNKNOWN_THREAD,
    UNKNOWN_READER,
    READER,
    JOB,
    BATCH
  }

  /** For work that has no principal but the readers which the guard carried to its thread. */
  static Principal carried(Kind kind, @Nullable Permit permit) {
    List<Ticket> readers = permit == null ? List.of() : permit.readers();
    return new Principal(kind, readers, readers);
  }

  List<Ticket> tickets() {
    return union(input, readers);
  }

  Principal withReader(List<Ticket> reader) {
    return kind == Kind.JOB || kind == Kind.BATCH
        ? new Principal(
            kind,
            input,
            union(readers, reader.stream().filter(t -> !input.contains(t)).toList()),
            readersAddNothing)
        : new Principal(
            Kind.READER, union(input, reader), union(readers, reader), readersAddNothing);
  }

  Principal withNothingFromReaders() {
    return new Principal(kind, input, readers, true);
  }

  /** The readers whose own data may get into a row that the work changes. */
  List<Ticket> writers() {
    return readersAddNothing ? List.of() : readers.stream().filter(input::contains).toList();
  }

  /** For work inside {@code guard.run}, which says under whose grant it acts. */
  Principal namedByEffect() {
    return kind == Kind.UNKNOWN_THREAD || kind == Kind.UNKNOWN_READER
        ? new Principal(Kind.JOB, input, readers, readersAddNothing)
        : this;
  }
}
