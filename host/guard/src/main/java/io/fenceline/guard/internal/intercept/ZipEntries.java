package io.fenceline.guard.internal.intercept;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.CopyOption;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Whose bytes each unsaved entry of one zip file system holds, so that a revoke takes out only the
 * entries that it must. An entry that starts with the bytes of another inherits its tickets.
 *
 * <p>The file system's own lock comes before this one's monitor. Nothing here refers to the file
 * system, which could then never be collected.
 */
final class ZipEntries {
  private static final String DISPLACED = ".displaced";
  private static final Map<List<Object>, Field> FIELDS = new ConcurrentHashMap<>();

  /** What has happened under one name. */
  private static final class Name {
    /** The tickets of its newest entry. One that continues it shares the set. */
    Set<Ticket> tickets = new HashSet<>();

    /** The entry that the file on the disk has, once that has been replaced or removed. */
    @Nullable Object stored;

    /** The tickets of the entry that the stored one became when it was moved. */
    Set<Ticket> movedTo = Set.of();
  }

  /** A copy or a move within the file system. */
  record Copy(ByteBuffer source, boolean moves) {}

  private final Map<ByteBuffer, Name> names = new HashMap<>();
  private final WeakIdentityMap<Set<Ticket>> byEntry = new WeakIdentityMap<>();
  private int leftOut;
  private boolean anyDisplaced;
  private @Nullable Refused whyLeftOut;

  /** Holds back every change to the file system's entries until the scope is closed. */
  static Permit.Scope lock(Object zip) {
    Lock lock = ((ReadWriteLock) requireNonNull(read(zip, "rwlock"))).writeLock();
    lock.lock();
    return lock::unlock;
  }

  /** Whether the file system has been written to its file and closed. */
  static boolean isSaved(Object zip) {
    return inodes(zip) == null;
  }

  /** The entries that are not as the file has them. The caller holds the {@link #lock}. */
  static List<Object> changed(Object zip) {
    return requireNonNull(inodes(zip)).values().stream().filter(entry -> !isStored(entry)).toList();
  }

  /** Bytes under those tickets, which may be none, are going into an entry that is still open. */
  synchronized void write(Object entry, List<Ticket> tickets) {
    ticketsOf(entry).addAll(tickets);
  }

  /** An entry has been opened empty, and so has nothing of the one that it may replace. */
  synchronized void startEmpty(Object entry) {
    var unused = byEntry.computeIfAbsent(entry, HashSet::new);
  }

  /** The entry is about to take its name. The caller holds the {@link #lock} until it has. */
  synchronized void update(Object zip, Object entry, List<Ticket> tickets, @Nullable Copy copy) {
    Name name = keepStored(zip, entry);
    if (copy != null) {
      Name source = name(copy.source());
      byEntry.put(entry, copy.moves() ? source.tickets : new HashSet<>(source.tickets));
      if (copy.moves() && source.movedTo.isEmpty()) {
        source.movedTo = source.tickets;
      }
    }
    name.tickets = ticketsOf(entry);
    name.tickets.addAll(tickets);
  }

  /** The entry is about to lose its name. The caller holds the {@link #lock} until it has. */
  synchronized void delete(Object zip, Object entry) {
    keepStored(zip, entry).tickets = new HashSet<>();
  }

  /** Those of all that closing would save. The caller holds the {@link #lock}. */
  synchronized List<Ticket> tickets(Object zip) {
    Set<Ticket> all = new HashSet<>();
    Map<Object, Object> inodes = inodes(zip);
    for (Object entry : inodes == null ? List.of() : inodes.values()) {
      all.addAll(savedUnder(entry));
    }
    return List.copyOf(all);
  }

