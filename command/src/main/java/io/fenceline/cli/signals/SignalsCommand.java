package io.fenceline.cli.signals;

import static com.google.common.base.Strings.emptyToNull;
import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.ShutdownHook;
import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "signals",
    description = {
      "Tells outside parties of their app's revokes and holds, as OpenID Shared Signals.",
      "It needs a token with the role audit, and runs until SIGTERM."
    })
public final class SignalsCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "Its address, and the receivers.")
  Path file = Path.of("");

  private interface Step {
    void take() throws InterruptedException;
  }

  @Override
  protected Exit run() throws IOException {
    SignalsConfig config = SignalsConfig.read(file);
    FencelineClient client = client();
    try (StateDirectory state = new StateDirectory(config.state())) {
      Signer signer = state.signer(config.issuer());
      SignalsServer server = new SignalsServer(config, signer);
      List<Step> loops = new ArrayList<>();
      for (Receiver receiver : config.receivers()) {
        Outbox outbox = new Outbox(receiver, signer, state);
        server.admit(state.token(receiver), outbox);
        Follower follower =
            new Follower(
                outbox,
                after ->
                    await(client.changes(receiver.app(), emptyToNull(after), true, Outbox.PAGE)));
        loops.add(follower::step);
        if (receiver.push() != null) {
          loops.add(new Pusher(outbox, receiver.push())::step);
        }
      }
      server.start();
      ShutdownHook.stopAtExit(() -> {});
      CompletableFuture<Throwable> failure = new CompletableFuture<>();
      // A loop that ended unseen would leave its receiver uninformed, so the process ends with it.
      Thread.Builder threads =
          Thread.ofPlatform()
              .daemon()
              .uncaughtExceptionHandler((_, cause) -> failure.complete(cause));
      loops.forEach(step -> threads.start(() -> repeat(step)));
      print(
          Map.of("issuer", config.issuer(), "state", config.state().toString()),
          () ->
              "The transmitter %s listens. Each receiver's token is in %s."
                  .formatted(config.issuer(), config.state().resolve("NAME.token")));
      throw new IllegalStateException("the transmitter failed", failure.join());
    }
  }

  private static void repeat(Step step) {
    try {
      while (true) {
        step.take();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
