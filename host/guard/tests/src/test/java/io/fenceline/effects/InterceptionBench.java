package io.fenceline.effects;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.harness.Child;
import io.fenceline.harness.Directories;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Logger;

/** What instrumenting the JDK costs, in new JVMs that alternately do and do not. */
final class InterceptionBench {
  private InterceptionBench() {}

  public static void main(String[] args) throws Exception {
    if (args.length > 0) {
      measure(Path.of(args[0]), Ticket.parse(args[1]), Boolean.parseBoolean(args[2]));
      return;
    }
    Path home = Files.createTempDirectory("interception");
    try (TestCluster cluster = new TestCluster(home, 1)) {
      Path host = cluster.addHost("host").directory();
      Ticket ticket = cluster.grant("patient", "labs");
      for (int i = 0; i < 6; i++) {
        try (Child child =
            Child.java(
                home.resolve("log"), InterceptionBench.class.getName(), host, ticket, i % 2 == 1)) {
          child.finish();
          System.out.println(child.output().lines().reduce((first, last) -> last).orElseThrow());
        }
      }
    } finally {
      Directories.delete(home);
    }
  }

  private static void measure(Path host, Ticket ticket, boolean intercept) throws Exception {
    GuardOptions options = GuardOptions.of(host, "bench", "test", "tests");
    long before = privateKilobytes();
    long start = System.nanoTime();
    try (Guard guard = Guard.open(intercept ? options : options.withoutInterception());
        Peer peer = new Peer()) {
      double openMillis = (System.nanoTime() - start) / 1e6;
      long kilobytes = privateKilobytes() - before;
      guard.awaitLease(OnCluster.PATIENCE);
      Writer nowhere = new BufferedWriter(Writer.nullWriter());
      Writer file = Files.newBufferedWriter(Path.of("/dev/null"));
      Writer gated = Files.newBufferedWriter(Path.of("gated"));
      Gate.declare("file:declared");
      Writer declared = Files.newBufferedWriter(Path.of("declared"));
      UnitOfWork unit = new UnitOfWork(guard);
      unit.add(List.of(ticket));
      Logger log = Logger.getAnonymousLogger();
      log.setUseParentHandlers(false);
      JsonGenerator inMemory = new JsonFactory().createGenerator(OutputStream.nullOutputStream());
      JsonGenerator inFile =
          new JsonFactory().createGenerator(Files.newOutputStream(Path.of("json")));
      Socket socket = peer.connect();
      Threads.start(() -> discard(peer));
      System.out.printf(
          "intercepted %-5s open %.0f ms, %d MB; ns: a char outside an effect %.1f, to a declared file %.1f; a unit's buffered line %.0f; an effect: empty %.0f, buffered line %.0f, socket write %.0f; in a unit: a char to a declared file %.0f, a logged line %.0f, a JSON number to memory %.1f and to a file %.1f%n",
          intercept,
          openMillis,
          kilobytes / 1024,
          nanos(5_000_000, () -> nowhere.write('x')),
          nanos(5_000_000, () -> declared.write('x')),
          nanosIn(unit, () -> gated.write("a line\n")),
          nanos(100_000, () -> guard.run(ticket, permit -> {})),
          nanos(100_000, () -> guard.run(ticket, permit -> file.write("a line\n"))),
          nanos(20_000, () -> guard.run(ticket, permit -> socket.getOutputStream().write(1))),
          nanosIn(unit, () -> declared.write('x')),
          nanosIn(unit, () -> log.info("a line")),
          nanosIn(unit, () -> inMemory.writeNumber(1)),
          nanosIn(unit, () -> inFile.writeNumber(1)));
    }
  }

  private interface Step {
    void run() throws Exception;
  }

  private static double nanosIn(UnitOfWork unit, Step step) throws Exception {
    try (Permit.Scope current = unit.makeCurrent()) {
      return nanos(100_000, step);
    }
  }

  /** The best of five passes. */
  private static double nanos(int times, Step step) throws Exception {
    double best = Double.MAX_VALUE;
    for (int pass = 0; pass < 5; pass++) {
      long start = System.nanoTime();
      for (int i = 0; i < times; i++) {
        step.run();
      }
      best = Math.min(best, (System.nanoTime() - start) / (double) times);
    }
    return best;
  }

  private static void discard(Peer peer) {
    try {
      peer.in().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException closed) {
      // The measurement is over.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long privateKilobytes() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(each -> each.startsWith("RssAnon"))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", ""));
  }
}
