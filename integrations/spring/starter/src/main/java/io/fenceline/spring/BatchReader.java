package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.spi.CountingReader;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * Stops a reader of Spring Batch's that would skip live rows. It finds its place by counting, and a
 * revoke takes rows out from before that place. So a digest of the tickets that it has read is
 * saved beside the count, and a restart must find the same tickets again.
 */
final class BatchReader implements CountingReader {
  private static final ThreadLocal<@Nullable BatchReader> CURRENT = new ThreadLocal<>();

  private static final String COUNT = "read.count";
  private static final String DIGEST = "fenceline.read";
  private static final String MOVED =
      "rows that this reader has counted are revoked or have changed, so it would skip others: run"
          + " the job as a new instance, or page by key with a JdbcPagingItemReader whose page size"
          + " is the chunk size";

  private enum Paging {
    NONE,
    BY_OFFSET,
    /** It counts only within a page. */
    BY_KEY
  }

  private final Guard guard;

  // The monitor guards the rest.

  private final Set<Ticket> known = new HashSet<>();
  private final List<Ticket> inOrder = new ArrayList<>();

  /** The digest of each number of those, as far as one has been asked for. */
  private final List<Long> sums = new ArrayList<>();

  private Paging paging = Paging.NONE;
  private long rowsFetched;

  /** So many tickets were not revoked at that position of the guard's. */
  private int checked;

  private long checkedAt;

  /** The digest that a restart has yet to find again. */
  private @Nullable String expected;

  /** It stays set, since a step may skip a failed read and go on. */
  private boolean hasMoved;

  BatchReader(Guard guard) {
    this.guard = guard;
  }

  /** Takes the tickets of each row that this thread fetches. */
  static void fetched(List<Ticket> row) {
    BatchReader reader = CURRENT.get();
    if (reader != null) {
      reader.add(row);
    }
  }

  private synchronized void add(List<Ticket> row) {
    rowsFetched++;
    row.stream().filter(known::add).forEach(inOrder::add);
  }

  @Override
  public synchronized Call opening(Object reader, Object context) {
    forget();
    hasMoved = false;
    paging = pagingOf(reader.getClass());
    expected = savesState(reader) ? (String) call(context, "get", key(reader, DIGEST)) : null;
    // Without its count the reader stays at the start, where its own jump would fetch nothing.
    Object count =
        expected == null || paging == Paging.BY_KEY
            ? null
            : call(context, "remove", key(reader, COUNT));
    return following(isOpen -> {
      if (count != null) {
        var unused = call(context, "put", key(reader, COUNT), count);
        if (isOpen) {
          readAgain(reader, (Integer) count - number(reader, "getCurrentItemCount"));
        }
      }
    });
  }

  private synchronized void readAgain(Object reader, int items) {
    Method read = method(reader, "read");
    for (int left = items; left > 0; left--) {
      if (ReflectionUtils.invokeMethod(read, reader) == null) {
        break;
      }
    }
    compare();
    requireUnmoved();
  }

  @Override
  public synchronized Call reading(Object reader) {
    requireUnmoved();
    if (paging == Paging.BY_KEY && !inOrder.isEmpty() && isBetweenPages(reader)) {
      forget();
    }
    // A reader of rows that are yet to be processed may always ask for the first page.
    boolean isAtStart =
        paging == Paging.BY_OFFSET
            && ReflectionUtils.findMethod(reader.getClass(), "getPage") != null
            && number(reader, "getPage") == 0;
    int earlier = isAtStart ? 0 : inOrder.size();
    long rowsBefore = rowsFetched;
    return following(hasItem -> afterRead(hasItem, earlier, rowsBefore));
  }

  private synchronized void afterRead(boolean hasItem, int earlier, long rowsBefore) {
    if (paging == Paging.BY_KEY) {
      compare();
    } else if (paging == Paging.BY_OFFSET
        && earlier > 0
        && (rowsFetched > rowsBefore || !hasItem)) {
      long position = guard.position();
      int from = position == checkedAt ? Math.min(checked, earlier) : 0;
      hasMoved |= !guard.findRevoked(inOrder.subList(from, earlier)).isEmpty();
      checkedAt = position;
      checked = earlier;
    }
    requireUnmoved();
  }

  @Override
  public synchronized void saving(Object reader, Object context) {
    // A step that failed may still save its state, which must not hide what has moved.
    if (expected == null && !hasMoved && !inOrder.isEmpty() && savesState(reader)) {
      boolean counts = paging != Paging.BY_KEY || !isBetweenPages(reader);
      var unused =
          call(context, "put", key(reader, DIGEST), counts ? digest(inOrder.size()) : null);
    }
  }

  private void compare() {
    if (expected != null) {
      int count = Integer.parseInt(expected.substring(0, expected.indexOf(':')));
      hasMoved |= count > inOrder.size() || !expected.equals(digest(count));
      expected = null;
    }
  }

  /** Of the first tickets, in any order. */
  private String digest(int count) {
    for (int i = sums.size(); i < count; i++) {
      byte[] ticket = inOrder.get(i).toString().getBytes(UTF_8);
      sums.add(
          (i == 0 ? 0 : sums.get(i - 1))
              + UUID.nameUUIDFromBytes(ticket).getLeastSignificantBits());
    }
    return count + ":" + sums.get(count - 1);
  }

  private void requireUnmoved() {
    if (hasMoved) {
      throw new IllegalStateException(MOVED);
    }
  }

  private void forget() {
    known.clear();
    inOrder.clear();
    sums.clear();
    checked = 0;
  }

  private Call following(Call atEnd) {
    BatchReader outer = CURRENT.get();
    CURRENT.set(this);
    return hasResult -> {
      CURRENT.set(outer);
      atEnd.ended(hasResult);
    };
  }

  private static Paging pagingOf(@Nullable Class<?> type) {
    return type == null
        ? Paging.NONE
        : switch (type.getSimpleName()) {
          case "JdbcPagingItemReader" -> Paging.BY_KEY;
          case "AbstractPagingItemReader",
              "AbstractPaginatedDataItemReader",
              "RepositoryItemReader" ->
              Paging.BY_OFFSET;
          default -> pagingOf(type.getSuperclass());
        };
  }

  private static boolean isBetweenPages(Object reader) {
    return number(reader, "getCurrentItemCount") % number(reader, "getPageSize") == 0;
  }

  private static boolean savesState(Object reader) {
    return Boolean.TRUE.equals(call(reader, "isSaveState"));
  }

  private static int number(Object reader, String getter) {
    return (Integer) requireNonNull(call(reader, getter));
  }

  private static Object key(Object reader, String name) {
    return requireNonNull(call(reader, "getExecutionContextKey", name));
  }

  /** The starter is compiled against no version of Batch. */
  private static @Nullable Object call(Object target, String name, @Nullable Object... arguments) {
    return ReflectionUtils.invokeMethod(method(target, name), target, arguments);
  }

  private static Method method(Object target, String name) {
    Class<?>[] parameters =
        switch (name) {
          case "put" -> new Class<?>[] {String.class, Object.class};
          case "get", "remove", "getExecutionContextKey" -> new Class<?>[] {String.class};
          default -> new Class<?>[0];
        };
    Method found =
        requireNonNull(ReflectionUtils.findMethod(target.getClass(), name, parameters), name);
    ReflectionUtils.makeAccessible(found);
    return found;
  }
}
