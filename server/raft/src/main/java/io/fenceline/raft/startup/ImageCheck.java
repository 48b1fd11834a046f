package io.fenceline.raft.startup;

import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.transport.Sightings;
import io.fenceline.raft.transport.pb.Sighting;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Stops a node whose machine was resumed from an old image. Its disk and its {@link RestartMark}
 * then agree, so only a peer that has seen a later mark can tell. No connection outlives such a
 * step back, and each new one begins with this check.
 */
public final class ImageCheck implements Sightings {
  private final Map<String, Sighting> latest = new ConcurrentHashMap<>();
  private final RestartMark mark;
  private final Consumer<Throwable> fatal;

  public ImageCheck(RestartMark mark, Consumer<Throwable> fatal) {
    this.mark = mark;
    this.fatal = fatal;
  }

  public void saw(String node, Sighting sighting) {
    latest.put(node, sighting);
  }

  @Override
  public Sighting of(String node) {
    return latest.getOrDefault(node, Sighting.getDefaultInstance());
  }

  @Override
  public boolean admits(String by, Sighting ofThisNode) {
    if (!mark.voidIfBehind(ofThisNode)) {
      return true;
    }
    fatal.accept(
        new IllegalStateException(
            "%s has seen this node at a later point, so its machine was resumed from an old image. Start it again, and it catches up before it votes"
                .formatted(by)));
    return false;
  }
}
