package io.fenceline.cli.local;

import com.google.common.collect.ImmutableMap;
import io.fenceline.agent.Feeder;
import io.fenceline.api.ClusterFiles;
import io.fenceline.base.Addresses;
import io.fenceline.client.ConfigFile;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One feeder's configuration file.
 *
 * @param listen where agents reach it
 * @param logs the agent-link addresses of the log's nodes
 * @param credential the directory with the feeder's credential
 * @param site where it stands, or empty
 */
public record FeederConfig(String listen, List<String> logs, Path credential, String site) {
  private static final String FILE = "feeder.json";

  public FeederConfig {
    logs = List.copyOf(logs);
    logs.forEach(Addresses::parse);
    Addresses.parse(listen);
    Identity.checkSite(site);
  }

  /** Where a feeder's file is kept, beside its credential. */
  public static Path fileOf(ClusterFiles files, String feeder) {
    return files.feederDirectory(feeder).resolve(FILE);
  }

  /** For a feeder that dials every log node that the cluster's directory knows. */
  public static FeederConfig of(ClusterFiles files, String feeder, String listen)
      throws IOException {
    return new FeederConfig(listen, AgentConfig.logsOf(files), files.feederDirectory(feeder), "");
  }

  public FeederConfig withSite(String value) {
    return new FeederConfig(listen, logs, credential, value);
  }

  /** The addresses of the feeders in the cluster's directory, but for those of other sites. */
  static List<String> addressesIn(ClusterFiles files, String site) throws IOException {
    List<String> addresses = new ArrayList<>();
    if (Files.exists(files.feedersDirectory())) {
      try (Stream<Path> homes = Files.list(files.feedersDirectory())) {
        for (Path file :
            homes.map(home -> home.resolve(FILE)).filter(Files::exists).sorted().toList()) {
          FeederConfig feeder = read(file);
          if (site.isEmpty() || feeder.site.isEmpty() || feeder.site.equals(site)) {
            addresses.add(feeder.listen);
          }
        }
      }
    }
    return addresses;
  }

  public static FeederConfig read(Path file) throws IOException {
    return ConfigFile.read(
        file,
        List.of("listen", "logs", "credential", "site"),
        keys ->
            new FeederConfig(
                keys.text("listen"),
                keys.texts("logs"),
                keys.path("credential"),
                keys.has("site") ? keys.text("site") : ""));
  }

  public void write(Path file) throws IOException {
    Map<String, Object> values =
        new LinkedHashMap<>(
            ImmutableMap.of("listen", listen, "logs", logs, "credential", credential));
    if (!site.isEmpty()) {
      values.put("site", site);
    }
    ConfigFile.write(file, values);
  }

  public Feeder start() throws IOException {
    return new Feeder(
        Addresses.resolve(listen),
        logs.stream().map(Addresses::parse).toList(),
        Credential.load(credential),
        site);
  }
}
