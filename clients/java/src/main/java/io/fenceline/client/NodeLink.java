package io.fenceline.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.Future;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to one node open, probes it, and holds what the node last said of itself. */
final class NodeLink implements NodeConnection.Listener {
  /** How often a node is probed, and dialled if there is no connection. */
  enum ProbeRate {
    IDLE(ClientTimings.IDLE_PROBE, ClientTimings.IDLE_PROBE),
    /** Calls are open and make no progress. */
    STALLED(ClientTimings.STALL, ClientTimings.STALLED_REDIAL),
    /** The same, and no leader answers. */
    SEARCHING(ClientTimings.SEARCH_PROBE, ClientTimings.STALLED_REDIAL);

    final long probeNanos;
    final long redialNanos;

    ProbeRate(long probeMillis, long redialMillis) {
      probeNanos = MILLISECONDS.toNanos(probeMillis);
      redialNanos = MILLISECONDS.toNanos(redialMillis);
    }
  }

  private final Scheduler loop;
  private final Address address;
  private final NodeConnection.Connector connector;
  private final long silenceNanos;
  private final Runnable changed;
  private final OtherNodeSearch search;

  private @Nullable NodeConnection connection;
  private @Nullable Readiness readiness;
  private String lastError = "not connected yet";
  private String certificateId = "";
  private boolean tried;
  private boolean asking;
  private long askedNanos;
  private long tickedNanos;

  /** How long the node has said nothing while a probe was out, less this thread's own delays. */
  private long silentNanos;

  private final Window revokes;
  private final Window waits;
  private final Window grants;
  private final Window lookups;
  private final Window others;
  private boolean leads;
  private long leadsSinceNanos;

  NodeLink(
      Scheduler loop,
      Address address,
      NodeConnection.Connector connector,
      Lane.Limits limits,
      Runnable changed) {
    this.loop = loop;
    this.address = address;
    this.connector = connector;
    this.silenceNanos = MILLISECONDS.toNanos(limits.silenceMillis());
    this.askedNanos = loop.nanoTime() - ProbeRate.IDLE.probeNanos;
    this.changed = changed;
    search = new OtherNodeSearch(loop, address, connector);
    long nowNanos = loop.nanoTime();
    revokes = new Window(limits.window(), limits.widest(), ClientTimings.REVOKES_SLACK, nowNanos);
    waits = Window.fixed(Integer.MAX_VALUE, nowNanos);
    grants = new Window(limits.window(), limits.widest(), ClientTimings.GRANTS_SLACK, nowNanos);
    lookups = new Window(limits.window(), limits.widest(), ClientTimings.GRANTS_SLACK, nowNanos);
    others = Window.fixed(limits.window(), nowNanos);
  }

  /**
   * Connects, probes or hangs up, whichever is due.
   *
   * @param lateNanos how late this thread is, which is no fault of the node's
   */
  void tick(long nowNanos, long lateNanos, ProbeRate rate) {
    if (asking) {
      silentNanos += Math.max(0, nowNanos - tickedNanos - lateNanos);
    }
    tickedNanos = nowNanos;
    if (connection != null) {
      connection.tick();
    }
    long sinceAsked = nowNanos - askedNanos;
    if (connection == null) {
      if (!asking && sinceAsked >= rate.redialNanos) {
        dial(nowNanos);
      }
    } else if (silentNanos > MILLISECONDS.toNanos(ClientTimings.HANG_UP)) {
      closed(connection, "it does not answer");
    } else if (!asking && sinceAsked >= rate.probeNanos) {
      probe(connection, nowNanos);
    }
  }

  /** Hangs up on a node that cannot serve, if no other can and its address leads elsewhere too. */
  void seekAnotherNode(boolean noneServes, long nowNanos) {
    search.tick(
        noneServes && answers(),
        nowNanos,
        found -> {
          if (connection != null
              && readiness != null
              && !readiness.healthy()
              && !readiness.node().equals(found.node())) {
            closed(connection, "it cannot confirm, and its address now leads to " + found.node());
          }
        });
  }

  boolean answers() {
    return readiness != null && silentNanos <= silenceNanos;
  }

  boolean answersPromptly() {
    return silentNanos <= MILLISECONDS.toNanos(ClientTimings.SUSPECT);
  }

  /** Whether it has answered or failed at least once. */
  boolean wasTried() {
    return tried;
  }

  String certificateId() {
    return certificateId;
  }

  /** Null unless it has answered on this connection. */
  @Nullable Readiness readiness() {
    return readiness;
  }

  boolean saysHealthy() {
    return readiness != null && readiness.healthy();
  }

