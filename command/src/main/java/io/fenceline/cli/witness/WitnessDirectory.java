package io.fenceline.cli.witness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.protocol.DurableFiles;
import io.fenceline.receipt.SigningKey;
import io.fenceline.receipt.Verifier;
import io.fenceline.receipt.VerifierKey;
import io.fenceline.receipt.Witness;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;

/**
 * A witness's files: its key, its public key, and the last checkpoint that it cosigned. One process
 * uses them at a time, or each could cosign a different history.
 */
public final class WitnessDirectory implements AutoCloseable {
  private static final String KEY = "witness.key";
  private static final String PUBLIC_KEY = "witness.pub";
  private static final String CHECKPOINT = "checkpoint";

  private final Path directory;
  private final FileChannel lock;

  private WitnessDirectory(Path directory, FileChannel lock) {
    this.directory = directory;
    this.lock = lock;
  }

  public static WitnessDirectory open(Path directory) throws IOException {
    Files.createDirectories(directory);
    FileChannel lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another witness is running in " + directory);
    }
    return new WitnessDirectory(directory, lock);
  }

  public Path publicKeyFile() {
    return directory.resolve(PUBLIC_KEY);
  }

  /** Makes a key of this name if there is none yet. */
  public Witness witness(String name, Supplier<Verifier> cluster, List<VerifierKey> plainKeys)
      throws IOException {
    Path saved = directory.resolve(CHECKPOINT);
    if (Files.notExists(directory.resolve(KEY))) {
      SigningKey made = SigningKey.generate(name);
      if (Files.notExists(saved)) {
        write(CHECKPOINT, "");
      }
      write(KEY, made.secretText());
    }
    if (Files.notExists(saved)) {
      throw new IOException(
          saved + " is gone, so this key could cosign a fork: put it back, or use a new directory");
    }
    SigningKey key = SigningKey.parse(Files.readString(directory.resolve(KEY)));
    Files.writeString(publicKeyFile(), key.publicKey().asWitness() + "\n");
    return new Witness(
        key,
        cluster,
        plainKeys,
        Files.readString(saved),
        text -> write(CHECKPOINT, text),
        InstantSource.system());
  }

  private void write(String file, String text) throws IOException {
    DurableFiles.write(directory.resolve(file), text.getBytes(UTF_8), DurableFiles.OWNER_ONLY);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
