package io.fenceline.drill.workload;

import static java.lang.Double.POSITIVE_INFINITY;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fenceline.checker.Line.Scope;
import io.fenceline.drill.workload.Fault.Action;
import io.fenceline.drill.workload.Fault.Direction;
import io.fenceline.drill.workload.Fault.Links;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.Workload.Kind;
import io.fenceline.drill.workload.Workload.Pick;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns a workload file into a {@link Workload}, or says what is wrong with it. */
final class WorkloadReader {
  private static final double DAY_S = 86_400;
  private static final double SHORTEST_S = 0.001;
  private static final int MAX_RATE_PER_S = 1_000_000;
  private static final int MAX_GRANTS = 1_000_000_000;
  private static final int MAX_PROCESSES = 100_000;
  private static final int MAX_FEEDERS = 1_000;
  private static final int MAX_HOLDS = 100_000;
  private static final int MAX_ZIPF = 10;

  private WorkloadReader() {}

  static Workload read(Path file) throws IOException {
    JsonMapper json =
        JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    try {
      Workload workload =
          Fields.read(json.readTree(Files.readAllBytes(file)), "", WorkloadReader::workload);
      checkVictims(workload);
      return workload;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + " is not JSON: " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static void checkVictims(Workload workload) {
    var unused = new Plan(workload);
    Population population = new Population(workload);
    Stream.concat(
            workload.bulkRevokes().stream().map(Workload.BulkRevoke::appRank),
            workload.holds().stream().map(Workload.Holds::appRank))
        .filter(rank -> population.sizeOf(rank - 1) == 0)
        .forEach(rank -> {
          throw new IllegalArgumentException("app_rank " + rank + " has no grants");
        });
  }

  private static Workload workload(Fields fields) {
    fields.text("about", "");
    double durationS = fields.number("duration_s", SHORTEST_S, DAY_S);
    double lastS = fields.has("duration_s") ? durationS : DAY_S;
    int logNodes = fields.count("log_nodes", 3, 5);
    fields.require(logNodes != 4, "log_nodes", "must be 3 or 5");
    Workload.Grants grants = fields.object("grants", WorkloadReader::grants);
    Sites sites = sites(fields);
    return new Workload(
        fields.text("name", "unnamed"),
        fields.anyLong("seed"),
        durationS,
        logNodes,
        fields.object("network", network -> network.number("round_trip_ms", 0, 60_000, 0)),
        sites,
        fields.object("fleet", WorkloadReader::fleet),
        grants,
        fields.object("jobs", WorkloadReader::jobs),
        fields.number("compact_every_s", SHORTEST_S, DAY_S, POSITIVE_INFINITY),
        fields.list("revokes", phase -> phase(phase, lastS)),
        fields.list(
            "bulk_revokes",
            bulk ->
                new Workload.BulkRevoke(
                    bulk.number("at_s", 0, lastS), bulk.count("app_rank", 1, grants.apps()))),
        fields.list("ends", ends -> ends(ends, lastS)),
        fields.list("holds", holds -> holds(holds, lastS, grants.apps())),
        fields.list("faults", fault -> fault(fault, lastS, sites)));
  }

  private static Sites sites(Fields fields) {
    List<String> earlier = new ArrayList<>();
    List<Sites.Entry> all =
        fields.list(
            "sites",
            site -> {
              String name = site.text("name", "");
              site.require(
                  name.matches("[a-z][a-z0-9-]*") && !earlier.contains(name),
                  "name",
                  "must be a word in lower case that no other site has");
              List<Double> millis =
                  site.object(
                      "round_trip_ms",
                      to -> earlier.stream().map(other -> to.number(other, 0, 60_000)).toList());
              earlier.add(name);
              return new Sites.Entry(name, millis);
            });
    fields.require(all.size() != 2, "sites", "must not be two, as one would have a majority");
    return new Sites(all);
  }

  private static Workload.Fleet fleet(Fields fields) {
    Map<Kind, Integer> components = new EnumMap<>(Kind.class);
    for (Kind kind : Kind.values()) {
      components.put(kind, fields.count(Names.of(kind), 0, MAX_PROCESSES, 0));
    }
    return new Workload.Fleet(
        fields.count("hosts", 1, MAX_PROCESSES),
        fields.count("feeders", 0, MAX_FEEDERS, 0),
        components,
        fields.number("idle_share", 0, 1, 0));
  }

  private static Workload.Grants grants(Fields fields) {
    return new Workload.Grants(
        fields.count("count", 1, MAX_GRANTS),
        fields.count("patients", 1, MAX_GRANTS),
        fields.count("apps", 1, 1_000_000),
        fields.number("app_zipf", 0, MAX_ZIPF, 0),
        fields.number("new_per_s", 0, MAX_RATE_PER_S, 0));
  }

  private static Workload.Jobs jobs(Fields fields) {
    double[] effectMillis =
        fields.object(
            "effect_ms",
            effect -> {
              double p50 = effect.number("p50", 0, 600_000);
              return new double[] {p50, effect.number("p99", p50, 600_000)};
            });
    return new Workload.Jobs(
        fields.count("backlog", 0, 100_000_000, 0),
        fields.number("per_s", 0, MAX_RATE_PER_S, 0),
        fields.number("grant_zipf", 0, MAX_ZIPF, 0),
        effectMillis[0],
        effectMillis[1],
        fields.number("delayed_share", 0, 1, 0),
        fields.number("delay_s", 0, DAY_S, 0));
  }

  private static Workload.Phase phase(Fields fields, double lastS) {
    double fromS = fields.number("from_s", 0, lastS);
    return new Workload.Phase(
        fromS,
        fields.number("to_s", fromS, lastS),
        fields.number("per_s", 0, MAX_RATE_PER_S),
        fields.choice("pick", List.of(Pick.values())),
        fields.number("regrant_share", 0, 1, 0),
        fields.number("regrant_after_s", 0, DAY_S, 0),
        fields.number("burst_every_s", SHORTEST_S, DAY_S, 0));
  }

  private static Workload.Ends ends(Fields fields, double lastS) {
    double fromS = fields.number("from_s", 0, lastS);
    return new Workload.Ends(
        fromS, fields.number("to_s", fromS, lastS), fields.count("count", 1, MAX_GRANTS));
  }

  private static Workload.Holds holds(Fields fields, double lastS, int apps) {
    double fromS = fields.number("from_s", 0, lastS);
    Scope of = fields.choice("of", List.of(Scope.values()));
    return new Workload.Holds(
        fromS,
        fields.number("to_s", fromS, lastS, fromS),
        fields.count("count", 1, MAX_HOLDS, 1),
        of,
        of == Scope.APP ? fields.count("app_rank", 1, apps) : 1,
        fields.number("for_s", 0, DAY_S, POSITIVE_INFINITY));
  }

  private enum Order {
    RANDOM,
    IN_TURN
  }

  private static Fault fault(Fields fields, double lastS, Sites sites) {
    double atS = fields.number("at_s", 0, lastS);
    Action action = fields.choice("kind", List.of(Action.values()));
    Target target = fields.choice("target", targets(action));
    boolean counted = fields.has("count");
    fields.require(!counted || !fields.has("share"), "share", "cannot be given beside count");
    fields.require(!fields.has("until_s") || fields.has("every_s"), "until_s", "needs every_s");
    boolean inTurn =
        fields.has("order") && fields.choice("order", List.of(Order.values())) == Order.IN_TURN;
    fields.require(
        !inTurn || target == Target.HOST || target == Target.HOST_SERVICE,
        "order",
        "can be in_turn only for host and host_service");
    int site = target == Target.SITE ? sites.named(fields.text("site", sites.nameOf(0))) : 0;
    fields.require(site >= 0, "site", "must be one of the workload's sites");
    return new Fault(
        atS,
        action,
        target,
        site,
        fields.number(
            "for_s",
            0,
            DAY_S,
            action == Action.RESTART || action == Action.UPGRADE ? 0 : POSITIVE_INFINITY),
        fields.count("count", 1, MAX_PROCESSES, 1),
        fields.number("share", 0.000_001, 1, 0),
        fields.number("every_s", SHORTEST_S, DAY_S, POSITIVE_INFINITY),
        Math.min(lastS, fields.number("until_s", atS, DAY_S, lastS)),
        inTurn,
        fields.text("name", ""),
        fields.text("same_as", ""),
        action.hitsNetwork() && fields.has("one_way")
            ? fields.choice("one_way", directions(target))
            : Direction.BOTH,
        action.hitsNetwork() && target.isLog() && fields.has("links")
            ? fields.choice("links", List.of(Links.values()))
            : Links.ALL,
        amount(fields, action),
        action == Action.DELAY && target == Target.LOG ? fields.number("loss", 0.000_1, 0.5, 0) : 0,
        action.endsProcess()
            && target.hasLogNodes()
            && fields.has("memory")
            && fields.choice("memory", List.of(Memory.values())) == Memory.LOST);
  }

  /** Only log nodes both dial and are dialled. */
  private static List<Direction> directions(Target target) {
    return target.isLog()
        ? List.of(Direction.IN, Direction.OUT, Direction.DIALLED, Direction.DIALLING)
        : List.of(Direction.IN, Direction.OUT);
  }

  private enum Memory {
    KEPT,
    LOST
  }

  static List<Target> targets(Action action) {
    return switch (action) {
      case JOIN, RETIRE -> List.of(Target.COMPONENT);
      case UPGRADE -> List.of(Target.HOST_SERVICE);
      case PAUSE_IN_EFFECT -> List.of(Target.COMPONENT, Target.HOST);
      case PAUSE, SPLIT -> List.of(Target.values());
      case KILL, RESTART, DELAY -> allBut(Target.SINK);
      default -> allBut(Target.SINK, Target.FEEDER, Target.SITE);
    };
  }

  private static List<Target> allBut(Target... others) {
    return Stream.of(Target.values()).filter(t -> !List.of(others).contains(t)).toList();
  }

  private static double amount(Fields fields, Action action) {
    return switch (action) {
      case DELAY, SLOW_DISK -> fields.number("ms", 0, DAY_S * 1000);
      case CLOCK_STEP -> fields.number("by_s", -1e9, 1e9);
      case CLOCK_RATE -> fields.number("rate", 0.01, 100);
      case OLD_DISK -> fields.number("age_s", 0, DAY_S);
      default -> 0;
    };
  }
}