  /** Whether it can take the call now. A line of the call stream needs no HTTP/2 stream. */
  boolean hasRoom(Call call) {
    return connection != null
        && windowOf(call).hasRoom(loop.nanoTime())
        && (call.isAlwaysALine() || connection.hasRoom());
  }

  /** Whether the node takes the call together with others. */
  boolean takesJoined(Call call) {
    return !call.gathers() || takesGrantGroups();
  }

  boolean takesGrantGroups() {
    return connection != null && connection.takesGrantGroups();
  }

  /** Zero if a call for which it has room leaves now, and otherwise its wait for company. */
  long releaseGathered(Call call) {
    return call.gathers() && takesJoined(call)
        ? windowOf(call).releaseGathered(loop.nanoTime())
        : 0;
  }

  private Window windowOf(Call call) {
    return switch (call.kind()) {
      case REVOKE -> revokes;
      case WAIT -> waits;
      case GRANT -> grants;
      case LOOKUP -> lookups;
      case OTHER -> others;
    };
  }

  boolean isLeader() {
    return leads;
  }

  long leadsSinceNanos() {
    return leadsSinceNanos;
  }

  /** Whether this is the node with that name or API address. */
  boolean is(String node) {
    return address.toString().equals(node) || (readiness != null && readiness.node().equals(node));
  }

  String describe() {
    if (readiness == null) {
      return address + ": " + lastError;
    }
    return address + ": " + (answers() ? readiness.state() : "it does not answer");
  }

  /**
   * Completes at the reply's end, and fails if it is a refusal.
   *
   * @param wasRefused whether a node has refused the call for overload before
   * @param answered runs when the reply begins or the exchange fails
   */
  Future<Void> send(
      Call call,
      Exchange exchange,
      boolean wasRefused,
      Runnable answered,
      Consumer<byte[]> reader) {
    Place place = new Place(windowOf(call), exchange.weight());
    return requireNonNull(connection)
        .send(
            exchange,
            () -> {
              place.free();
              answered.run();
            },
            document -> {
              place.served();
              reader.accept(document);
            })
        .onFailure(cause -> place.failed(cause, wasRefused));
  }

  /** One exchange's part of a window, which learns from the first thing that the node says. */
  private final class Place {
    private final Window window;
    private final int weight;
    private final long sentNanos = loop.nanoTime();
    private boolean judged;

    Place(Window window, int weight) {
      this.window = window;
      this.weight = weight;
      window.sent(weight);
    }

    void free() {
      window.freed(weight);
    }

    void served() {
      if (!judged) {
        judged = true;
        window.served(weight, sentNanos, loop.nanoTime());
      }
    }

    void failed(Throwable cause, boolean wasRefused) {
      if (!judged && cause instanceof FencelineException refusal) {
        Integer hintMillis = refusal.problem().retryAfterMillis();
        if (hintMillis == null) {
          window.declined(weight, loop.nanoTime());
        } else if (refusal.problem().is(Problem.Kind.OVERLOADED)) {
          window.refused(hintMillis, wasRefused, loop.nanoTime());
        }
      }
    }
  }

  @Override
  public void heard() {
    silentNanos = 0;
  }

  @Override
  public void leads(boolean leadsNow) {
    if (leadsNow && !leads) {
      leadsSinceNanos = loop.nanoTime();
      if (readiness != null) {
        // It has just been elected, so its code is cold, and the oldest revokes should have it.
        revokes.restart(leadsSinceNanos);
        grants.restartNarrow(leadsSinceNanos);
        lookups.restartNarrow(leadsSinceNanos);
      }
    }
    leads = leadsNow;
  }

  private void dial(long nowNanos) {
    asking = true;
    askedNanos = nowNanos;
    connector
        .connect(address, this)
        .onComplete(
            opened -> {
              connection = opened;
              certificateId = opened.certificateId();
              silentNanos = 0;
              probe(opened, loop.nanoTime());
            },
            cause -> {
              asking = false;
              tried = true;
              lastError = requireNonNullElse(cause.getCause(), cause).toString();
            });
  }

  private void probe(NodeConnection on, long nowNanos) {
    asking = true;
    askedNanos = nowNanos;
    on.probe()
        .onComplete(
            answer -> {
              if (on.equals(connection)) {
                asking = false;
                readiness = answer;
                tried = true;
                changed.run();
              }
            },
            cause -> closed(on, cause.toString()));
  }

  @Override
  public void closed(NodeConnection lost, String why) {
    if (lost.equals(connection)) {
      connection = null;
      readiness = null;
      asking = false;
      leads = false;
      tried = true;
      lastError = why;
      List.of(revokes, grants, lookups).forEach(window -> window.restart(loop.nanoTime()));
      lost.close();
      changed.run();
    }
  }
}
