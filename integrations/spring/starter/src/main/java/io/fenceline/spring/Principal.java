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
 */
record Principal(Kind kind, List<Ticket> input, List<Ticket> readers) {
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
            kind, input, union(readers, reader.stream().filter(t -> !input.contains(t)).toList()))
        : new Principal(Kind.READER, union(input, reader), union(readers, reader));
  }

  /** For work inside {@code guard.run}, which says under whose grant it acts. */
  Principal namedByEffect() {
    return kind == Kind.UNKNOWN_THREAD || kind == Kind.UNKNOWN_READER
        ? new Principal(Kind.JOB, input, readers)
        : this;
  }
}
