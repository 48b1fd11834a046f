package io.fenceline.drill.feeder;

import io.fenceline.agent.Feeder;
import io.fenceline.drill.fault.Signals;
import io.fenceline.drill.part.Routes;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;

/**
 * A feeder that ends with its part, and prints its counts each second: {@code LISTEN LOGS
 * CREDENTIAL SITE}.
 */
public final class FeederMain {
  private FeederMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Signals.dieWithParent();
    Feeder feeder =
        new Feeder(
            Routes.parse(args[0]).getFirst(),
            Routes.parse(args[1]),
            Credential.load(Path.of(args[2])),
            args[3]);
    Runtime.getRuntime().addShutdownHook(new Thread(feeder::close));
    while (true) {
      Thread.sleep(1_000);
      System.out.println(Instant.now() + " " + feeder.counts());
    }
  }
}
