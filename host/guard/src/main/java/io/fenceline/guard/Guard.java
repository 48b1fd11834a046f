package io.fenceline.guard;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a component act on a grant only while its ticket is current. No method makes a network call,
 * and any number of threads may share one guard.
 *
 * {@snippet :
 * try (Guard guard = Guard.open(GuardOptions.of(hostDirectory, "importer-7", "importer", "ingest"))) {
 *   guard.awaitLease(Duration.ofSeconds(10));
 *   guard.run(job.ticket(), permit -> store.write(job.record()));
 * } catch (Refused refused) {
 *   // REVOKED: drop the job. LEASE_EXPIRED: keep it, await a lease and try again.
 * }
 * }
 *
 * <p>A ticket of another cluster is bad input, like a damaged one: starting an effect under it
 * throws {@link IllegalArgumentException}, once the guard has a lease.
 */
public interface Guard extends AutoCloseable {
  /** How many tickets all of a guard's effects may have open at once. */
  int MAX_OPEN_TICKETS = SlotLayout.MAX_OPEN_TICKETS;

  /**
   * Registers a new incarnation of the component with the host's agent. It does not wait for an
   * agent that has yet to start; effects are refused until the first lease comes.
   *
   * @throws IllegalStateException if the options ask for the kernel timer where it cannot work
   */
  static Guard open(GuardOptions options) throws IOException {
    return new HostGuard(options);
  }

  /** Runs a direct effect with {@link EffectOptions#DEFAULT}. */
  default <X extends Exception> void run(Ticket ticket, Effect<X> effect) throws Refused, X {
    run(List.of(ticket), EffectOptions.DEFAULT, effect);
  }

  /** Runs an effect under one ticket. */
  default <X extends Exception> void run(Ticket ticket, EffectOptions options, Effect<X> effect)
      throws Refused, X {
    run(List.of(ticket), options, effect);
  }

  /** Runs an effect that needs every one of the tickets, such as writing a derived row. */
  default <X extends Exception> void run(
      List<Ticket> tickets, EffectOptions options, Effect<X> effect) throws Refused, X {
    this.<Boolean, X>call(
        tickets,
        options,
        permit -> {
          effect.perform(permit);
          return true;
        });
  }

  /**
   * Runs an effect and returns its result. An effect that returns has happened, aborted or not. A
   * receiver-enforced one that fails counts as {@linkplain Permit#outcomeUnknown of unknown
   * outcome}, unless it closed its permit first.
   *
   * @throws Refused if the effect was not started, or was aborted and then threw
   */
  default <T extends @Nullable Object, X extends Exception> T call(
      List<Ticket> tickets, EffectOptions options, Call<T, X> effect) throws Refused, X {
    return Checks.<T, X>callAndClose(this, begin(tickets, options), options, effect);
  }

  /** As {@link #call}, under a permit that this thread has begun, and that the caller closes. */
  default <T extends @Nullable Object, X extends Exception> T perform(
      Permit permit, Call<T, X> effect) throws Refused, X {
    try {
      return permit instanceof OpenEffect open ? open.perform(effect) : effect.perform(permit);
    } catch (Exception | Error failure) {
      Refused refused = Checks.refusalBehind(failure, permit);
      if (refused != null) {
        throw refused;
      }
      throw failure;
    }
  }

  /**
   * Fetches stored data if there is a lease, then checks the tickets stored with it, and hands it
   * over as an effect. Use it where the component itself is the reader.
   *
   * @param fetch may be slow, as it holds no permit; it must show the data to no one
   */
  default <T, X extends Exception> void read(
      Fetch<T, X> fetch, Function<? super T, List<Ticket>> tickets, HandOver<? super T, X> handOver)
      throws Refused, X {
    requireLease();
    T data = fetch.fetch();
    this.<X>run(tickets.apply(data), EffectOptions.DEFAULT, permit -> handOver.accept(data));
  }

  /**
   * Reads for an app. Its own grant is checked before the fetch, and the hand-over needs both that
   * and the grants that the data came under.
   *
   * @param reader the ticket of the reading app's grant for this patient
   */
  default <T, X extends Exception> void read(
      Ticket reader,
      Fetch<T, X> fetch,
      Function<? super T, List<Ticket>> tickets,
      HandOver<? super T, X> handOver)
      throws Refused, X {
    check(List.of(reader));
    this.<T, X>read(
        fetch,
        data -> Stream.concat(Stream.of(reader), tickets.apply(data).stream()).toList(),
        handOver);
  }

  /** Whether there is a lease at this moment. A component without one fetches nothing. */
  default boolean hasLease() {
    try {
      requireLease();
      return true;
    } catch (Refused noLease) {
      return false;
    }
  }

  /** The lease's end and the present, for tying the lease to a receiver's clock. */
  Lease lease();

  /** The agent's host directory. Only a stand-in for a guard has none. */
  default @Nullable Path hostDirectory() {
    return null;
  }

