package io.fenceline.agent;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.Tls;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The host's credential as it stands, and the agent's half of a renewal. A new key is used only
 * once it is on disk, since its first use ends the old one. Where nothing can be written, the old
 * key gets a new certificate instead.
 *
 * <p>The former credential is kept too. If the node that signed a renewal is withdrawn before the
 * log has recorded the new key, the former is the only one that the log still knows.
 */
final class CredentialKeeper {
  /** Keeps the disk off the agents' threads. One serves a JVM, which holds a file's lock once. */
  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("fenceline-renewal").daemon().factory());

  /**
   * A refused renewal is tried again after this, since the log may have recorded it late. That is
   * before a node asks the former key a second time, and would then report it as a copy.
   */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A credential, ready for connections. */
  record InUse(
      Credential credential, Supplier<SslContext> toNodes, Supplier<SslContext> toFeeders) {
    InUse(Credential credential) {
      this(
          credential,
          Suppliers.memoize(() -> Tls.client(credential)),
          Suppliers.memoize(() -> Tls.feederClient(credential)));
    }
  }

  private final @Nullable Path home;
  private volatile InUse current;

  /** Every node that asks is offered the same, until one certificate has been taken. */
  private @Nullable KeyPair offered;

  private boolean offeredIsNew;
  private String refusedKey = "";
  private long refusedNanos;

  CredentialKeeper(Credential credential) {
    home = credential.home().orElse(null);
    current = new InUse(credential);
  }

  InUse current() {
    return current;
  }

  /** The public key to have certified. Empty if {@code used} has been renewed already. */
  CompletableFuture<Optional<ByteString>> offer(InUse used) {
    return inBackground(() -> {
      if (!isLatest(used)) {
        return Optional.empty();
      }
      if (offered == null) {
        Credential old = used.credential();
        offeredIsNew = home != null && Files.isWritable(home);
        offered = offeredIsNew ? HostCertificates.newKeys() : keysOf(old);
      }
      return Optional.of(ByteString.copyFrom(offered.getPublic().getEncoded()));
    });
  }

  /** Takes a node's answer to {@link #offer}, unless {@code used} has been renewed meanwhile. */
  CompletableFuture<InUse> accept(InUse used, ByteString chain) {
    return inBackground(() -> {
      KeyPair keys = offered;
      if (keys == null || !used.equals(current)) {
        return current;
      }
      Credential old = used.credential();
      Credential next =
          Credential.of(old.authority(), HostCertificates.readChain(chain), keys.getPrivate());
      if (!next.identity().equals(old.identity())) {
        throw new IOException("the new certificate is for " + next.identity());
      }
      if (home != null && offeredIsNew) {
        save(home, used, next);
      } else {
        use(next);
      }
      return current;
    });
  }

  /** Turns to the other saved credential, since {@code used} was refused for its signer. */
  CompletableFuture<InUse> replaceRefused(InUse used) {
    return inBackground(() -> {
      if (home != null && used.equals(current)) {
        refusedKey = used.credential().terms().key();
        refusedNanos = System.nanoTime();
        if (isLatest(used)) {
          useIfAnother(Credential.loadFormer(home));
        }
      }
      return current;
    });
  }

  /** A standby shares the directory, and may be renewing too. */
  private void save(Path directory, InUse used, Credential next) throws IOException {
    try (FileChannel file = FileChannel.open(directory.resolve("renewed.lock"), CREATE, WRITE);
        FileLock _ = file.lock()) {
      if (isLatest(used)) {
        used.credential().saveAsFormer(directory);
        next.saveAsRenewal(directory);
        use(next);
      }
    } catch (IOException e) {
      // A full disk must not let the credential run out.
      offered = keysOf(used.credential());
      offeredIsNew = false;
      throw e;
    }
  }

  /** Moves to a renewal that another process has saved, if there is one. */
  private boolean isLatest(InUse used) throws IOException {
    if (home != null && Files.exists(home.resolve(Credential.RENEWED_FILE))) {
      useIfAnother(Credential.load(home));
    }
    return used.equals(current);
  }

  private void useIfAnother(Credential saved) {
    Credential own = current.credential();
    String key = saved.terms().key();
    boolean refused = key.equals(refusedKey) && System.nanoTime() - refusedNanos < RETRY_NANOS;
    if (saved.identity().equals(own.identity()) && !key.equals(own.terms().key()) && !refused) {
      use(saved);
    }
  }

  private void use(Credential credential) {
    offered = null;
    current = new InUse(credential);
  }

  private static KeyPair keysOf(Credential credential) {
    return new KeyPair(credential.certificate().getPublicKey(), credential.key());
  }

  private static <T> CompletableFuture<T> inBackground(Callable<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.call();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        THREAD);
  }
}
