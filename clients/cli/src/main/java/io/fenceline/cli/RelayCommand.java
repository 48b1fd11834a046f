package io.fenceline.cli;

import io.fenceline.agent.relay.Relay;
import io.fenceline.protocol.Addresses;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    description = "Lets nearby agents share one copy of what they missed. Runs until SIGTERM.")
final class RelayCommand extends Action {
  @Option(
      names = "--credential",
      required = true,
      paramLabel = "DIR",
      description = "A host's credential, from 'fenceline credential issue'.")
  Path credential = Path.of("");

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "What agents have as 'relay' in their agent.json.")
  String listen = "";

  @Override
  Exit run() throws IOException, InterruptedException {
    Relay relay = new Relay(Addresses.resolve(listen), Credential.load(credential));
    Foreground.stopAtExit(relay::close);
    print(Map.of("listen", listen), () -> "The relay listens on " + listen);
    new CountDownLatch(1).await();
    return Exit.DONE;
  }
}
