package io.fenceline.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.raft.startup.Witness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps each entry's text, up to its first zero byte. Its proposals are futures. */
class ListReplica implements Replica {
  final List<String> applied = Collections.synchronizedList(new ArrayList<>());
  final List<String> messages = Collections.synchronizedList(new ArrayList<>());
  final AtomicInteger loads = new AtomicInteger();
  volatile long leadingTerm;
  volatile boolean stalled;
  volatile boolean proposesSoon;
  volatile Executor thread = Runnable::run;
  volatile String doubted = "";
  volatile List<String> warnings = List.of();
  volatile long appliedIndex;
  volatile long heardByHost;

  List<String> texts() {
    return List.copyOf(applied);
  }

  @Override
  public void apply(List<Entry> entries) {
    for (Entry entry : entries) {
      appliedIndex = entry.index();
      applied.add(text(entry.data()));
      if (entry.proposal() instanceof CompletableFuture<?> done) {
        done.complete(null);
      }
    }
  }

  private static String text(ByteBuffer data) {
    int length = 0;
    while (length < data.limit() && data.get(length) != 0) {
      length++;
    }
    return UTF_8.decode(data.slice(0, length)).toString();
  }

  @Override
  public boolean proposesSoon() {
    return proposesSoon;
  }

  @Override
  public void abandoned(Object proposal) {
    ((CompletableFuture<?>) proposal).completeExceptionally(new IOException("abandoned"));
  }

  @Override
  public void leading(long term) {
    leadingTerm = term;
  }

  @Override
  public boolean mayBeWithdrawn(String credential) {
    return doubted.equals(credential);
  }

  @Override
  public List<String> warnings() {
    return warnings;
  }

  @Override
  public Optional<Witness> furthestWitness() {
    return Optional.of(new Witness("h1", heardByHost));
  }

  @Override
  public Executor thread() {
    return task -> thread.execute(task);
  }

  @Override
  public boolean isStalled() {
    return stalled;
  }

  @Override
  public void following() {
    leadingTerm = 0;
  }

  @Override
  public CompletableFuture<Void> save(Path directory) {
    try {
      Files.write(Files.createDirectory(directory.resolve("list")).resolve("texts"), texts());
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void load(Path directory) throws IOException {
    applied.clear();
    applied.addAll(Files.readAllLines(directory.resolve("list/texts")));
    loads.incrementAndGet();
  }

  @Override
  public void received(String node, byte[] message) {
    messages.add(node + ":" + new String(message, UTF_8));
  }
}