  /**
   * Takes out the entries that have any of those tickets, and puts back what the file had before
   * them. The caller holds the {@link #lock}.
   */
  synchronized void leaveOut(Object zip, Set<Ticket> revoked, Refused why) throws IOException {
    Map<Object, Object> inodes = requireNonNull(inodes(zip));
    List<Object> stale =
        inodes.values().stream().filter(entry -> hasAny(savedUnder(entry), revoked)).toList();
    for (Object entry : stale) {
      inodes.remove(entry);
      putBack(inodes, name(nameOf(entry)));
    }
    leftOut += stale.size();
    for (Name name : List.copyOf(names.values())) {
      Object stored = hasAny(name.movedTo, revoked) ? name.stored : null;
      Object newer = stored == null ? null : inodes.put(stored, stored);
      if (newer != null && !isStored(newer)) {
        try {
          copyAside(zip, nameOf(newer).array());
        } finally {
          inodes.put(newer, newer);
        }
      }
    }
    whyLeftOut = why;
  }

  /**
   * A new entry has taken this stored one's name, and the name that a revoked job gave it may not
   * be saved. The copy has the new entry's tickets, as it is needless if that is left out too.
   */
  private void copyAside(Object zip, byte[] name) throws IOException {
    Set<ByteBuffer> taken =
        requireNonNull(inodes(zip)).values().stream().map(ZipEntries::nameOf).collect(toSet());
    byte[] free = name;
    while (taken.contains(ByteBuffer.wrap(free))) {
      free =
          ByteBuffer.allocate(free.length + DISPLACED.length())
              .put(free)
              .put(DISPLACED.getBytes(US_ASCII))
              .array();
    }
    Method copy =
        Interception.method(
            zip.getClass(),
            "copyFile",
            boolean.class,
            byte[].class,
            byte[].class,
            CopyOption[].class);
    Interception.call(copy, zip, false, name, free, new CopyOption[] {COPY_ATTRIBUTES});
    anyDisplaced = true;
  }

  /** What {@link #leaveOut} has done, for a message. */
  synchronized String changes() {
    return "without %d of its new entries".formatted(leftOut)
        + (anyDisplaced
            ? ". A stored entry that a revoked job had moved, and whose name is taken, has %s added"
                .formatted(DISPLACED)
            : "");
  }

  synchronized @Nullable Refused whyLeftOut() {
    return whyLeftOut;
  }

  private static void putBack(Map<Object, Object> inodes, Name name) {
    if (name.stored != null) {
      inodes.put(name.stored, name.stored);
    }
  }

  private static boolean hasAny(Collection<Ticket> tickets, Set<Ticket> revoked) {
    return !Collections.disjoint(revoked, tickets);
  }

  private Set<Ticket> savedUnder(Object entry) {
    Set<Ticket> tickets = byEntry.get(entry);
    return tickets == null ? Set.of() : tickets;
  }

  private Set<Ticket> ticketsOf(Object entry) {
    return byEntry.computeIfAbsent(entry, () -> name(nameOf(entry)).tickets);
  }

  private Name keepStored(Object zip, Object entry) {
    Name name = name(nameOf(entry));
    Map<Object, Object> inodes = inodes(zip);
    Object present = inodes == null ? null : inodes.get(entry);
    if (present != null && isStored(present)) {
      name.stored = present;
    }
    return name;
  }

  /** An entry that has been changed is of a subclass. */
  private static boolean isStored(Object entry) {
    return entry.getClass() == inodeClass(entry);
  }

  private Name name(ByteBuffer bytes) {
    return names.computeIfAbsent(bytes, unused -> new Name());
  }

  private static ByteBuffer nameOf(Object entry) {
    return ByteBuffer.wrap((byte[]) requireNonNull(read(inodeClass(entry), entry, "name")));
  }

  private static Class<?> inodeClass(Object entry) {
    Class<?> type = entry.getClass();
    while (type.getSuperclass() != Object.class) {
      type = requireNonNull(type.getSuperclass());
    }
    return type;
  }

  @SuppressWarnings("unchecked")
  private static @Nullable Map<Object, Object> inodes(Object zip) {
    return (Map<Object, Object>) read(zip, "inodes");
  }

  static @Nullable Object read(Object owner, String field) {
    return read(owner.getClass(), owner, field);
  }

  private static @Nullable Object read(Class<?> type, Object owner, String name) {
    Field field =
        FIELDS.computeIfAbsent(List.of(type, name), unused -> Interception.field(type, name));
    return Interception.read(field, owner);
  }
}
