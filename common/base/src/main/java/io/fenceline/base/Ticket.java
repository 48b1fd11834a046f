package io.fenceline.base;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The right to act on one grant in one epoch. Only the log issues tickets; work and data carry them
 * as opaque text. A ticket names no patient.
 *
 * @param cluster the cluster that issued it, with a {@linkplain TicketTags tag} mixed in. Compare
 *     it through {@link #isOf}.
 * @param grant the grant's number, from 0
 * @param app the app's number, from 0
 * @param stamp the sum of the grant's and the app's cells in the epoch table when it was issued.
 *     The ticket is good only while that sum is the same.
 */
public record Ticket(long cluster, int grant, int app, int stamp) {
  /** The length of every ticket's text. */
  public static final int LENGTH = 36;

  private static final String PREFIX = "fl1_";
  private static final byte[] PREFIX_BYTES = PREFIX.getBytes(US_ASCII);
  private static final int BODY_BYTES = 20;

  public Ticket {
    if (grant < 0 || app < 0 || stamp < 0) {
      throw new IllegalArgumentException("not a ticket: it holds a negative number");
    }
  }

  /**
   * Reads a ticket's text.
   *
   * @throws IllegalArgumentException if the text is damaged or is not a ticket
   */
  public static Ticket parse(String text) {
    return parse(text.getBytes(US_ASCII));
  }

  /** As {@link #parse(String)}, for text that is still in ASCII bytes, as in a header. */
  public static Ticket parse(byte[] text) {
    int start = PREFIX_BYTES.length;
    if (text.length != LENGTH || !Arrays.equals(text, 0, start, PREFIX_BYTES, 0, start)) {
      throw new IllegalArgumentException(
          "not a ticket: expected " + LENGTH + " characters starting with " + PREFIX);
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getUrlDecoder().decode(Arrays.copyOfRange(text, start, LENGTH)));
    if (bytes.capacity() != BODY_BYTES + 4 || bytes.getInt(BODY_BYTES) != check(bytes.array())) {
      throw new IllegalArgumentException("the ticket is damaged: its check does not match");
    }
    return new Ticket(bytes.getLong(), bytes.getInt(), bytes.getInt(), bytes.getInt());
  }

  /** Whether it claims to be of that cluster. */
  public boolean isOf(long issuer) {
    return (int) cluster == (int) issuer;
  }

  /** The ticket's text, safe in URLs, headers and file names. */
  @Override
  public String toString() {
    ByteBuffer bytes = ByteBuffer.allocate(BODY_BYTES + 4);
    bytes.putLong(cluster).putInt(grant).putInt(app).putInt(stamp).putInt(check(bytes.array()));
    return PREFIX + Base64.getUrlEncoder().encodeToString(bytes.array());
  }

  private static int check(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, BODY_BYTES);
    return (int) crc.getValue();
  }
}
