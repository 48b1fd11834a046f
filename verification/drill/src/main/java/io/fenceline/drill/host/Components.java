package io.fenceline.drill.host;

import io.fenceline.base.Ticket;
import io.fenceline.checker.Line;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.component.ComponentMain;
import io.fenceline.drill.part.Jvm;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Supervised;
import io.fenceline.drill.workload.Member;
import io.fenceline.drill.workload.Names;
import io.fenceline.guard.Guard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;

/** One host's component processes, and its probe's. Only the stage's thread may call. */
final class Components {
  /** About 45 MB and a dozen threads each, so that a thousand fit on one machine. */
  private static final List<String> SMALL_JVM =
      List.of(
          "-XX:+UseSerialGC",
          "-Xmx24m",
          "-Xms6m",
          "-Xmn3m",
          "-Xss256k",
          "-XX:TieredStopAtLevel=1",
          "-XX:CICompilerCount=1",
          // At a dozen jobs a second, the usual thresholds are not reached during the warm-up.
          "-XX:CompileThresholdScaling=0.1",
          "-XX:ReservedCodeCacheSize=16m",
          "-XX:CompressedClassSpaceSize=32m",
          "-XX:+EnableDynamicAgentLoading",
          "-Xlog:disable",
          "-Xlog:all=error,cds*=off,aot*=off");

  /** A part that is started again takes its components' numbers from this many starts on. */
  private static final int STARTS_PER_RUN_OF_PART = 1_000;

  /** One place on the host, and the start that fills it now. */
  final class Place {
    final Supervised process;
    final int index;
    private final String kind;
    private int starts = firstStart;
    private int number = -1;

    private Place(int index, String kind) {
      this.index = index;
      this.kind = kind;
      this.process = new Supervised(stage, kind + " " + index, this::command, this::ended);
    }

    /** -1 while no process fills it. */
    int number() {
      return number;
    }

    private ProcessBuilder command() {
      number = numbering.of(index, starts++);
      stage.recorder().write(new Line.ComponentStarted(Recorder.now(), number, kind, stage.name()));
      return jvm.with(List.of("-XX:SharedArchiveFile=" + files.classArchive()))
          .command(files.agent(), files.skews(), files.socket(), kind, number);
    }

    private void ended(Ending ending) {
      stage.recorder().write(new Line.ComponentEnded(Recorder.now(), number, ending));
      number = -1;
    }
  }

  private final PartContext stage;
  private final HostFiles files;
  private final Numbering numbering;
  private final Jvm jvm;
  private final int firstStart;
  private final Place probe;
  private final Map<Integer, Place> members = new LinkedHashMap<>();
  private final List<Place> founders = new ArrayList<>();

  Components(PartContext stage, HostFiles files, int host) throws IOException {
    this.stage = stage;
    this.files = files;
    this.numbering = new Numbering(stage.plan());
    String classPath =
        Jvm.classPathOf(ComponentMain.class, Guard.class, Ticket.class, ClassReader.class);
    this.jvm = new Jvm(SMALL_JVM, classPath, ComponentMain.class, stage.output("components.log"));
    this.firstStart = STARTS_PER_RUN_OF_PART * earlierRuns(stage);
    this.probe = new Place(numbering.probeOf(host), "probe");
    founders.add(probe);
    for (Member member : stage.plan().members()) {
      if (member.host() == host) {
        Place place = new Place(member.index(), Names.of(member.kind()));
        members.put(member.index(), place);
        if (!member.joins()) {
          founders.add(place);
        }
      }
    }
  }

  /** Has one process archive the classes that it loads, for all the others to share. */
  void archiveClasses() throws IOException {
    Path nowhere = files.root().resolve(ComponentMain.REHEARSAL);
    jvm.with(List.of("-XX:ArchiveClassesAtExit=" + files.classArchive()))
        .command(nowhere, files.skews(), files.socket(), ComponentMain.REHEARSAL, 0)
        .start()
        .onExit()
        .join();
  }

  Place probe() {
    return probe;
  }

  /** Those that run from set-up on. */
  List<Place> founders() {
    return founders;
  }

  List<Place> all() {
    return Stream.concat(Stream.of(probe), members.values().stream()).toList();
  }

  /** Those of these members that are on this host. */
  List<Place> among(List<Integer> indexes) {
    return indexes.stream().map(members::get).filter(Objects::nonNull).toList();
  }

  /** Each run of the part has opened one history file. */
  private static int earlierRuns(PartContext stage) throws IOException {
    try (Stream<Path> all = Files.walk(stage.site().out().resolve("history"))) {
      String prefix = stage.name() + "-";
      return (int) all.filter(file -> file.getFileName().toString().startsWith(prefix)).count() - 1;
    }
  }
}
