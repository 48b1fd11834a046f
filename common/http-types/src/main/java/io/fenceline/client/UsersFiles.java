package io.fenceline.client;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Reads and writes the files that users make, and may give an owner, permissions or a link. */
public final class UsersFiles {
  private UsersFiles() {}

  /**
   * Reads text in UTF-8, or in UTF-16 with its byte order mark, as Windows saves it. A failure
   * names the file and the cause.
   */
  public static String read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory");
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    char mark = bytes.remaining() < 2 ? 0 : bytes.getChar(0);
    try {
      String text =
          (mark == 0xfeff || mark == 0xfffe ? UTF_16 : UTF_8).newDecoder().decode(bytes).toString();
      if (text.indexOf(0) < 0) {
        return text.startsWith("\ufeff") ? text.substring(1) : text;
      }
    } catch (CharacterCodingException notText) {
      // Its message names neither the file nor the cause.
    }
    throw new IOException(file + " is not text in UTF-8; save it in that encoding");
  }

  /**
   * Keeps its owner, permissions and link. After a kill or a power cut, the file has all of its old
   * text or all of this.
   */
  public static void write(Path file, String text) throws IOException {
    boolean exists = Files.exists(file);
    Path real = exists ? file.toRealPath() : file.toAbsolutePath();
    Path partial = real.resolveSibling("." + UUID.randomUUID() + ".tmp");
    try {
      if (exists) {
        Files.copy(real, partial, COPY_ATTRIBUTES);
      }
      Files.writeString(partial, text, CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(partial, real, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
    }
    try (FileChannel directory = FileChannel.open(real.resolveSibling("."))) {
      directory.force(true);
    }
  }
}
