package io.fenceline.history;

import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.Member;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Signer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Signatures only; the store follows in the next commit. */
public final class History implements AutoCloseable {
  private History() {}

  public static History open(Path directory, String node, Consumer<Throwable> fatal)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  public void append(List<Event> events) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> save(Path directory) {
    throw new UnsupportedOperationException();
  }

  public void load(Path directory) throws IOException {
    throw new UnsupportedOperationException();
  }

  public void archiveTo(List<Path> directories) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> held(long event) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> completion(long first, long last) {
    throw new UnsupportedOperationException();
  }

  public long position() {
    throw new UnsupportedOperationException();
  }

  public long registryVersion() {
    throw new UnsupportedOperationException();
  }

  public Optional<Receipt> compact(long position) {
    throw new UnsupportedOperationException();
  }

  public Optional<Receipt> full(long position, Signer signer) {
    throw new UnsupportedOperationException();
  }

  public Optional<Receipt> pending(long position, Progress progress) {
    throw new UnsupportedOperationException();
  }

  public Page search(Query query) {
    throw new UnsupportedOperationException();
  }

  public Optional<List<Member>> registry(long version) {
    throw new UnsupportedOperationException();
  }

  public Checkpoint.Signed checkpoint(Signer signer) {
    throw new UnsupportedOperationException();
  }

  public ConsistencyProof consistency(long from, long to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
