package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Holds that last from a moment to the end of the run, and then are lifted or become revokes. */
record HoldTraffic(World world, Supplier<Target> anyTarget, long untilNanos) {
  void hold() {
    Timeline time = world.time;
    int count = time.chance(0.15) ? time.random.nextInt(2, 4) : 1;
    List<Target> targets = Stream.generate(anyTarget).limit(count).toList();
    world.client.hold(
        targets,
        id -> {
          long nanos = time.span(time.pick(List.of(MILLIS, SECONDS)), 8 * SECONDS);
          if (time.now() + nanos < untilNanos) {
            time.after(nanos, () -> world.client.lift(id, time.chance(0.2)));
          }
        });
  }
}
