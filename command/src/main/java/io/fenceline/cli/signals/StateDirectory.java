package io.fenceline.cli.signals;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.nimbusds.jose.JOSEException;
import io.fenceline.client.ConfigFile;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.text.ParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The signing key, and for each receiver a token, a cursor and the receipts that it was not told
 * of. It names no patient.
 */
final class StateDirectory implements AutoCloseable {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int TOKEN_BYTES = 32;

  private final Path directory;
  private final FileChannel lock;

  StateDirectory(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another transmitter is running in " + directory);
    }
  }

  Signer signer(String issuer) throws IOException {
    Path file = directory.resolve("signing.jwk");
    try {
      return new Signer(issuer, secret(file, Signer::newKey));
    } catch (ParseException | JOSEException _) {
      throw new IllegalArgumentException(file + " holds no private RSA key; delete it to get one");
    }
  }

  /** The bearer token with which the receiver calls. */
  String token(Receiver receiver) throws IOException {
    Path file = directory.resolve(receiver.name() + ".token");
    String token = secret(file, StateDirectory::newToken);
    Receiver.require(
        token.length() >= 2 * TOKEN_BYTES, file + " is too short; delete it to get a new token");
    return token;
  }

  private static String newToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static String secret(Path file, Supplier<String> make) throws IOException {
    if (Files.notExists(file)) {
      DurableFiles.write(file, (make.get() + "\n").getBytes(UTF_8), DurableFiles.OWNER_ONLY);
    }
    return Files.readString(file).strip();
  }

  /** The cursor through which the receiver has acknowledged everything. */
  String cursor(Receiver receiver) throws IOException {
    if (Files.notExists(placeOf(receiver))) {
      saveSearch(receiver, receiver.after());
      write(placeOf(receiver), receiver, receiver.after());
    }
    return read(placeOf(receiver), receiver);
  }

  /**
   * How far the stream has been read, while no event has yet shown that the receiver's app exists.
   */
  Optional<String> search(Receiver receiver) throws IOException {
    return Files.exists(searchOf(receiver))
        ? Optional.of(read(searchOf(receiver), receiver))
        : Optional.empty();
  }

  private static String read(Path file, Receiver receiver) throws IOException {
    return ConfigFile.read(
        file,
        List.of("app", "cursor"),
        place -> {
          // Whoever had the old app's token would be shown the new app's patients.
          Receiver.require(
              place.text("app").equals(receiver.app()),
              "this receiver followed another app, so give the new one a name of its own");
          return place.text("cursor");
        });
  }

  void save(Receiver receiver, String cursor) throws IOException {
    write(placeOf(receiver), receiver, cursor);
    Files.deleteIfExists(searchOf(receiver));
  }

  void saveSearch(Receiver receiver, String cursor) throws IOException {
    write(searchOf(receiver), receiver, cursor);
  }

  /** Adds to the events that the operator must pass on, and returns their file. */
  Path saveUntold(Receiver receiver, List<String> lines) throws IOException {
    Path file = directory.resolve(receiver.name() + ".untold");
    if (Files.notExists(file)) {
      DurableFiles.write(file, new byte[0], DurableFiles.OWNER_ONLY);
    }
    Files.write(file, lines, APPEND);
    try (FileChannel written = FileChannel.open(file, WRITE)) {
      written.force(false);
    }
    return file;
  }

  private static void write(Path file, Receiver receiver, String cursor) throws IOException {
    ConfigFile.write(file, Map.of("app", receiver.app(), "cursor", cursor));
  }

  private Path searchOf(Receiver receiver) {
    return directory.resolve(receiver.name() + ".searched");
  }

  private Path placeOf(Receiver receiver) {
    return directory.resolve(receiver.name() + ".json");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
