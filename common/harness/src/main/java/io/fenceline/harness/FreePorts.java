package io.fenceline.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for servers that must know theirs before they start. It keeps out of the
 * kernel's range for outgoing connections, which could take a port whenever its server is down.
 *
 * <p>It holds the UDP port of the same number until this JVM ends. That is a lock which other
 * searches respect, in any process, and which does not hinder the server.
 */
public final class FreePorts {
  private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int LOWEST = 10_000;
  private static final int END = 65_536;

  /** Not the usual loopback address, where a log node needs that UDP port itself. */
  private static final String CLAIMED_AT = "127.0.0.254";

  /** Keeps the sockets from being collected, which would close them. */
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private FreePorts() {}

  public static int one() {
    return inARow(1);
  }

  /** The first of that many consecutive ports. */
  public static synchronized int inARow(int count) {
    int low;
    int high;
    try (Scanner range = new Scanner(OUTGOING_RANGE, StandardCharsets.US_ASCII)) {
      low = range.nextInt();
      high = range.nextInt();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + OUTGOING_RANGE, e);
    }
    boolean leavesRoom = low - LOWEST >= count || END - 1 - high >= count;
    return ThreadLocalRandom.current()
        .ints(END, LOWEST, END - count + 1)
        .filter(port -> port + count <= low || port > high || !leavesRoom)
        .filter(port -> claim(port, count))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("found no free loopback ports"));
  }

  /** Claims all of these ports or none: none if one is in use, or has been given out before. */
  static synchronized boolean claim(int first, int count) {
    List<DatagramSocket> claims = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port++) {
        claims.add(new DatagramSocket(port, InetAddress.getByName(CLAIMED_AT)));
      }
      if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        CLAIMS.addAll(claims);
        return true;
      }
    } catch (BindException unused) {
      // Another search has it.
    } catch (IOException e) {
      throw new UncheckedIOException("cannot claim the ports from " + first, e);
    }
    claims.forEach(DatagramSocket::close);
    return false;
  }

  public static boolean isFree(int port) {
    try (ServerSocket unused = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (BindException unused) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot try port " + port, e);
    }
  }
}
