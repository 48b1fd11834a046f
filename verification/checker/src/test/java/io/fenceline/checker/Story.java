package io.fenceline.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.checker.Line.Completed;
import io.fenceline.checker.Line.ComponentEnded;
import io.fenceline.checker.Line.ComponentStarted;
import io.fenceline.checker.Line.Effect;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Line.EpochRead;
import io.fenceline.checker.Line.FaultApplied;
import io.fenceline.checker.Line.FaultLifted;
import io.fenceline.checker.Line.FaultPlanned;
import io.fenceline.checker.Line.Finished;
import io.fenceline.checker.Line.LeaseHeld;
import io.fenceline.checker.Line.RevokeAccepted;
import io.fenceline.checker.Line.RevokeSent;
import io.fenceline.checker.Line.Run;
import io.fenceline.checker.Line.Scope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A history that keeps every promise, for tests to spoil. Components 0 to 2 run for 60 s. Grant 7
 * (patient 3, app 1) is revoked at 10 s, accepted 5 ms later and complete 20 ms later.
 */
final class Story {
  static final IdSet NONE = IdSet.EMPTY;

  private final Path out;
  private final List<Line> lines = new ArrayList<>();

  Story(Path out) {
    this.out = out;
    add(new Run(at(0), "story", 1, 60, 3, 4_000, 0), new Finished(at(62_000)));
    for (int c = 0; c < 3; c++) {
      add(new ComponentStarted(at(-2_000), c, "cache", "h"), new LeaseHeld(at(-1_000), c));
      add(new ComponentEnded(at(61_000), c, Ending.STOPPED));
    }
    add(new RevokeSent(at(10_000), 0, Scope.GRANT, 7, 3, 1));
    add(new RevokeAccepted(at(10_005), 0, 1, 1), receipt(0, 10_000, 10_020, 3, 3, NONE));
    add(new EpochRead(at(60_500), 7, 3, 1, 1));
  }

  /** The time this many milliseconds after second 0. */
  static long at(long millis) {
    return 1_800_000_000_000_000L + millis * 1_000;
  }

  static Completed receipt(
      int request, long sent, long complete, int registered, int acknowledged, IdSet barred) {
    long stale = at(Math.min(complete - 2, sent + 4_002));
    return new Completed(
        at(complete),
        request,
        at(sent + 1),
        at(sent + 2),
        stale,
        1,
        registered,
        acknowledged,
        barred,
        NONE,
        NONE,
        NONE,
        0,
        0);
  }

  /** The story's receipt as it is when the hosts blocked so many components, and asked none. */
  static Completed blocked(int registered, int blocked, IdSet expired) {
    return new Completed(
        at(10_020),
        0,
        at(10_001),
        at(10_002),
        at(10_018),
        1,
        registered,
        0,
        NONE,
        NONE,
        NONE,
        expired,
        0,
        blocked);
  }

  /** The roll call of the story's revoke, half a second later. */
  static Line.RollCall rollCall(int confirmed, IdSet silent) {
    return new Line.RollCall(at(10_500), 1, 1, confirmed, silent, NONE, 0, "");
  }

  /** An effect on grant 7 that had been open for 30 ms. */
  static Effect effect(long landed, int epoch) {
    return new Effect(at(landed), 30_000, 0, 0, 7, 3, 1, epoch);
  }

  Story add(Line... more) {
    lines.addAll(List.of(more));
    return this;
  }

  Story without(Class<? extends Line> kind) {
    lines.removeIf(kind::isInstance);
    return this;
  }

  /** Puts these in the place of all lines of the first one's kind. */
  Story instead(Line... more) {
    return without(more[0].getClass()).add(more);
  }

  Story fault(String kind, String target, long from, long to, int... components) {
    return add(
        new FaultPlanned(at(from), 0, kind, target),
        new FaultApplied(at(from), at(from), 0, "victims", IdSet.of(components)),
        new FaultLifted(at(to), 0));
  }

  Story on(String machine, Line... theirs) throws IOException {
    try (Recorder recorder = Recorder.open(out, machine, "test")) {
      List.of(theirs).forEach(recorder::buffer);
    }
    return this;
  }

  Verdict check() throws IOException {
    on("here", lines.toArray(Line[]::new));
    lines.clear();
    return Checker.check(out);
  }

  JsonNode summary() throws IOException {
    check();
    return new ObjectMapper().readTree(out.resolve("summary.json").toFile());
  }

  /** The violations that were counted; fails if there are none because the run is void. */
  Map<String, Integer> violations() throws IOException {
    JsonNode summary = summary();
    if (summary.get("verdict").asText().equals("void")) {
      throw new AssertionError("void: " + summary.get("void_reasons"));
    }
    Map<String, Integer> counts = new TreeMap<>();
    summary.get("violations").forEachEntry((name, count) -> counts.put(name, count.asInt()));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }
}
