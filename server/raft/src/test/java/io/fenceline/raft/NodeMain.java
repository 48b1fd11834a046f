package io.fenceline.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.protocol.Credential;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A node in a process of its own, driven by lines on its input. While it leads it proposes entries
 * on a fixed schedule.
 */
final class NodeMain implements Replica {
  private volatile RaftLog log;
  private volatile long leadingTerm;
  private volatile long count;
  private volatile int perSecond;
  private volatile int entryBytes;

  private NodeMain() {}

  /** Arguments: the node's directory, then each member as name=address. */
  public static void main(String[] args) throws Exception {
    Path home = Path.of(args[0]);
    Map<String, String> members = new HashMap<>();
    Stream.of(args).skip(1).map(arg -> arg.split("=", 2)).forEach(m -> members.put(m[0], m[1]));
    NodeMain node = new NodeMain();
    node.log =
        RaftLog.start(
            RaftOptions.builder(home.resolve("log"), members, Credential.load(home.resolve("tls")))
                .onFatal(cause -> Runtime.getRuntime().halt(1))
                .build(),
            node);
    Thread.ofPlatform().daemon().start(node::proposeOnSchedule);
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = in.readLine()) != null; ) {
      System.out.println(node.obey(line.split(" ", -1)));
    }
    node.log.close();
  }

  private String obey(String[] command) throws Exception {
    switch (command[0]) {
      case "load" -> {
        entryBytes = Integer.parseInt(command[2]);
        perSecond = Integer.parseInt(command[1]);
      }
      case "compact" -> log.compact().get();
      case "leads" -> {
        return String.valueOf(leadingTerm > 0);
      }
      case "open" -> {
        return String.valueOf(log.leader().isPresent());
      }
      case "term" -> {
        return String.valueOf(log.term());
      }
      case "count" -> {
        return String.valueOf(count);
      }
      default -> throw new IllegalArgumentException(command[0]);
    }
    return "ok";
  }

  private void proposeOnSchedule() {
    for (long dueNanos = System.nanoTime(); ; ) {
      int rate = perSecond;
      dueNanos = rate == 0 ? System.nanoTime() + 10_000_000 : dueNanos + 1_000_000_000L / rate;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long term = leadingTerm;
      if (term > 0 && rate > 0) {
        log.propose(term, ByteBuffer.allocate(entryBytes).putLong(dueNanos).array(), this);
      }
    }
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes the count.
  public void apply(List<Entry> entries) {
    count += entries.size();
  }

  @Override
  public CompletableFuture<Void> save(Path directory) {
    try {
      Files.writeString(directory.resolve("count"), String.valueOf(count));
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void load(Path directory) throws IOException {
    count = Long.parseLong(Files.readString(directory.resolve("count")));
  }

  @Override
  public void leading(long term) {
    leadingTerm = term;
  }

  @Override
  public void following() {
    leadingTerm = 0;
  }

  @Override
  public void abandoned(Object proposal) {}

  @Override
  public void received(String node, byte[] message) {}
}
