package io.fenceline.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.CountedPurge;
import io.fenceline.data.Erasure;
import io.fenceline.data.ReceiverClock;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.encryption.Encrypted;
import io.fenceline.encryption.EncryptedValues;
import io.fenceline.encryption.KeyCensus;
import io.fenceline.encryption.KeyRing;
import io.fenceline.encryption.Unopened;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Counts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values in Valkey or Redis, each encrypted under its tickets and bound to its key. The
 * server refuses a write that comes after its deadline. Threads may share one if they may share its
 * client.
 */
public final class GuardedValkey {
  /** How long after a reading of the server's clock a write may begin there. */
  private static final long WINDOW_MILLIS = 1_000;

  /** It has time for a script that began at the window's end. An abort would fail a whole batch. */
  private static final EffectOptions OPTIONS =
      EffectOptions.receiverEnforced(Duration.ofMillis(WINDOW_MILLIS + 400)).withAbort(() -> {});

  private static final int MAX_LATE_WRITES = 10;

  private final Guard guard;
  private final EncryptedValues values;
  private final Scripts server;
  private final String prefix;
  private final ReceiverClock clock;

  /** A key in the server, with its encrypted value or with the old and the new one. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Entry(byte[] key, List<byte[]> values) {
    byte[] value() {
      return values.get(0);
    }

    byte[] newValue() {
      return values.get(values.size() - 1);
    }
  }

  private interface Page<X extends Exception> {
    long take(List<Entry> entries) throws X;
  }

  /**
   * Uses the keys that start with the prefix. Keys are not encrypted, so keep patients' data out of
   * them.
   */
  public GuardedValkey(Guard guard, KeyRing ring, Scripts server, String prefix) {
    if (!prefix.matches("[\\w:./-]+")) {
      throw new IllegalArgumentException(
          "a prefix has letters, digits and any of _:./- unlike '" + prefix + "'");
    }
    this.guard = guard;
    this.server = server;
    this.prefix = prefix;
    values = new EncryptedValues(guard, ring);
    clock = new ReceiverClock(guard);
  }

  /** Stores a value for good. Inside an effect, the write needs that effect's tickets too. */
  public void put(String key, Ticketed<byte[]> value) throws Refused {
    put(key, value, Duration.ZERO);
  }

  /** Stores a value for so long, or for good if that is zero. */
  public void put(String key, Ticketed<byte[]> value, Duration lifetime) throws Refused {
    var unused = write(Script.PUT, millis(lifetime), List.of(encrypted(key, value)));
  }

  /**
   * Stores many values, several hundred in each call to the server.
   *
   * @return the keys whose values were left out as revoked
   * @throws Refused if the lease expired or a value is on hold. Some may have been stored.
   */
  public Set<String> putAll(Map<String, Ticketed<byte[]>> all, Duration lifetime) throws Refused {
    List<byte[]> millis = millis(lifetime);
    Set<String> revoked = new HashSet<>();
    List<String> keys = new ArrayList<>();
    List<Ticketed<Entry>> entries = new ArrayList<>();
    for (var each : all.entrySet()) {
      try {
        entries.add(encrypted(each.getKey(), each.getValue()));
        keys.add(each.getKey());
      } catch (Refused refused) {
        if (refused.reason() != Refused.Reason.REVOKED) {
          throw refused;
        }
        revoked.add(each.getKey());
      }
    }
    Batches.skippingRevoked(guard, entries, some -> write(Script.PUT, millis, some)).stream()
        .forEach(index -> revoked.add(keys.get(index)));
    return revoked;
  }

  /**
   * The key's value, or nothing if it has none or a revoked one. Handing it over is an effect.
   *
   * @throws Refused if the lease expired, or the value is on hold
   * @throws Unopened if the value is damaged or another cluster's, or the ring lacks its key
   */
  public Optional<Ticketed<byte[]>> get(String key) throws Refused, Unopened {
    return open(key, null);
  }

