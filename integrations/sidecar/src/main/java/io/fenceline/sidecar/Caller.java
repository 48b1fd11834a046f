package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.export.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The far end of a loopback connection, as the kernel lists it.
 *
 * @param user the id of the user who made the socket
 * @param socket what the link of a descriptor for it reads
 */
record Caller(long user, String socket) {
  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));

  // The tables' columns.
  private static final int FROM = 1;
  private static final int TO = 2;
  private static final int USER = 7;
  private static final int INODE = 9;

  /** The kernel can skip a row while other connections come and go. */
  private static final int READINGS = 3;

  private static final int MAX_KNOWN = 4_096;

  /**
   * Reading the tables takes milliseconds, so it is done once for each connection. The key is the
   * address object, which one connection keeps; a later one may have an equal address.
   */
  private static final Map<InetSocketAddress, Caller> KNOWN =
      Collections.synchronizedMap(new IdentityHashMap<>());

  private static final Set<Question> WAITING = ConcurrentHashMap.newKeySet();

  /** It is fair, so that a caller who has been answered waits for no further reading. */
  private static final Lock READING = new ReentrantLock(true);

  /** Whose connection is this? */
  private static final class Question {
    final InetSocketAddress from;
    final InetSocketAddress to;
    @Nullable Caller answer;

    Question(InetSocketAddress from, InetSocketAddress to) {
      this.from = from;
      this.to = to;
    }
  }

  /** Null if no process of this machine has the connection open. */
  static @Nullable Caller of(Request request) throws IOException {
    Caller caller = KNOWN.get(request.remoteAddress());
    for (int i = 0; caller == null && i < READINGS; i++) {
      caller = lookUp(request.remoteAddress(), request.localAddress());
      if (caller != null) {
        if (KNOWN.size() >= MAX_KNOWN) {
          KNOWN.clear();
        }
        KNOWN.put(request.remoteAddress(), caller);
      }
    }
    return caller;
  }

  /** The user of this process's own sockets. */
  static long ownUser() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"), ISO_8859_1)) {
      if (line.startsWith("Uid:")) {
        return Long.parseLong(line.substring(line.lastIndexOf('\t') + 1));
      }
    }
    throw new IOException("/proc/self/status names no user");
  }

  /** One reading answers all who were waiting when it began, however many connect at once. */
  private static @Nullable Caller lookUp(InetSocketAddress from, InetSocketAddress to)
      throws IOException {
    var own = new Question(from, to);
    WAITING.add(own);
    READING.lock();
    try {
      if (WAITING.contains(own)) {
        List<Question> all = List.copyOf(WAITING);
        try {
          answer(all.stream().collect(groupingBy(each -> each.from.getPort())));
          WAITING.removeAll(Set.copyOf(all));
        } finally {
          WAITING.remove(own);
        }
      }
      return own.answer;
    } finally {
      READING.unlock();
    }
  }

  private static void answer(Map<Integer, List<Question>> byPort) throws IOException {
    for (Path table : TABLES) {
      for (String row :
          Files.exists(table) ? Files.readAllLines(table, ISO_8859_1) : List.<String>of()) {
        // The second colon comes before the first port, and the heading has none.
        int port = row.indexOf(':', row.indexOf(':') + 1) + 1;
        for (Question asked :
            byPort.getOrDefault(
                port == 0 ? 0 : Integer.parseInt(row, port, port + 4, 16), List.of())) {
          String[] columns = row.strip().split(" +", -1);
          // A socket that has been closed has no inode, and may be listed as root's.
          if (parse(columns[FROM]).equals(asked.from)
              && parse(columns[TO]).equals(asked.to)
              && !columns[INODE].equals("0")) {
            asked.answer =
                new Caller(Long.parseLong(columns[USER]), "socket:[" + columns[INODE] + "]");
          }
        }
      }
    }
  }

  /** The address is in 32-bit words of this machine's byte order, and all is in hex. */
  private static InetSocketAddress parse(String column) throws IOException {
    int colon = column.indexOf(':');
    ByteBuffer address = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int i = 0; i < colon; i += 8) {
      address.putInt(Integer.parseUnsignedInt(column, i, i + 8, 16));
    }
    int port = Integer.parseInt(column.substring(colon + 1), 16);
    return new InetSocketAddress(InetAddress.getByAddress(address.array()), port);
  }
}
