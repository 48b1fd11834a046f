package io.fenceline.encryption;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.aead.XAesGcmKey;
import com.google.crypto.tink.aead.XAesGcmParameters;
import com.google.crypto.tink.aead.subtle.XAesGcmAead;
import com.google.crypto.tink.util.SecretBytes;
import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.guard.spi.Prerequisite;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one set of {@link EncryptedValues}. The newest encrypts, and each opens what it has
 * encrypted. Any number of threads may share one.
 */
public final class KeyRing {
  private static final System.Logger LOG = System.getLogger(KeyRing.class.getName());
  private static final long REREAD_NANOS = Duration.ofSeconds(1).toNanos();

  /** With this much salt, Tink's cipher is XAES-256-GCM. */
  private static final int SALT_BYTES = 12;

  /** Each write under a key needs its grant, which a permanent key lacks. */
  record Key(long id, Aead cipher, @Nullable Prerequisite grant) {}

  final Retirements retirements = new Retirements();

  private final @Nullable Path file;
  private volatile List<Key> keys = List.of();
  private volatile long nextReadNanos = System.nanoTime();

  /** Why the file could not be read last time, or null. */
  private volatile @Nullable String trouble;

  private volatile String lastWarning = "";

  private KeyRing(@Nullable Path file) {
    this.file = file;
  }

  /**
   * Follows a file that {@code fenceline keyring} made. It is read when a key is needed, at most
   * once a second. While it is missing or damaged, the keys that were last read stay in use.
   */
  public static KeyRing following(Path file) {
    return new KeyRing(file);
  }

  /**
   * For such a file's text, as it comes from a key service.
   *
   * @throws IllegalArgumentException if it is no ring, or a damaged one
   */
  public static KeyRing of(String text) {
    var ring = new KeyRing(null);
    ring.update(text);
    return ring;
  }

  /** Takes the service's newer text. If that is refused as in {@link #of}, nothing changes. */
  public void update(String text) {
    keys = KeyRingFile.parse(text).stream().map(KeyRing::withCipher).toList();
  }

  /** Says where the keys come from, and shows none. */
  @Override
  public String toString() {
    String why = trouble;
    return "the key ring"
        + (file == null ? "" : " " + file)
        + (why == null ? "" : ", which cannot be read (" + why + ")");
  }

  void warnOnce(String text) {
    if (!lastWarning.equals(text)) {
      lastWarning = text;
      LOG.log(System.Logger.Level.WARNING, "nothing is written with " + this + ": " + text);
    }
  }

  Key newest() {
    List<Key> now = all();
    return now.get(now.size() - 1);
  }

  /** There is at least one, and the oldest comes first. */
  List<Key> all() {
    List<Key> now = current();
    if (now.isEmpty()) {
      throw new IllegalStateException(
          "there is no key in " + this + ". 'fenceline keyring create' makes a ring.");
    }
    return now;
  }

  @Nullable Key find(long id) {
    List<Key> now = current();
    for (int i = now.size() - 1; i >= 0; i--) {
      if (now.get(i).id() == id) {
        return now.get(i);
      }
    }
    return null;
  }

  private List<Key> current() {
    if (file != null && isDue()) {
      reread(file);
    }
    return keys;
  }

  private boolean isDue() {
    return System.nanoTime() - nextReadNanos >= 0;
  }

  private synchronized void reread(Path ring) {
    if (!isDue()) {
      return;
    }
    try {
      update(KeyRingFile.read(ring));
      trouble = null;
    } catch (IOException | IllegalArgumentException unreadable) {
      boolean isNews = trouble == null && !keys.isEmpty();
      trouble = unreadable.toString();
      if (isNews) {
        LOG.log(System.Logger.Level.WARNING, "still using the earlier keys of " + this);
      }
    }
    nextReadNanos = System.nanoTime() + REREAD_NANOS;
  }

  private static Key withCipher(KeyRingFile.Key key) {
    try {
      var parameters = XAesGcmParameters.create(XAesGcmParameters.Variant.NO_PREFIX, SALT_BYTES);
      var secret = SecretBytes.copyFrom(key.secret(), InsecureSecretKeyAccess.get());
      return new Key(
          key.id(), XAesGcmAead.create(XAesGcmKey.create(parameters, secret, null)), grantOf(key));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM cannot encrypt with XAES-256-GCM", e);
    }
  }

  private static @Nullable Prerequisite grantOf(KeyRingFile.Key key) {
    Ticket ticket = key.ticket();
    String refusal =
        "the key "
            + key
            + " is retired, on hold or another cluster's. Give this component a ring with a newer key.";
    return ticket == null ? null : new Prerequisite(ticket, refusal);
  }
}