  /** As {@link #get(String)}, for an app, whose own ticket must be current too. */
  public Optional<Ticketed<byte[]>> get(Ticket reader, String key) throws Refused, Unopened {
    return open(key, reader);
  }

  /** Deletes the key, whatever it holds. */
  public void delete(String key) {
    var unused = Script.DELETE.run(server, List.of(bytes(prefix + key)), List.of());
  }

  /** Deletes each value that was stored before the call. */
  public void clear() {
    var unused =
        sweep(page -> page.isEmpty() ? 0 : number(run(Script.DELETE_UNCHANGED, List.of(), page)));
  }

  /** Deletes the revoked values, and returns how many. Give it to a {@code Purger}. */
  public long purge() {
    return sweep(page -> {
      var revoked =
          page.stream().filter(each -> values.isRevoked(each.value(), each.key())).toList();
      return revoked.isEmpty() ? 0 : number(run(Script.DELETE_UNCHANGED, List.of(), revoked));
    });
  }

  /**
   * For a statement of the erasure of these keys. A value that cannot be opened counts as kept. Any
   * restart or failover counts as a restore, since the server may then have loaded an older copy.
   */
  public Erasure erasure() {
    return new Erasure() {
      @Override
      public Left erase(long through) {
        return new Left(
            CountedPurge.<RuntimeException>run(
                guard, through, GuardedValkey.this::showTickets, GuardedValkey.this::purge),
            "");
      }

      @Override
      public String mark() {
        return new String(Script.RUN.run(server, List.of(), List.of()).get(0), UTF_8);
      }

      @Override
      public boolean wasRestoredSince(String mark) {
        return !mark.equals(mark());
      }
    };
  }

  private void showTickets(Consumer<@Nullable List<Ticket>> to) {
    var unused =
        sweep(page -> {
          page.forEach(each -> to.accept(values.ticketsOf(each.value(), each.key()).orElse(null)));
          return page.size();
        });
  }

  /**
   * Moves the current values to the ring's newest key, and returns how many. A value that cannot be
   * opened now, such as a held one, stays as it is, and a {@link #census} shows it.
   *
   * @throws Refused if the lease expired, or a hold came during the call. It can be repeated.
   */
  public long rewrite() throws Refused {
    return sweep(page -> {
      guard.requireLease();
      var changes = page.stream().flatMap(this::rewritten).toList();
      var count = new AtomicLong();
      var unused =
          Batches.skippingRevoked(
              guard, changes, some -> count.addAndGet(write(Script.REPLACE, List.of(), some)));
      return count.get();
    });
  }

  /**
   * Counts the values that need each of the ring's keys. It may first wait, as {@link
   * EncryptedValues#census} does.
   */
  public KeyCensus census() throws InterruptedException {
    KeyCensus census = values.census();
    var unused =
        sweep(page -> {
          page.forEach(each -> census.count(each.value()));
          return page.size();
        });
    return census;
  }

