package io.fenceline.agent;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.LocalSocket;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Keeps a host's table and slots alive from one agent to the next. Their descriptors wait as
 * messages in a socket, which every guard and the standby hold. So one of those that runs can pass
 * on everything, even the slots of guards that are frozen or dead.
 *
 * <p>Safety does not rest on it: a slot that is missing from it is waited out, and a table is
 * fetched again. Its descriptors give no access, and only the agent's user can open them again.
 */
final class FdStore implements AutoCloseable {
  /** Two full sets, which a crash in {@link #store} can leave, and room to spare. */
  private static final int MAX_MESSAGES = 4 * SharedSlots.MAX_SLOTS / LocalSocket.MAX_DESCRIPTORS;

  private final LocalSocket socket;
  private int messages;

  FdStore(Descriptor descriptor) {
    socket = new LocalSocket(descriptor);
  }

  static FdStore create() throws IOException {
    return new FdStore(LocalSocket.loop("fenceline-vault-" + UUID.randomUUID()).descriptor());
  }

  Descriptor descriptor() {
    return socket.descriptor();
  }

  /** What it holds that this user made, by label, for the caller to close. It keeps them too. */
  Map<String, Descriptor> contents() throws IOException {
    Object user;
    try (Descriptor own = Descriptor.anonymous("fenceline-probe")) {
      user = Files.getAttribute(own.path(), "unix:uid");
    }
    Map<String, Descriptor> found = new HashMap<>();
    for (int i = 0; i < MAX_MESSAGES; i++) {
      for (Descriptor each : socket.receive(false)) {
        if (!Files.getAttribute(each.path(), "unix:uid").equals(user)
            || found.putIfAbsent(each.label(), each) != null) {
          each.close();
        }
      }
    }
    messages = 0;
    store(List.copyOf(found.values()));
    return found;
  }

  /** Replaces what it holds. False if the kernel would not take it all. */
  boolean store(List<Descriptor> all) {
    int old = messages;
    int wanted = Math.ceilDiv(all.size(), LocalSocket.MAX_DESCRIPTORS);
    messages = 0;
    for (int first = 0; first < all.size(); first += LocalSocket.MAX_DESCRIPTORS) {
      int end = Math.min(all.size(), first + LocalSocket.MAX_DESCRIPTORS);
      messages += socket.send(all.subList(first, end)) ? 1 : 0;
    }
    for (int i = 0; i < old; i++) {
      socket.receive(false).forEach(Descriptor::close);
    }
    return messages == wanted;
  }

  @Override
  public void close() {
    socket.close();
  }
}
