package io.fenceline.cli.local;

import io.fenceline.agent.Feeder;
import io.fenceline.base.Addresses;
import io.fenceline.client.ConfigFile;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * One feeder's configuration file.
 *
 * @param listen where agents reach it
 * @param logs the agent-link addresses of the log's nodes
 * @param credential the directory with the feeder's credential
 */
public record FeederConfig(String listen, List<String> logs, Path credential) {
  public FeederConfig {
    logs = List.copyOf(logs);
    logs.forEach(Addresses::parse);
    Addresses.parse(listen);
  }

  public static FeederConfig read(Path file) throws IOException {
    return ConfigFile.read(
        file,
        List.of("listen", "logs", "credential"),
        keys -> new FeederConfig(keys.text("listen"), keys.texts("logs"), keys.path("credential")));
  }

  public Feeder start() throws IOException {
    return new Feeder(
        Addresses.resolve(listen),
        logs.stream().map(Addresses::parse).toList(),
        Credential.load(credential));
  }
}
