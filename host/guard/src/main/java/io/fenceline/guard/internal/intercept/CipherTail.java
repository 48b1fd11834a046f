package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.CipherOutputStream;

/**
 * Whose bytes a cipher has yet to put out. That is none for a stream cipher, up to a block for most
 * others, and everything while GCM decrypts.
 */
final class CipherTail {
  /** In decrypting, the size of the output leaves out what may turn out to be the tag. */
  private static final int TAG_BYTES = 16;

  private record Run(List<Ticket> tickets, long bytes) {}

  /** Oldest first. */
  private final Deque<Run> runs = new ArrayDeque<>();

  private long total;

  synchronized void add(List<Ticket> tickets, int bytes) {
    if (bytes > 0) {
      boolean continues = !runs.isEmpty() && runs.getLast().tickets().equals(tickets);
      runs.addLast(new Run(tickets, bytes + (continues ? runs.removeLast().bytes() : 0)));
      total += bytes;
    }
  }

  synchronized List<Ticket> tickets(CipherOutputStream stream) {
    long kept = mostKept(stream);
    while (!runs.isEmpty() && total - runs.getFirst().bytes() >= kept) {
      total -= runs.removeFirst().bytes();
    }
    return runs.stream().flatMap(run -> run.tickets().stream()).distinct().toList();
  }

  private static long mostKept(CipherOutputStream stream) {
    if (Boolean.TRUE.equals(Interception.read(Fields.CLOSED, stream))) {
      return 0;
    }
    Cipher cipher = (Cipher) requireNonNull(Interception.read(Fields.CIPHER, stream));
    boolean encrypts =
        Integer.valueOf(Cipher.ENCRYPT_MODE).equals(Interception.read(Fields.MODE, cipher));
    return cipher.getOutputSize(0) + (encrypts ? 0L : TAG_BYTES);
  }

  /** Loaded on first use, so that other programs need not have the package opened. */
  private static final class Fields {
    static final Field CIPHER = Interception.field(CipherOutputStream.class, "cipher");
    static final Field CLOSED = Interception.field(CipherOutputStream.class, "closed");
    static final Field MODE = Interception.field(Cipher.class, "opmode");
  }
}
