package io.fenceline.drill.log;

import io.fenceline.api.ServerConfig;
import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.fault.Skew;
import io.fenceline.drill.fault.SkewFile;
import io.fenceline.drill.part.CpuGauge;
import io.fenceline.drill.part.Disk;
import io.fenceline.drill.part.DriverLink;
import io.fenceline.drill.part.FaultInjector;
import io.fenceline.drill.part.Jvm;
import io.fenceline.drill.part.Part;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Routes;
import io.fenceline.drill.part.Site;
import io.fenceline.drill.part.Site.Port;
import io.fenceline.drill.part.Supervised;
import io.fenceline.drill.workload.Fault.Action;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.ScheduledFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One log node, and its faults. Started again with the same directories, it carries on. */
public final class LogPart implements Part {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final PartContext stage;
  private final DriverLink link;
  private final int index;
  private final Routes routes;
  private final FaultInjector strikes;
  private final @Nullable SkewFile skews;
  private final Supervised node;
  private final Disk disk;
  private final FencelineClient client;
  private final Path restartMark;
  private boolean rebooting;

  public LogPart(PartContext stage, DriverLink link, int index) throws IOException {
    this.stage = stage;
    this.link = link;
    this.index = index;
    Site site = stage.site();
    routes = new Routes(stage);
    strikes = new FaultInjector(stage, strike -> strike.fault().target().hasLogNodes());
    Path home = Files.createDirectories(site.data().toAbsolutePath().resolve(stage.name()));
    Path skewFile = home.resolve("skews");
    Files.deleteIfExists(skewFile);
    boolean skewed = stage.workload().has(Action.CLOCK_RATE, Action.CLOCK_STEP, Action.SLOW_DISK);
    skews = skewed ? SkewFile.open(skewFile) : null;
    Path configFile = home.resolve("node.json");
    Files.deleteIfExists(configFile);
    ServerConfig config = config(home.resolve("data"));
    config.write(configFile);
    restartMark = config.restartMark();
    // The launcher names the cache from which a real node would start, if one has been made.
    String cache = System.getenv().getOrDefault("FENCELINE_LOG_CACHE", "");
    ProcessBuilder command =
        Jvm.of(Jvm.optionsIn("log-node.options"), LogNodeMain.class, stage.output("node.log"))
            .with(cache.isEmpty() ? List.of() : List.of("-XX:AOTCache=" + cache, "-Xlog:aot*=off"))
            .with(site.tuning().logJvm())
            .command(configFile, skewFile);
    node = new Supervised(stage, "the log node", () -> command, ending -> ended());
    disk = new Disk(home.resolve("data"), node);
    client = site.secrets().client(List.of(site.log(index, Port.API)), PATIENCE);
  }

  @Override
  public void setUp() {
    link.open(message -> {});
    node.release();
    link.sayReady();
  }

  @Override
  public void begin() {
    strikes.upcoming().stream()
        .filter(strike -> strike.logVictims().mayInclude(index))
        .forEach(strike -> disk.prepare(stage, strike));
    strikes.schedule(this::strike);
    stage.every(stage.workload().compactEveryS(), this::compact);
    stage.gauge(CpuGauge.of(stage, "log", List.of(node)));
    stage.gauge(new NodeMetrics(stage, client));
  }

  @Override
  public void tearDown() {
    rebooting = true;
    node.kill(Ending.STOPPED);
    node.awaitEnd();
    client.close();
    routes.close();
  }

  private void ended() {
    if (rebooting) {
      rebooting = false;
      try {
        Files.deleteIfExists(restartMark);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A node that is down misses its turn. One that is slow goes on after the client has left. */
  private void compact() {
    var unused = client.compact(stage.name());
  }

  private void strike(ScheduledFault strike, List<Integer> victims) {
    if (victims.contains(index) || strike.fault().action().hitsNetwork()) {
      long beganAt = Recorder.now();
      Runnable lift = apply(strike, victims);
      strikes.applied(strike, beganAt, FaultInjector.describe(victims), IdSet.EMPTY, lift);
    }
  }

  /** Returns what lifts it. */
  private Runnable apply(ScheduledFault strike, List<Integer> victims) {
    rebooting |= strike.fault().losesMemory();
    return switch (strike.fault().action()) {
      case SPLIT, DELAY -> routes.network().impose(strike, victims);
      case EMPTY_DISK, OLD_DISK -> {
        node.kill(Ending.KILLED);
        disk.spoil(strike);
        yield node::release;
      }
      case CLOCK_RATE, CLOCK_STEP, SLOW_DISK -> {
        long fromNanos = stage.skewStartNanos(strike.atS());
        Objects.requireNonNull(skews).add(Skew.of(strike.fault(), fromNanos));
        yield () -> {};
      }
      default -> node.suffer(strike.fault().action());
    };
  }

  private ServerConfig config(Path data) throws IOException {
    Site site = stage.site();
    Map<String, String> members = new HashMap<>();
    Map<String, String> detours = new HashMap<>();
    for (int other = 0; other < site.logs().size(); other++) {
      String peer = site.log(other, Port.PEER).toString();
      members.put(Names.logNode(other), peer);
      if (other != index) {
        detours.put(peer, routes.to(other, Port.PEER, Place.logNode(index)).toString());
      }
    }
    ServerConfig issued = site.secrets().files().config(stage.name());
    return new ServerConfig(
        stage.name(),
        data,
        issued.keys().toAbsolutePath(),
        site.listening(site.log(index, Port.PEER)).toString(),
        site.listening(site.log(index, Port.AGENT)).toString(),
        site.listening(site.log(index, Port.API)).toString(),
        members,
        detours,
        false,
        issued.lease(),
        stage.workload().sites().nameOf(index),
        stage.workload().sites().nameOf(0));
  }
}
