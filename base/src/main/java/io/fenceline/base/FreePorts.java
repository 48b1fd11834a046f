package io.fenceline.base;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for servers that must know theirs before they start. It keeps out of the
 * kernel's range for outgoing connections, which could take a port whenever its server is down.
 */
public final class FreePorts {
  private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int LOWEST = 10_000;
  private static final int END = 65_536;

  /** Where the next search starts, so that this JVM is not given a port twice. */
  private static int next = ThreadLocalRandom.current().nextInt(LOWEST, END);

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
    // A random restart, or every search that began inside the range would end at the same port.
    IntStream restarts = ThreadLocalRandom.current().ints(END, LOWEST, END);
    int first =
        IntStream.concat(IntStream.range(next, next + 100), restarts)
            .filter(port -> port + count <= END)
            .filter(port -> port + count <= low || port > high || !leavesRoom)
            .filter(port -> IntStream.range(port, port + count).allMatch(FreePorts::isFree))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("found no free loopback ports"));
    next = first + count;
    return first;
  }

  public static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (BindException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot try port " + port, e);
    }
  }
}
