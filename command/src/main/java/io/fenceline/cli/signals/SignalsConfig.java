package io.fenceline.cli.signals;

import static io.fenceline.cli.signals.Receiver.require;

import io.fenceline.client.ConfigFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The transmitter's file.
 *
 * @param issuer the address under which receivers reach it
 * @param state the directory of the signing key, and of the receivers' tokens and cursors
 */
record SignalsConfig(
    String issuer,
    String listen,
    Path certificate,
    Path key,
    Path state,
    List<Receiver> receivers) {
  static final int MAX_RECEIVERS = 256;

  static SignalsConfig read(Path file) throws IOException {
    return ConfigFile.read(
        file,
        List.of("issuer", "listen", "certificate", "key", "state", "receivers"),
        SignalsConfig::of);
  }

  private static SignalsConfig of(ConfigFile config) {
    URI issuer = Receiver.https(config, "issuer");
    require(
        issuer.getPath().isEmpty() && issuer.getQuery() == null,
        "'issuer' must end with its host or port, without a '/'");
    List<Receiver> receivers = config.objects("receivers", Receiver.KEYS, Receiver::of);
    require(
        receivers.size() <= MAX_RECEIVERS,
        "a process takes " + MAX_RECEIVERS + " receivers, so run another for the rest");
    Set<String> names = new HashSet<>();
    for (Receiver receiver : receivers) {
      require(names.add(receiver.name()), "two receivers are named '" + receiver.name() + "'");
    }
    return new SignalsConfig(
        issuer.toString(),
        config.text("listen"),
        config.path("certificate"),
        config.path("key"),
        config.path("state"),
        receivers);
  }
}
