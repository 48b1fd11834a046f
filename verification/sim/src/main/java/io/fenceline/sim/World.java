package io.fenceline.sim;

import io.fenceline.base.LeaseTerms;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A cluster, its fleet, and those who watch them. */
final class World {
  /**
   * What a world is made of.
   *
   * @param recentRevokes how far back the feed reaches; a small number forces whole tables
   * @param hangUpNanos how long an agent keeps a silent connection, and so what late messages reach
   *     it
   */
  record Shape(
      int nodes,
      int hosts,
      int workersEach,
      LeaseTerms terms,
      int recentRevokes,
      long hangUpNanos,
      int feeders,
      int sites) {
    Shape(
        int nodes,
        int hosts,
        int workersEach,
        LeaseTerms terms,
        int recentRevokes,
        long hangUpNanos,
        int feeders) {
      this(nodes, hosts, workersEach, terms, recentRevokes, hangUpNanos, feeders, 0);
    }

    Shape(
        int nodes,
        int hosts,
        int workersEach,
        LeaseTerms terms,
        int recentRevokes,
        long hangUpNanos) {
      this(nodes, hosts, workersEach, terms, recentRevokes, hangUpNanos, 0);
    }
  }

  private static final int FEEDERS_OF_A_HOST = 3;

  final Timeline time;
  final LeaseTerms terms;
  final Ledger.Retention retention;
  final long hangUpNanos;
  final Network network;
  final Truth truth;
  final Consensus consensus;
  final Client client;
  final Judge judge;
  final List<Feeder> feeders = new ArrayList<>();
  final List<Host> hosts = new ArrayList<>();

  /** Sees all that a log node or a feeder sends down. */
  BiConsumer<Connection, ToAgent> onSent = (_, _) -> {};

  /** Sees all that one log node sends another. */
  Consumer<PeerMessage> onPeerMessage = _ -> {};

  private final int sites;

  /** Whether it has a thousand hosts or more, behind feeders. */
  final boolean wide;

  /** Replaced only when the log is made to go back. */
  Receipts receipts = new Receipts();

  World(Timeline time, Shape shape) {
    this(time, shape, Ledger.Retention.DEFAULT.idleNumbers());
  }

  World(Timeline time, Shape shape, int idleNumbers) {
    this.time = time;
    terms = shape.terms;
    sites = shape.sites;
    wide = shape.hosts >= 1_000 && shape.feeders >= FEEDERS_OF_A_HOST;
    retention = new Ledger.Retention(shape.recentRevokes, 1_000_000, idleNumbers);
    hangUpNanos = shape.hangUpNanos;
    network = new Network(time);
    truth = new Truth(time);
    consensus = new Consensus(time, network, truth::committed);
    client = new Client(this);
    judge = new Judge(this);
    for (int i = 1; i <= shape.nodes; i++) {
      consensus.nodes.add(new Node("n" + i, this));
    }
    for (int i = 1; i <= shape.feeders; i++) {
      feeders.add(new Feeder("f" + i, this));
    }
    for (int i = 0; i < shape.hosts; i++) {
      addHost(shape.workersEach);
    }
  }

  Host addHost(int workers) {
    Host host = new Host("h" + (hosts.size() + 1), this);
    hosts.add(host);
    for (int i = 0; i < workers; i++) {
      host.addWorker();
    }
    return host;
  }

  /** Machines of each kind are dealt round the sites, by the numbers in their names. */
  String siteOf(Machine machine) {
    return sites == 0 ? "" : "s" + (Integer.parseInt(machine.name.substring(1)) - 1) % sites;
  }

  Node node(String name) {
    return consensus.nodes.get(Integer.parseInt(name.substring(1)) - 1);
  }

  List<Supplier<Connection.Parent>> logNodes() {
    return consensus.nodes.stream().<Supplier<Connection.Parent>>map(node -> node::run).toList();
  }

  /** The feeders of its site, in an order of the host's own, and then the log's nodes. */
  List<Supplier<Connection.Parent>> parentsOf(Host host) {
    List<Supplier<Connection.Parent>> parents = new ArrayList<>();
    feeders.stream()
        .filter(feeder -> siteOf(feeder.machine).equals(siteOf(host.machine)))
        .forEach(feeder -> parents.add(feeder::run));
    Collections.rotate(parents, host.machine.name.hashCode());
    if (wide) {
      parents.subList(Math.min(FEEDERS_OF_A_HOST, parents.size()), parents.size()).clear();
    }
    parents.addAll(logNodes());
    return parents;
  }

  /** Those that it stays connected to. In a wide fleet, as in a calm real one, only its feeders. */
  List<Supplier<Connection.Parent>> dialledBy(Host host) {
    List<Supplier<Connection.Parent>> parents = parentsOf(host);
    return wide ? parents.subList(0, parents.size() - consensus.nodes.size()) : parents;
  }

  List<Machine> logMachines() {
    return consensus.nodes.stream().map(node -> node.machine).toList();
  }

  List<Machine> machines() {
    return Stream.of(
            logMachines().stream(),
            feeders.stream().map(feeder -> feeder.machine),
            hosts.stream().map(host -> host.machine))
        .flatMap(each -> each)
        .toList();
  }

  List<Worker> workers() {
    return hosts.stream().flatMap(host -> host.living().stream()).toList();
  }
}
