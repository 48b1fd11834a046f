package io.fenceline.drill.log;

import io.fenceline.agent.StandInFleet;
import io.fenceline.api.Preloader;
import io.fenceline.api.Rehearsals;
import io.fenceline.api.Server;
import io.fenceline.api.ServerConfig;
import io.fenceline.base.Clock;
import io.fenceline.drill.fault.Signals;
import io.fenceline.drill.fault.SkewFile;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.nio.file.Path;

/** A log node with its machine's clock and disk: {@code CONFIG_FILE SKEW_FILE}. */
public final class LogNodeMain {
  private LogNodeMain() {}

  public static void main(String[] args) {
    Preloader.beginForLogNode();
    Signals.dieWithParent();
    try {
      run(ServerConfig.read(Path.of(args[0])), SkewFile.clockAt(Path.of(args[1])));
    } catch (IOException | RuntimeException e) {
      System.getLogger(LogNodeMain.class.getName())
          .log(System.Logger.Level.ERROR, "the log node has stopped", e);
      Runtime.getRuntime().halt(1);
    }
  }

  private static void run(ServerConfig config, Clock clock) throws IOException {
    Runnable beforeSync = clock instanceof SkewFile skews ? skews::beforeSync : () -> {};
    Server server = Server.start(config, clock, beforeSync);
    Runtime.getRuntime().addShutdownHook(new Thread(server::close));
    Rehearsals.scheduleFor(server, FreePorts::one, StandInFleet::new);
    server.stopped().join();
  }
}
