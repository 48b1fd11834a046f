package io.fenceline.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The file that holds the keys of encrypted values, as docs/encrypted-values.md describes it. A
 * lost key loses its values, so nothing here replaces a ring, or removes a key that may be needed.
 */
public final class KeyRingFile {
  /** The name under which components find a ring in their host directory. */
  public static final String NAME = "keyring";

  private static final String FIRST_LINE = "fenceline-keyring 2";
  private static final String FIRST_LINE_OF_FORMAT_1 = "fenceline-keyring 1";
  private static final String NO_TICKET = "-";
  private static final Pattern KEY_LINE = Pattern.compile("([0-9a-f]{16}) ([0-9a-f]{64}) (\\S+)");
  private static final int KEY_BYTES = 32;
  private static final HexFormat HEX = HexFormat.of();

  private KeyRingFile() {}

  /** Makes the grant that every write under a new key needs. */
  public interface Grants {
    /** Makes none, so that nothing can stop the key's writers, and it can never be destroyed. */
    Grants NONE = unused -> null;

    @Nullable Ticket ticketFor(String keyId) throws IOException;
  }

  /** A secret key. Its id is a digest of it, so a damaged key cannot pass for the real one. */
  public static final class Key {
    private final byte[] secret;
    private final @Nullable Ticket ticket;

    private Key(byte[] secret, @Nullable Ticket ticket) {
      this.secret = secret;
      this.ticket = ticket;
    }

    /** That of the key's grant, or null if the key is permanent. */
    public @Nullable Ticket ticket() {
      return ticket;
    }

    public long id() {
      try {
        return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(secret)).getLong();
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("every JDK has SHA-256", e);
      }
    }

    public byte[] secret() {
      return secret.clone();
    }

    /** The id, which is no secret. */
    @Override
    public String toString() {
      return HEX.toHexDigits(id());
    }
  }

  /**
   * The keys in a ring's text, oldest first.
   *
   * @throws IllegalArgumentException if it has none, or any line is damaged
   */
  public static List<Key> parse(String text) {
    List<String> lines = inLatestFormat(text).lines().toList();
    if (lines.size() < 2 || !lines.get(0).equals(FIRST_LINE)) {
      throw new IllegalArgumentException(
          "not a key ring: expected the line '" + FIRST_LINE + "' and at least one key");
    }
    List<Key> keys = new ArrayList<>();
    for (int i = 1; i < lines.size(); i++) {
      Key key = parseKey(lines.get(i));
      if (key == null) {
        throw new IllegalArgumentException("line " + (i + 1) + " of the key ring is damaged");
      }
      keys.add(key);
    }
    return keys;
  }

  private static @Nullable Key parseKey(String line) {
    Matcher fields = KEY_LINE.matcher(line);
    if (!fields.matches()) {
      return null;
    }
    try {
      Ticket ticket = fields.group(3).equals(NO_TICKET) ? null : Ticket.parse(fields.group(3));
      Key key = new Key(HEX.parseHex(fields.group(2)), ticket);
      return key.toString().equals(fields.group(1)) ? key : null;
    } catch (IllegalArgumentException damagedTicket) {
      return null;
    }
  }

  private static String inLatestFormat(String text) {
    List<String> lines = text.strip().lines().toList();
    return lines.indexOf(FIRST_LINE_OF_FORMAT_1) != 0
        ? text.strip()
        : lines.stream()
            .skip(1)
            .map(line -> "\n" + line + " " + NO_TICKET)
            .collect(Collectors.joining("", FIRST_LINE, ""));
  }

  /** A ring's text, for {@link #parse}. */
  public static String read(Path ring) throws IOException {
    return Files.readString(ring, ISO_8859_1);
  }

  /** Makes a ring of one permanent key. */
  public static void create(Path ring) throws IOException {
    create(ring, Grants.NONE);
  }

  /** Makes a ring of one key, which only its owner can read. The file must not exist. */
  public static void create(Path ring, Grants grants) throws IOException {
    if (Files.exists(ring)) {
      throw new FileAlreadyExistsException(ring.toString());
    }
    String text = withNewKey(FIRST_LINE, grants);
    Files.createFile(
        ring, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(ring, text, TRUNCATE_EXISTING, SYNC);
    syncDirectoryOf(ring);
  }

  /** Adds a permanent key. */
  public static void addKey(Path file) throws IOException {
    addKey(file, Grants.NONE);
  }

  /** Adds a key in one step. The file keeps its owner and permissions. */
  public static void addKey(Path file, Grants grants) throws IOException {
    change(file, text -> withNewKey(text, grants));
  }

  /**
   * Removes a key, which erases its values once no other copy of the ring has it.
   *
   * @throws IllegalArgumentException unless the {@link KeyStores} show that no value needs it
   */
  public static void destroyKey(Path file, String id) throws IOException {
    change(
        file,
        text -> {
          List<Key> keys = parse(text);
          List<String> ids = keys.stream().map(Key::toString).toList();
          int index = ids.indexOf(id);
          if (index < 0) {
            throw new IllegalArgumentException(
                "%s has no key %s, only %s".formatted(file, id, ids));
          } else if (ids.lastIndexOf(id) == ids.size() - 1) {
            throw new IllegalArgumentException(
                "new values get the key " + id + ", so add another first");
          } else if (keys.get(index).ticket() == null) {
            throw new IllegalArgumentException(
                "the key "
                    + id
                    + " is permanent, so nothing can show that its writers have stopped");
          }
          KeyStores.requireUnneeded(file, id);
          return text.lines()
              .filter(line -> !line.startsWith(id))
              .collect(Collectors.joining("\n", "", "\n"));
        });
  }

  private interface Change {
    String apply(String text) throws IOException;
  }

  private static void change(Path file, Change change) throws IOException {
    Path ring = file.toRealPath();
    Path next = ring.resolveSibling(ring.getFileName() + ".new");
    try {
      Files.copy(ring, next, COPY_ATTRIBUTES);
    } catch (FileAlreadyExistsException taken) {
      throw new IOException(
          next + " exists. Delete it, unless the ring is being changed now.", taken);
    }
    try {
      // The copy is the lock, so the ring may have changed just before it was made.
      String text = read(ring);
      var unused = parse(text);
      Files.writeString(next, change.apply(inLatestFormat(text)), TRUNCATE_EXISTING, SYNC);
      Files.move(next, ring, ATOMIC_MOVE);
    } catch (IOException | RuntimeException failure) {
      Files.delete(next);
      throw failure;
    }
    syncDirectoryOf(ring);
  }

  /** Makes the ring the one that a host's components use unless they are told of another. */
  public static void link(Path hostDirectory, Path ring) throws IOException {
    Path next = hostDirectory.resolve(NAME + ".link");
    Files.deleteIfExists(next);
    Files.createSymbolicLink(next, ring.toAbsolutePath());
    Files.move(next, hostDirectory.resolve(NAME), ATOMIC_MOVE);
  }

  private static String withNewKey(String lines, Grants grants) throws IOException {
    byte[] secret = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(secret);
    String id = new Key(secret, null).toString();
    return "%s\n%s %s %s\n"
        .formatted(
            lines, id, HEX.formatHex(secret), Objects.toString(grants.ticketFor(id), NO_TICKET));
  }

  private static void syncDirectoryOf(Path file) throws IOException {
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling("."))) {
      directory.force(true);
    }
  }
}
