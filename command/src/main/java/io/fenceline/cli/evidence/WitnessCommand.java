package io.fenceline.cli.evidence;

import io.fenceline.base.Addresses;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.ShutdownHook;
import io.fenceline.cli.witness.WitnessDirectory;
import io.fenceline.cli.witness.WitnessServer;
import io.fenceline.receipt.Verifier;
import io.fenceline.receipt.VerifierKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "witness",
    description = {
      "Cosigns a cluster's checkpoints for as long as its history only grows. Runs until SIGTERM.",
      "It is for an auditor to run, and learns nothing of any patient."
    })
public final class WitnessCommand extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "For its key and the last checkpoint. Keep it.")
  Path home = Path.of("");

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's key file. It is read for each request, so you can replace it.")
  Path key = Path.of("");

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
  String listen = "127.0.0.1:7480";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "For a new key, such as audit.example.org/w1. Default: ${DEFAULT-VALUE}.")
  String name = "witness";

  @Option(
      names = "--log-key",
      paramLabel = "KEY",
      description = "Also believe this one signing key, for clients that send no endorsement.")
  List<String> logKeys = new ArrayList<>();

  @Override
  protected Exit run() throws IOException, InterruptedException {
    var _ = KeyOption.read(key);
    List<VerifierKey> plainKeys = logKeys.stream().map(VerifierKey::parse).toList();
    try (WitnessDirectory directory = WitnessDirectory.open(home)) {
      WitnessServer server =
          new WitnessServer(
              Addresses.resolve(listen), directory.witness(name, this::presentKeys, plainKeys));
      ShutdownHook.stopAtExit(server::close);
      Path publicKey = directory.publicKeyFile();
      print(
          Map.of("url", "http://" + listen, "public_key", publicKey.toString()),
          () ->
              "The witness listens. Export with --witness http://%s, and verify with --witness-key %s"
                  .formatted(listen, publicKey));
      new CountDownLatch(1).await();
    }
    return Exit.DONE;
  }

  private Verifier presentKeys() {
    try {
      return KeyOption.read(key);
    } catch (IOException e) {
      throw new IllegalArgumentException("the witness cannot read its key file", e);
    }
  }
}
