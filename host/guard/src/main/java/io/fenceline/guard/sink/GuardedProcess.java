package io.fenceline.guard.sink;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.Output;
import io.fenceline.guard.internal.intercept.ChildInputs;
import io.fenceline.guard.internal.linux.DeathSignal;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.EarlyPipeEnd;
import io.fenceline.guard.internal.linux.SystemCalls;
import io.fenceline.guard.spi.Daemons;
import io.fenceline.guard.spi.Observing;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A child process under the current permit's tickets. It runs in a session of its own, and a permit
 * stays open until that session is empty. An abort kills the whole session. So does this process's
 * death: the kernel then kills the session's groups, and a small watchdog, which waits on a pipe
 * that only this process holds open, looks for any descendants that have left them.
 *
 * <p>The search for descendants reads every process on the host, and so can outlast an abort. All
 * that this process's death would do is then done without it.
 */
public final class GuardedProcess {
  private static final String WATCHDOG = "fenceline-watch";
  private static final long FIRST_POLL_MILLIS = 10;
  private static final long POLL_MILLIS = 100;

  /** Dash drops variables whose names are not identifiers, such as {@code log.level}. */
  private static final String SHELL = new File("/bin/bash").canExecute() ? "/bin/bash" : "/bin/sh";

  /**
   * Its arguments are the child's session and the mark. A line on the pipe dismisses it. It
   * inherits the child's environment, in which {@code TMOUT} would end its wait.
   */
  private static final String WATCH =
      """
      set +efu
      unset TMOUT
      trap '' HUP INT TERM
      printf %s >/proc/self/comm
      read -r _ <&9 && exit
      session=$1 mark=$2
      read -r me _ </proc/self/stat
      for stat in /proc/[0-9]*/stat; do
        read -r line <"$stat" || continue
        set -- ${line##*) }
        pid=${line%%%% *}
        [ "$4" = "$session" ] || [ "/proc/$pid/fd/9" -ef "/proc/$me/fd/9" ] || continue
        [ "$pid" != "$me" ] && kill -KILL "$pid"
      done
      for limits in $(grep -ls "^Max file locks  *$mark " /proc/[0-9]*/limits); do
        pid=${limits#/proc/}
        kill -KILL "${pid%%/*}"
      done
      """
          .formatted(WATCHDOG);

  /**
   * Its arguments are the pipe, the mark, {@code setsid}, the shell, the watchdog's script and the
   * command. It waits for a line, which says that the kernel's signal is set up. The second fork
   * hides the watchdog from the command, and its own session spares it that signal. Dash calls the
   * limit {@code -w}.
   */
  private static final String SCRIPT =
      """
      exec 9<"$1" || exit 126
      ( unset TMOUT; read -r _ <&9 ) || exit 126
      ( "$3" "$4" -c "$5" "$0" $$ "$2" </dev/null >/dev/null 2>&1 & )
      { ulimit -S -x "$2" || ulimit -S -w "$2"; } 2>/dev/null
      shift 5
      exec "$@"
      """;

  /** Every descendant inherits the pipe under this number, even one that leaves the session. */
  private static final int INHERITED = 9;

  /**
   * A descendant may also close the pipe and clear its environment. It keeps its limit on file
   * locks, which Linux does not enforce, so that is set to this plus the pipe's inode as a mark.
   */
  private static final long FIRST_MARK = 1L << 40;

  private final Permit permit;
  private final long mark;
  private final int readEnd;
  private final EarlyPipeEnd writeEnd;
  private final Path pipeLink;
  private final ChildGroups groups = new ChildGroups();
  private final ChildSockets sockets = new ChildSockets();
  private final CountDownLatch changed = new CountDownLatch(1);

  /** Set by whoever closes the pipe and the permit. */
  private final AtomicBoolean ended = new AtomicBoolean();

  /** The program's name, if it may open no connection. */
  private volatile @Nullable String offline;

  private GuardedProcess(Permit outer) throws Refused, IOException {
    // The pipe may close only after a killed process's memory is freed, as its sockets do.
    permit =
        outer.join(
            EffectOptions.sending(EffectOptions.DEFAULT.budget()).withAbort(changed::countDown));
    try {
      int[] pipe = newPipe();
      readEnd = pipe[0];
      try (var own = new Descriptor(pipe[1])) {
        mark = FIRST_MARK + (Long) Files.getAttribute(own.path(), "unix:ino");
        pipeLink = Files.readSymbolicLink(own.path());
        writeEnd = new EarlyPipeEnd(own, Descriptor.Access.WRITE_ONLY);
      } catch (IOException e) {
        SystemCalls.close(pipe[0]);
        throw e;
      }
    } catch (IOException e) {
      permit.close();
      throw e;
    }
  }