  private Optional<Ticketed<byte[]>> open(String key, @Nullable Ticket reader)
      throws Refused, Unopened {
    guard.check(Tickets.withCurrent(reader == null ? List.of() : List.of(reader)));
    byte[] place = bytes(prefix + key);
    List<byte[]> found = Script.GET.run(server, List.of(place), List.of());
    if (found.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          reader == null
              ? values.open(found.get(0), place)
              : values.open(found.get(0), place, reader));
    } catch (Unopened why) {
      if (why.reason() == Unopened.Reason.REVOKED) {
        return Optional.empty();
      } else if (why.getCause() instanceof Refused refused) {
        throw refused;
      }
      throw why;
    }
  }

  private Ticketed<Entry> encrypted(String key, Ticketed<byte[]> value) throws Refused {
    byte[] place = bytes(prefix + key);
    byte[] stored = values.encrypt(value, place).uncheckedValue();
    return Ticketed.of(value.tickets(), new Entry(place, List.of(stored)));
  }

  private Stream<Ticketed<Entry>> rewritten(Entry old) {
    try {
      return values.rewrite(old.value(), old.key()).stream()
          .map(fresh ->
              Ticketed.of(
                  fresh.tickets(),
                  new Entry(old.key(), List.of(old.value(), fresh.uncheckedValue()))));
    } catch (Unopened stays) {
      return Stream.empty();
    }
  }

  /** Runs a script that takes a deadline before its other arguments, and returns its count. */
  private long write(Script script, List<byte[]> arguments, List<Ticketed<Entry>> entries)
      throws Refused {
    List<Ticket> tickets = Tickets.withCurrent(Tickets.of(entries));
    List<Entry> sent = entries.stream().map(Ticketed::uncheckedValue).toList();
    for (int late = 0; late < MAX_LATE_WRITES; late++) {
      var readMillis = new AtomicLong();
      ReceiverClock.Countdown<RuntimeException> countdown =
          () -> {
            readMillis.set(number(Script.TIME.run(server, List.of(), List.of())));
            return readMillis.get();
          };
      List<byte[]> answer;
      try (Permit.Scope keys = values.needingKeysOf(sent.stream().map(Entry::newValue).toList());
          Permit permit = clock.begin(tickets, OPTIONS, countdown)) {
        List<byte[]> all = new ArrayList<>(arguments);
        all.add(0, bytes(Long.toString(readMillis.get() + WINDOW_MILLIS)));
        try {
          answer = run(script, all, sent);
        } catch (RuntimeException | Error mayStillLand) {
          permit.outcomeUnknown();
          throw mayStillLand;
        }
      }
      if (!answer.isEmpty()) {
        return number(answer);
      }
      sent = underNewestKey(sent);
    }
    Refused tooLate = Refused.leaseExpired("each write reached the server after its deadline");
    Counts.REFUSALS.add(tooLate);
    throw tooLate;
  }

  /** A rotation may have overtaken a write that came late. */
  private List<Entry> underNewestKey(List<Entry> entries) throws Refused {
    List<Entry> fresh = new ArrayList<>();
    for (Entry entry : entries) {
      List<byte[]> all = new ArrayList<>(entry.values());
      byte[] unsent = all.remove(all.size() - 1);
      try {
        all.add(values.rewrite(unsent, entry.key()).map(Encrypted::uncheckedValue).orElse(unsent));
      } catch (Unopened why) {
        if (why.getCause() instanceof Refused refused) {
          throw refused;
        }
        throw new IllegalStateException("a value was not stored: " + why.getMessage(), why);
      }
      fresh.add(new Entry(entry.key(), all));
    }
    return fresh;
  }

  private List<byte[]> run(Script script, List<byte[]> first, List<Entry> entries) {
    List<byte[]> arguments = new ArrayList<>(first);
    entries.forEach(entry -> arguments.addAll(entry.values()));
    return script.run(server, entries.stream().map(Entry::key).toList(), arguments);
  }

  /** Shows the step each key that is there throughout, at least once, and adds up its answers. */
  private <X extends Exception> long sweep(Page<X> step) throws X {
    long sum = 0;
    String cursor = "0";
    do {
      List<byte[]> found =
          Script.SCAN.run(server, List.of(), List.of(bytes(cursor), bytes(prefix + "*")));
      List<Entry> page = new ArrayList<>();
      for (int i = 1; i < found.size(); i += 2) {
        page.add(new Entry(found.get(i), List.of(found.get(i + 1))));
      }
      sum += step.take(page);
      cursor = new String(found.get(0), UTF_8);
    } while (!cursor.equals("0"));
    return sum;
  }

  private static List<byte[]> millis(Duration lifetime) {
    if (!lifetime.isZero() && lifetime.toMillis() < 1) {
      throw new IllegalArgumentException("a lifetime is zero or at least 1 ms, not " + lifetime);
    }
    return List.of(bytes(Long.toString(lifetime.toMillis())));
  }

  private static long number(List<byte[]> answer) {
    return Long.parseLong(new String(answer.get(0), UTF_8));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
