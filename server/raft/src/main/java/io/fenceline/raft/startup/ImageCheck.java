package io.fenceline.raft.startup;

import static com.google.common.base.Preconditions.checkState;

import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.storage.VmGeneration;
import io.fenceline.raft.transport.Sightings;
import io.fenceline.raft.transport.pb.Sighting;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Stops a node whose machine was resumed from an old image. Its disk and its {@link RestartMark}
 * then agree, so only the hypervisor, or a peer that has seen a later mark, can tell. No connection
 * outlives such a step back, and each new one begins with this check.
 */
public final class ImageCheck implements Sightings {
  private final Map<String, Sighting> latest = new ConcurrentHashMap<>();
  private final RestartMark mark;
  private final VmGeneration generation;
  private final Consumer<Throwable> fatal;

  public ImageCheck(RestartMark mark, VmGeneration generation, Consumer<Throwable> fatal) {
    this.generation = generation;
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
    try {
      generation.requireUnchanged();
      checkState(
          !mark.voidIfBehind(ofThisNode),
          "%s has seen this node at a later point, so its machine was resumed from an old image. Start it again, and it catches up before it votes",
          by);
      return true;
    } catch (IllegalStateException | UncheckedIOException e) {
      fatal.accept(e);
      return false;
    }
  }
}
