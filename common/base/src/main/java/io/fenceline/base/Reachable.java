package io.fenceline.base;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Chooses among a name's addresses for every dialler. It tries them as RFC 8305 does, with plain
 * connections that it closes again, since the libraries that make the real ones take one address.
 *
 * <p>An address may accept connections and serve nothing, as a paused node's does. Its caller then
 * soon asks again. So a question that is repeated begins with a random address, and a later one
 * with the address that was given last. Taking turns would fail a caller that asks twice for each
 * attempt.
 */
public final class Reachable {
  /** How long an address has to itself, unless it fails sooner. */
  private static final long HEAD_START_MILLIS = 100;

  /** How long it waits after the last has been dialled. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** Every dialler has given up on a silent peer by then. */
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(40);

  private static final int MOST_NAMES = 1_024;

  private record Name(Set<InetAddress> addresses, int port) {}

  private record Answer(InetAddress address, long nanos) {}

  private static final Map<Name, Answer> ANSWERS = new ConcurrentHashMap<>();

  private Reachable() {}

  /**
   * The first that accepts a connection, or else the first of all, so that the caller meets its
   * fault. It blocks if there are several.
   */
  public static InetSocketAddress among(InetAddress[] addresses, int port) throws IOException {
    InetSocketAddress first = new InetSocketAddress(addresses[0], port);
    if (addresses.length == 1) {
      return first;
    }
    List<InetAddress> order = Arrays.asList(addresses.clone());
    Name name = new Name(Set.copyOf(order), port);
    Answer last = ANSWERS.get(name);
    if (last != null) {
      boolean isRepeat = System.nanoTime() - last.nanos() < REPEAT_NANOS;
      int start =
          isRepeat
              ? ThreadLocalRandom.current().nextInt(order.size())
              : order.indexOf(last.address());
      Collections.rotate(order, -start);
    }
    InetSocketAddress found = race(order.toArray(InetAddress[]::new), port).orElse(first);
    if (ANSWERS.size() >= MOST_NAMES) {
      ANSWERS.clear();
    }
    ANSWERS.put(name, new Answer(found.getAddress(), System.nanoTime()));
    return found;
  }

  private static Optional<InetSocketAddress> race(InetAddress[] addresses, int port)
      throws IOException {
    List<SocketChannel> tried = new ArrayList<>();
    try (Selector selector = Selector.open()) {
      for (int i = 0; i < addresses.length; i++) {
        InetSocketAddress address = new InetSocketAddress(addresses[i], port);
        tried.add(SocketChannel.open());
        if (dial(tried.get(i), address, selector)) {
          return Optional.of(address);
        }
        long millis = i == addresses.length - 1 ? PATIENCE_MILLIS : HEAD_START_MILLIS;
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        while (millis > 0 && tried.stream().anyMatch(SocketChannel::isOpen)) {
          selector.select(millis);
          for (SelectionKey key : selector.selectedKeys()) {
            if (hasConnected((SocketChannel) key.channel())) {
              return Optional.of((InetSocketAddress) key.attachment());
            }
          }
          selector.selectedKeys().clear();
          millis = TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime());
        }
      }
      return Optional.empty();
    } finally {
      for (SocketChannel channel : tried) {
        channel.close();
      }
    }
  }

  /** Returns whether it is connected already. */
  private static boolean dial(SocketChannel channel, InetSocketAddress address, Selector selector)
      throws IOException {
    channel.configureBlocking(false).register(selector, SelectionKey.OP_CONNECT, address);
    try {
      return channel.connect(address);
    } catch (IOException | UnsupportedAddressTypeException noRoute) {
      channel.close();
      return false;
    }
  }

  /** A channel that fails closes itself. */
  private static boolean hasConnected(SocketChannel channel) {
    try {
      return channel.finishConnect();
    } catch (IOException refused) {
      return false;
    }
  }
}
