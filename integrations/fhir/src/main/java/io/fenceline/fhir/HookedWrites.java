package io.fenceline.fhir;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one request to a server that has no transactions. A provider may still fail after
 * its last hook, and HAPI's own stores only then. So a write counts as stored when its request
 * succeeds. If the interceptor will not see that, the last hook has to do.
 */
final class HookedWrites {
  private static final class Begun {
    final String id;
    final PlainWrites.Open open;

    /** Null until the provider has called its last hook. */
    @Nullable Write committing;

    Begun(String id, PlainWrites.Open open) {
      this.id = id;
      this.open = open;
    }
  }

  /** The writes that a provider has given up must not pile up. The sweeps settle them anyway. */
  private static final int MOST_UNFOLLOWED = 100;

  private final PlainWrites plain;
  private final WriteReader reader;
  private final boolean isFollowed;
  private final List<Begun> writes = new ArrayList<>();

  /** If it is followed, {@link #succeeded} or {@link #failed} will be called. */
  HookedWrites(PlainWrites plain, WriteReader reader, boolean isFollowed) {
    this.plain = plain;
    this.reader = reader;
    this.isFollowed = isFollowed;
  }

  synchronized void storing(Write write) {
    if (!isFollowed && writes.size() == MOST_UNFOLLOWED) {
      writes.remove(0);
    }
    List<Write> one = List.of(write);
    writes.add(new Begun(write.id(), plain.begin(one, reader.read(one, false), isFollowed)));
  }

  synchronized void committing(Write write) {
    List<Write> one = List.of(write);
    Begun begun = begun(write.id());
    WriteSet read = reader.read(one, false);
    if (begun == null) {
      plain.committed(one, read, read.late(grant -> null));
      return;
    }
    begun.committing = write;
    begun.open.committing(one, read);
    if (!isFollowed) {
      writes.remove(begun);
      Sweeps.attempt("order a write", read::followTheLog);
      begun.open.stored(read);
    }
  }

  private @Nullable Begun begun(String id) {
    return writes.stream()
        .filter(one -> one.committing == null && one.id.equals(id))
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  /** Applies them all, and throws the first failure. */
  synchronized void succeeded() {
    RuntimeException first = null;
    while (!writes.isEmpty()) {
      Begun one = writes.remove(0);
      try {
        if (one.committing == null) {
          one.open.failed(Providers.Found.UNKNOWN);
          one.open.settle();
        } else {
          one.open.answered(reader.read(List.of(one.committing), false));
        }
      } catch (RuntimeException failure) {
        first = first == null ? failure : first;
      }
    }
    if (first != null) {
      throw first;
    }
  }

  synchronized void failed() {
    writes.forEach(one -> one.open.failed(Providers.Found.UNKNOWN));
    writes.forEach(one -> one.open.settle());
    writes.clear();
  }
}
