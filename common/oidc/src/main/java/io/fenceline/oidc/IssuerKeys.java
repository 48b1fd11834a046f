package io.fenceline.oidc;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one issuer's keys. Its ages are on the monotonic clock, so a step of the wall clock
 * neither keeps a withdrawn key nor keeps a new one out. Any thread may call.
 */
final class IssuerKeys {
  private static final long FRESH_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long OUTAGE_NANOS = Duration.ofMinutes(50).toNanos();
  private static final long OUTAGE_RETRY_NANOS = Duration.ofSeconds(30).toNanos();

  /** There are at most two fetches in this time, whatever tokens come. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  record Copy(JWKSet keys, long nanos) {}

  private final URL address;
  private final ResourceRetriever web;
  private final LongSupplier nanos;
  private final ReentrantLock fetching = new ReentrantLock();
  private volatile @Nullable Copy copy;
  private volatile boolean isFailing;
  private volatile long lastTryNanos;
  private long tryBeforeNanos;

  IssuerKeys(URL address, ResourceRetriever web, LongSupplier nanos) {
    this.address = address;
    this.web = web;
    this.nanos = nanos;
    lastTryNanos = nanos.getAsLong() - PAUSE_NANOS;
    tryBeforeNanos = lastTryNanos;
  }

  Copy current() throws IOException {
    Copy known = copy;
    long nowNanos = nanos.getAsLong();
    if (known == null || nowNanos - known.nanos >= OUTAGE_NANOS) {
      Copy fetched = newerThan(known);
      if (fetched == null) {
        throw new IOException("they have just been asked for");
      }
      return fetched;
    }
    // An issuer that hangs holds up only one token at a time.
    boolean isPaused =
        isFailing && (fetching.isLocked() || nowNanos - lastTryNanos < OUTAGE_RETRY_NANOS);
    if (nowNanos - known.nanos < FRESH_NANOS || isPaused) {
      return known;
    }
    try {
      Copy fetched = newerThan(known);
      return fetched == null ? known : fetched;
    } catch (IOException outage) {
      return known;
    }
  }

  /** Null if they have just been fetched. */
  @Nullable Copy newerThan(@Nullable Copy seen) throws IOException {
    long askedNanos = nanos.getAsLong();
    fetching.lock();
    try {
      Copy known = copy;
      if (known != null && (seen == null || known.nanos != seen.nanos)) {
        return known;
      }
      boolean isTooSoon = nanos.getAsLong() - tryBeforeNanos < PAUSE_NANOS;
      if (isFailing && (isTooSoon || lastTryNanos - askedNanos > 0)) {
        throw new IOException("the last request for them failed");
      }
      return isTooSoon ? null : fetch();
    } finally {
      fetching.unlock();
    }
  }

  private Copy fetch() throws IOException {
    Copy fetched = null;
    try {
      JWKSet keys = JWKSet.parse(web.retrieveResource(address).getContent());
      fetched = new Copy(keys, nanos.getAsLong());
      copy = fetched;
      return fetched;
    } catch (ParseException | RuntimeException e) {
      throw new IOException(address + " gave no key set: " + e.getMessage(), e);
    } finally {
      isFailing = fetched == null;
      tryBeforeNanos = lastTryNanos;
      lastTryNanos = nanos.getAsLong();
    }
  }
}