  /**
   * For an integration that is about to store readable jobs in a topic. Has receipts name that
   * topic until this guard is closed, and returns whether they do so yet. A stand-in for a guard is
   * in no receipt, and has nothing to do.
   */
  default boolean disclosePlainTopic(String topic) throws Refused {
    return true;
  }

  /** Throws unless there is a lease at this moment. */
  void requireLease() throws Refused;

  /**
   * For a framework that must hear of every effect. The check runs before one begins on a thread
   * that has no permit, and may throw. It replaces any earlier check.
   */
  default void beforeEachBareEffect(Runnable check) {}

  /**
   * Throws unless there is a lease and all the tickets, of which there may be any number, are
   * current at this moment. It holds nothing open, so it covers only what stays in this process.
   */
  default void check(List<Ticket> tickets) throws Refused {
    Checks.check(this, tickets);
  }

  /** Opens a permit under one ticket. */
  default Permit begin(Ticket ticket, EffectOptions options) throws Refused {
    return begin(List.of(ticket), options);
  }

  /**
   * Opens a permit, for an effect that does not fit in one call, such as a stream. Close it when
   * the effect can no longer land: a direct permit that is left open ends the process once a ticket
   * is revoked or the lease runs out.
   *
   * <p>A direct permit with the default abort belongs to the calling thread. While it is the newest
   * such, it covers that thread's plain I/O and sinks, as {@link #run} would.
   *
   * @throws TooManyTickets if the tickets could not be open at once even in an idle guard
   * @throws IllegalStateException if the guard is closed, or if the effect is direct and the guard
   *     was opened for receiver enforcement only
   */
  Permit begin(List<Ticket> tickets, EffectOptions options) throws Refused;

  /**
   * Opens a permit that <b>every</b> later revoke aborts, and that every receipt waits for. It is
   * for a brief step under more tickets than can be open at once, such as naming a large file. It
   * checks none of them: call {@link #check} once it is open.
   */
  default Permit beginForAll(EffectOptions options) throws Refused {
    throw new UnsupportedOperationException("this stand-in for a guard holds no receipts");
  }

  /**
   * Finds the tickets that are known to be revoked, so that queued jobs and stored rows can be
   * dropped early. It needs no lease, and <b>permits nothing</b>: a ticket that is not in the
   * result may be revoked too. A ticket that is only on hold is never in the result.
   *
   * @return the indexes of the revoked tickets
   */
  BitSet findRevoked(List<Ticket> tickets);

  /** {@link #findRevoked} for one ticket. False permits nothing. */
  default boolean isKnownRevoked(Ticket ticket) {
    return !findRevoked(List.of(ticket)).isEmpty();
  }

  /**
   * Finds the tickets that are known to be on hold, so that their jobs can wait while others run.
   * Their data must be kept. Like {@link #findRevoked}, it needs no lease and permits nothing.
   *
   * @return the indexes of the held tickets. A stand-in for a guard knows of none.
   */
  default BitSet findHeld(List<Ticket> tickets) {
    return new BitSet();
  }

  /**
   * Whether the ticket is known to be from another cluster than the one this host serves, as every
   * ticket from before a restore is, or from the gap of a recovery. No effect under it can start
   * here. False permits nothing.
   */
  boolean isForeign(Ticket ticket);

  /** Waits until the lease has room for an effect with {@link EffectOptions#DEFAULT}. */
  default boolean awaitLease(Duration timeout) throws InterruptedException {
    return awaitLease(EffectOptions.DEFAULT, timeout);
  }

  /**
   * Waits until the lease has room for such an effect, and returns false if it has none in time. If
   * this thread has just found the guard {@linkplain Refused#isGuardFull full}, it also waits until
   * the refused tickets would fit. If it has just been refused for a {@linkplain Refused#isHeld
   * hold}, it first waits up to 250 ms for the lift, so that a loop of retries does not spin.
   */
  boolean awaitLease(EffectOptions options, Duration timeout) throws InterruptedException;

  /** How many revokes the host's table holds; 0 while there is no table. */
  long position();

  /**
   * Waits until the position is beyond {@code seen} or the time is up, and returns the position. A
   * purger calls {@link #findRevoked} on its stored tickets whenever it has moved.
   */
  long awaitPositionAfter(long seen, Duration timeout) throws InterruptedException;

  /**
   * Starts nothing more, aborts what is open, and leaves the registry once that has ended. It waits
   * for peers to take the bytes that finished effects left in sockets, unless none takes any for 30
   * s.
   */
  @Override
  void close();

  /** A side effect. It must be over, for better or worse, when it returns or throws. */
  @FunctionalInterface
  interface Effect<X extends Exception> {
    void perform(Permit permit) throws X, Refused;
  }

  /** A side effect with a result. */
  @FunctionalInterface
  interface Call<T extends @Nullable Object, X extends Exception> {
    T perform(Permit permit) throws X, Refused;
  }

  /** Loads stored data together with its tickets. */
  @FunctionalInterface
  interface Fetch<T, X extends Exception> {
    T fetch() throws X;
  }

  /** Gives fetched data to its reader. */
  @FunctionalInterface
  interface HandOver<T, X extends Exception> {
    void accept(T data) throws X;
  }
}