  /** If this process had it as {@link #INHERITED}, it would pass for a descendant. */
  private static int[] newPipe() throws IOException {
    int[] ends = SystemCalls.pipe();
    if (ends[0] != INHERITED && ends[1] != INHERITED) {
      return ends;
    }
    try {
      return SystemCalls.pipe();
    } finally {
      SystemCalls.close(ends[0]);
      SystemCalls.close(ends[1]);
    }
  }

  /**
   * Starts the builder's command. It needs {@code setsid}, a shell and Perl. Unless the program is
   * declared, it can open no TCP connection.
   */
  public static Process start(ProcessBuilder builder) throws Refused, IOException {
    List<String> command = builder.command();
    requireProgram(command.get(0), builder.directory());
    GuardedProcess guarded = prepare();
    Process process = null;
    try (Permit.Scope covered = Permit.outside()) {
      process = builder.command(guarded.wrap(command)).start();
      return process;
    } finally {
      builder.command(command);
      guarded.started(process);
    }
  }

  /** Throws unless the program exists. The shell would report that only by its exit status. */
  public static void requireProgram(String program, @Nullable File directory) throws IOException {
    File file = program.startsWith("/") ? new File(program) : new File(directory, program);
    if (program.contains("/") ? !isProgram(file) : onPath(program) == null) {
      throw new IOException("there is no executable file \"" + program + "\"");
    }
  }

  private static @Nullable String onPath(String program) {
    for (String directory : System.getenv().getOrDefault("PATH", "/bin:/usr/bin").split(":", -1)) {
      File file = new File(directory.isEmpty() ? "." : directory, program);
      if (isProgram(file)) {
        return file.getAbsolutePath();
      }
    }
    return null;
  }

  private static boolean isProgram(File file) {
    return file.isFile() && file.canExecute();
  }

  /**
   * Opens the permit, for code that starts the process itself. It must start {@link #wrap}'s
   * command, and then call {@link #started} whatever happens.
   */
  public static GuardedProcess prepare() throws Refused, IOException {
    if (onPath("setsid") == null) {
      throw new IOException("a child process of an effect needs setsid; install util-linux");
    }
    if (onPath("perl") == null) {
      refuse("a child process of an effect needs perl; install perl-base or perl-interpreter");
    }
    if (!DeathSignal.isSure()) {
      refuse("a child process of an effect is refused, as " + DeathSignal.NEEDS);
    }
    return new GuardedProcess(Sinks.currentPermit("a guarded process"));
  }

  private static void refuse(String why) throws IOException {
    if (Observing.refuses("this: " + why, Observing.STANDARD_ERROR)) {
      throw new IOException(why);
    }
  }

  private static void sayOnce(String text) {
    Observing.reportOnce(text, Observing.STANDARD_ERROR);
  }

  private List<String> launcherOf(String program) {
    if (new Output(new Destination.Program(program)).isFree()) {
      return List.of();
    }
    if (Observing.isOn()) {
      sayOnce("started %s. Once the gate enforces, %s.".formatted(program, ChildNetwork.RULE));
      return List.of();
    }
    offline = program;
    return ChildNetwork.launcher("/usr/bin/env", requireNonNullElse(onPath("perl"), "perl"));
  }

  /** The child itself hears only "permission denied". */
  private void explainFailure(Process process) {
    if (offline != null && permit.abortedBy() == null && process.exitValue() != 0) {
      sayOnce("%s has failed. Note that %s.".formatted(offline, ChildNetwork.RULE));
    }
  }

  /** The command that runs the given one in a watched session. */
  public List<String> wrap(List<String> command) {
    String lifeline = "/proc/" + ProcessHandle.current().pid() + "/fd/" + readEnd;
    List<String> all =
        new ArrayList<>(List.of("setsid", SHELL, "-c", SCRIPT, WATCHDOG, lifeline, "" + mark));
    all.addAll(List.of(requireNonNullElse(onPath("setsid"), "setsid"), SHELL, WATCH));
    all.addAll(launcherOf(command.get(0)));
    // Java looks a program up on its own path, and the shell would use the child's.
    String found = command.get(0).contains("/") ? null : onPath(command.get(0));
    all.add(found == null ? command.get(0) : found);
    all.addAll(command.subList(1, command.size()));
    return all;
  }

