package io.fenceline.log.affected;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The cursors of one list. They are encrypted, since a page may end at a patient of another app.
 * That also refuses a cursor of another list, or from before a restore or a recovery.
 */
final class Cursors {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final byte END = 1;

  /** More than any patient's name, whose length a cursor's must not give away. */
  private static final int BLOCK_BYTES = 512;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKeySpec key;
  private final String list;

  Cursors(byte[] key, String list) {
    this.key = new SecretKeySpec(key, "AES");
    this.list = list;
  }

  String of(byte[] state) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    try {
      byte[] hidden = cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(padded(state));
      return Base64.getUrlEncoder().withoutPadding().encodeToString(Bytes.concat(nonce, hidden));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  byte[] open(String cursor) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(cursor);
      if (bytes.length < NONCE_BYTES + TAG_BYTES) {
        throw foreign();
      }
      byte[] padded =
          cipher(Cipher.DECRYPT_MODE, bytes)
              .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES);
      return Arrays.copyOf(padded, Bytes.lastIndexOf(padded, END));
    } catch (IllegalArgumentException | AEADBadTagException _) {
      throw foreign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  private static byte[] padded(byte[] state) {
    byte[] padded = Arrays.copyOf(state, (state.length / BLOCK_BYTES + 1) * BLOCK_BYTES);
    padded[state.length] = END;
    return padded;
  }

  private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce, 0, NONCE_BYTES));
    cipher.updateAAD(list.getBytes(UTF_8));
    return cipher;
  }

  private static ListRefused foreign() {
    return ListRefused.invalid(
        "'after' is not from this list, or is from before a restore or a recovery;"
            + " start the list again");
  }
}
