package io.fenceline.effects;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.sink.GuardedProcess;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** A child whose descendants take for ever to list, as they nearly do on a crowded host. */
final class SlowToSearch extends Process {
  private final Process real;

  private SlowToSearch(Process real) {
    this.real = real;
  }

  /**
   * A component that starts one, and ends with its input. It takes the host's directory, a ticket
   * and the child's command.
   */
  public static void main(String[] args) throws Exception {
    Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), "crowded", "test", "tests"));
    Gate.declare("program:" + args[2]);
    guard.awaitLease(OnCluster.PATIENCE);
    guard.<Exception>run(
        Ticket.parse(args[1]),
        permit -> {
          GuardedProcess guarded = GuardedProcess.prepare();
          List<String> command = guarded.wrap(List.of(args).subList(2, args.length));
          try (Permit.Scope own = Permit.outside()) {
            guarded.started(new SlowToSearch(new ProcessBuilder(command).start()));
          }
        });
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  @Override
  public Stream<ProcessHandle> descendants() {
    new Semaphore(0).acquireUninterruptibly();
    return real.descendants();
  }

  @Override
  public ProcessHandle toHandle() {
    return real.toHandle();
  }

  @Override
  public OutputStream getOutputStream() {
    return real.getOutputStream();
  }

  @Override
  public InputStream getInputStream() {
    return real.getInputStream();
  }

  @Override
  public InputStream getErrorStream() {
    return real.getErrorStream();
  }

  @Override
  public int waitFor() throws InterruptedException {
    return real.waitFor();
  }

  @Override
  public int exitValue() {
    return real.exitValue();
  }

  @Override
  public void destroy() {
    real.destroy();
  }
}