  /** Takes over the process, or null if it could not be started. */
  public void started(@Nullable Process process) {
    if (process == null) {
      release();
      return;
    }
    try {
      groups.tieLeader(process.pid());
      writeEnd.writeLine();
    } catch (IOException goneOrNoDescriptors) {
      // It has not begun its command, and nothing would stop it in time.
      process.destroyForcibly();
    }
    ChildInputs.register(process, permit.tickets());
    Object unused = process.onExit().thenRun(changed::countDown);
    Runnable last = () -> handOver(process.pid());
    unused = permit.onAbort(() -> Daemons.schedule(last, permit.remaining().toNanos() / 4 * 3));
    Daemons.named("fenceline-child").newThread(() -> follow(process)).start();
  }

  private void follow(Process process) {
    try {
      for (long pause = FIRST_POLL_MILLIS;
          !changed.await(pause, TimeUnit.MILLISECONDS);
          pause = Math.min(2 * pause, POLL_MILLIS)) {
        groups.tieOthers(List.of(process.pid()), this::isMarked);
      }
      for (List<Long> left = members(process); !left.isEmpty(); left = members(process)) {
        if (permit.abortedBy() == null) {
          groups.tieOthers(left, this::isMarked);
          awaitAbort();
        } else {
          // This reads every process's status, and finds nothing once the leader has gone.
          List<ProcessHandle> descendants =
              process.isAlive() ? process.descendants().toList() : List.of();
          left.forEach(sockets::copyFrom);
          descendants.forEach(descendant -> sockets.copyFrom(descendant.pid()));
          // The group goes first, or a shell would take its child's death as a cue to go on.
          SystemCalls.kill(-process.pid());
          descendants.forEach(ProcessHandle::destroyForcibly);
          left.forEach(SystemCalls::kill);
          Thread.sleep(1);
        }
      }
      sockets.reset();
      release();
      explainFailure(process);
    } catch (InterruptedException | IOException e) {
      // The permit stays open, so an abort still hands the session over.
      throw new IllegalStateException("lost track of a child process", e);
    }
  }

  private void awaitAbort() throws InterruptedException {
    CountDownLatch aborted = new CountDownLatch(1);
    try (Permit.Scope scope = permit.onAbort(aborted::countDown)) {
      var unused = aborted.await(POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private boolean isMarked(long pid) {
    return SystemCalls.fileLockLimit(pid) == mark;
  }

  private void release() {
    groups.release();
    if (!ended.getAndSet(true)) {
      writeEnd.writeLine();
      closePipe();
      permit.close();
    }
  }

  /** Kills the groups, leaves the rest to the watchdog, and has receipts wait for the deadline. */
  private void handOver(long leader) {
    if (ended.getAndSet(true)) {
      return;
    }
    if (isMarked(leader)) {
      ChildGroups.trees(List.of(leader)).forEach(sockets::copyFrom);
    }
    groups.killAll();
    closePipe();
    try {
      sockets.reset();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      permit.outcomeUnknown();
      permit.close();
    }
  }

  private void closePipe() {
    SystemCalls.close(readEnd);
    writeEnd.close();
  }

  /**
   * Some of its live processes, if it has any. Each sign is looked for twice, as one look can miss
   * a fork followed by an exit. The pipe costs four times as much to look for, so it comes second:
   * on a crowded host these searches take a good part of the time that an abort has.
   */
  private List<Long> members(Process leader) throws IOException {
    LongPredicate marked = pid -> SystemCalls.sessionOf(pid) == leader.pid() || isMarked(pid);
    LongPredicate piped = pid -> hasPipe(pid, pipeLink);
    for (LongPredicate sign : List.of(marked, piped, marked, piped)) {
      List<Long> members = scan(sign);
      if (!members.isEmpty()) {
        return members;
      }
      if (leader.isAlive()) {
        return List.of(leader.pid());
      }
    }
    return List.of();
  }

  private static List<Long> scan(LongPredicate sign) throws IOException {
    String[] names = new File("/proc").list();
    if (names == null) {
      throw new IOException("cannot list /proc");
    }
    return Stream.of(names)
        .filter(name -> Character.isDigit(name.charAt(0)))
        .map(Long::valueOf)
        .filter(pid -> sign.test(pid) && isWorking(pid))
        .toList();
  }

  private static boolean hasPipe(long pid, Path pipe) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + pid + "/fd/" + INHERITED)).equals(pipe);
    } catch (IOException noneOrAnotherUsers) {
      return false;
    }
  }

  private static boolean isWorking(long pid) {
    try (InputStream in = new FileInputStream("/proc/" + pid + "/stat")) {
      String stat = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      // A zombie whose other threads still run counts more than one.
      boolean ended = fields[0].equals("Z") && fields[17].equals("1");
      return !ended && !stat.contains("(" + WATCHDOG + ")");
    } catch (IOException | IndexOutOfBoundsException unreadable) {
      return new File("/proc/" + pid).exists();
    }
  }
}
