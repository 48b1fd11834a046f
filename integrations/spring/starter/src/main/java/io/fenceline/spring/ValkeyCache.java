package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Sources.Origin;
import io.fenceline.valkey.GuardedValkey;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.NotSerializableException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.support.SimpleValueWrapper;
import org.springframework.core.ConfigurableObjectInputStream;
import org.springframework.util.ClassUtils;
import org.springframework.util.ObjectUtils;

/**
 * A Spring cache that a service's instances share, in Valkey or Redis. Make it a bean, and each
 * entry is encrypted under the tickets of the work that filled it, and is checked like a local one.
 *
 * <p>Values must be {@code Serializable}, and keys must have a {@code toString} of their own, of
 * which the server gets a digest. A value that has no ticket is not cached, and nor is one whose
 * key leads to over 10,000 objects.
 */
public final class ValkeyCache implements Cache {
  private final String name;
  private final GuardedValkey store;
  private final Duration lifetime;

  /** The store's prefix must be this cache's alone. A lifetime of zero is for good. */
  public ValkeyCache(String name, GuardedValkey store, Duration lifetime) {
    this.name = name;
    this.store = store;
    this.lifetime = lifetime;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public GuardedValkey getNativeCache() {
    return store;
  }

  /** What cannot be opened or understood is a miss, since it can be computed again. */
  @Override
  public @Nullable ValueWrapper get(Object key) {
    try {
      Ticketed<byte[]> found = fetch(digestOf(key));
      CheckedCache.Entry entry = found == null ? null : parse(key, found);
      return entry == null ? null : new SimpleValueWrapper(entry);
    } catch (Unopened | IOException | ClassNotFoundException unusable) {
      LogFactory.getLog(ValkeyCache.class)
          .warn("the cache '" + name + "' takes an entry for a miss: " + unusable);
      return null;
    }
  }

  /** A held entry is a miss, and no refusal of the work's, which may not need the held data. */
  private @Nullable Ticketed<byte[]> fetch(String digest) throws Unopened {
    try (Permit.Scope noWork = Work.unheard()) {
      return store.get(digest).orElse(null);
    } catch (Refused refused) {
      if (refused.isHeld()) {
        return null;
      }
      throw Work.refusal(refused);
    }
  }

  @Override
  public <T> T get(Object key, @Nullable Class<T> type) {
    throw unchecked();
  }

  @Override
  public <T> T get(Object key, Callable<T> loader) {
    throw unchecked();
  }

  @Override
  public void put(Object key, @Nullable Object value) {
    if (!(value instanceof CheckedCache.Entry entry)) {
      throw unchecked();
    }
    boolean isStored = false;
    try {
      byte[] state = CacheKeys.stateOf(key);
      if (!entry.tickets().isEmpty() && state != null) {
        String digest = digestOf(key);
        var bytes = Ticketed.of(entry.tickets(), format(state, entry));
        // The write's effect names the reader too, and brings the work no data.
        try (Permit.Scope noWork = Work.unheard()) {
          store.put(digest, bytes, lifetime);
        }
        isStored = true;
      }
    } catch (Refused refused) {
      throw Work.refusal(refused);
    } finally {
      if (!isStored) {
        evict(key);
      }
    }
  }

  /** It carries no data, and a stale entry must go even if the work is refused. */
  @Override
  public void evict(Object key) {
    try (Permit.Scope noData = Permit.outside()) {
      store.delete(digestOf(key));
    }
  }

  @Override
  public void clear() {
    try (Permit.Scope noData = Permit.outside()) {
      store.clear();
    }
  }

  private IllegalStateException unchecked() {
    return new IllegalStateException(
        "nothing checks the cache '" + name + "': get it from a CacheManager that is a bean");
  }

  private byte[] format(byte[] stateOfKey, CheckedCache.Entry entry) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new EntryStream(bytes)) {
      Stream<Set<Ticket>> sources =
          Stream.concat(Stream.of(entry.origin().guessed()), entry.origin().exact().stream());
      out.writeObject(
          sources.map(each -> Tickets.format(List.copyOf(each))).toArray(String[]::new));
      out.writeObject(entry.value());
      out.writeObject(stateOfKey);
      out.writeObject(Tickets.format(List.copyOf(entry.origin().askers())));
    } catch (IOException failure) {
      throw Objections.raise(
          new IllegalStateException(
              "the cache '%s' cannot store %s: cache a Serializable record"
                  .formatted(name, failure.getMessage()),
              failure));
    }
    return bytes.toByteArray();
  }

  /** Refuses the objects whose copies would not work. */
  private static final class EntryStream extends ObjectOutputStream {
    EntryStream(ByteArrayOutputStream bytes) throws IOException {
      super(bytes);
      enableReplaceObject(true);
    }

    @Override
    protected Object replaceObject(Object part) throws IOException {
      if (part instanceof GuardedEntity) {
        throw new NotSerializableException("a GuardedEntity, whose copy would have no tickets");
      } else if (part instanceof EncryptedText) {
        throw new NotSerializableException("an EncryptedText, whose copy would not open");
      }
      return part;
    }
  }

  /**
   * Null if the entry is that of another key which prints alike. Only a holder of the ring can have
   * written the bytes.
   */
  private static CheckedCache.@Nullable Entry parse(Object key, Ticketed<byte[]> found)
      throws IOException, ClassNotFoundException {
    var bytes = new ByteArrayInputStream(found.uncheckedValue());
    try (ObjectInputStream in =
        new ConfigurableObjectInputStream(bytes, ClassUtils.getDefaultClassLoader())) {
      List<Set<Ticket>> sources =
          Stream.of((String[]) in.readObject()).map(ValkeyCache::ticketsIn).toList();
      Object value = in.readObject();
      if (!Arrays.equals((byte[]) in.readObject(), CacheKeys.stateOf(key))) {
        return null;
      }
      var origin = new Origin(sources.subList(1, sources.size()), sources.get(0), askersIn(in));
      return new CheckedCache.Entry(value, found.tickets(), origin, () -> false);
    }
  }

  private static Set<Ticket> askersIn(ObjectInputStream in)
      throws IOException, ClassNotFoundException {
    try {
      return ticketsIn((String) in.readObject());
    } catch (EOFException olderRelease) {
      // It counted them among the guesses.
      return Set.of();
    }
  }

  private static Set<Ticket> ticketsIn(String text) {
    return text.isEmpty() ? Set.of() : Set.copyOf(Tickets.parse(text));
  }

  /** Each part has its length before it, since ("a, b", "c") and ("a", "b, c") print alike. */
  private String textOf(@Nullable Object key) {
    Object whole = CacheKeys.partsOf(key);
    if (whole == null) {
      return "-";
    } else if (whole instanceof List<?> || whole.getClass().isArray()) {
      Object[] parts =
          whole instanceof List<?> list ? list.toArray() : ObjectUtils.toObjectArray(whole);
      return Stream.of(parts).map(this::textOf).collect(Collectors.joining("", "(", ")"));
    } else if (ClassUtils.getMethod(whole.getClass(), "toString").getDeclaringClass()
        == Object.class) {
      throw Objections.raise(
          new IllegalStateException(
              "the cache '%s' needs a toString in its key's %s".formatted(name, whole.getClass())));
    }
    return whole.toString().length() + ":" + whole;
  }

  private String digestOf(Object key) {
    String text = textOf(key);
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
