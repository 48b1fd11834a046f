package io.fenceline.cli.local;

import io.fenceline.agent.AgentOptions;
import io.fenceline.agent.Pace;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import io.fenceline.base.Addresses;
import io.fenceline.client.ConfigFile;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One agent's configuration file.
 *
 * <p>Feeders keep the log's load about level as hosts are added. There are none by default, because
 * they add a hop and must be trusted like log nodes. Name them for more than a few hundred hosts,
 * or behind a slow link. See journal/feeders.md.
 *
 * @param directory shared with the host's guards
 * @param logs the agent-link addresses of the log's nodes
 * @param credential the directory with the host's credential
 * @param feeders the addresses of the feeders that it may use, or none
 * @param site where the host stands, or empty
 */
public record AgentConfig(
    Path directory,
    List<String> logs,
    Path credential,
    Pace pace,
    List<String> feeders,
    String site) {
  public static final String USUAL_DIRECTORY = "/run/fenceline";

  private static final List<String> KEYS =
      List.of("directory", "logs", "credential", "feeders", "site", "round_spacing_millis");

  public AgentConfig {
    logs = List.copyOf(logs);
    logs.forEach(Addresses::parse);
    feeders = List.copyOf(feeders);
    feeders.forEach(Addresses::parse);
    Identity.checkSite(site);
  }

  /** Where a host's file is kept, beside its credential. */
  public static Path fileOf(ClusterFiles files, String host) {
    return files.hostDirectory(host).resolve("agent.json");
  }

  /** For a host that has every log node and feeder that the cluster's directory knows. */
  public static AgentConfig of(ClusterFiles files, String host, Path directory) throws IOException {
    return of(files, host, directory, "");
  }

  /** The same for a host in a site, which has no feeder of another site. */
  public static AgentConfig of(ClusterFiles files, String host, Path directory, String site)
      throws IOException {
    return new AgentConfig(
        directory,
        logsOf(files),
        files.hostDirectory(host),
        Pace.DEFAULT,
        FeederConfig.addressesIn(files, site),
        site);
  }

  static List<String> logsOf(ClusterFiles files) throws IOException {
    return files.configs().stream().map(ServerConfig::agentListen).toList();
  }

  public static AgentConfig read(Path file) throws IOException {
    return ConfigFile.read(
        file,
        KEYS,
        keys ->
            new AgentConfig(
                keys.has("directory") ? keys.path("directory") : Path.of(USUAL_DIRECTORY),
                keys.texts("logs"),
                keys.path("credential"),
                new Pace(millis(keys, "round_spacing_millis", Pace.DEFAULT.roundSpacing())),
                keys.has("feeders") ? keys.texts("feeders") : List.of(),
                keys.has("site") ? keys.text("site") : ""));
  }

  private static Duration millis(ConfigFile keys, String key, Duration otherwise) {
    return keys.has(key) ? Duration.ofMillis(keys.number(key)) : otherwise;
  }

  public AgentConfig withLogs(List<String> logs) {
    return new AgentConfig(directory, logs, credential, pace, feeders, site);
  }

  /** Leaves the usual pace out, so that the file follows a later release's. */
  public void write(Path file) throws IOException {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("directory", directory);
    values.put("logs", logs);
    values.put("credential", credential);
    if (!feeders.isEmpty()) {
      values.put("feeders", feeders);
    }
    if (!site.isEmpty()) {
      values.put("site", site);
    }
    if (!pace.equals(Pace.DEFAULT)) {
      values.put("round_spacing_millis", pace.roundSpacing().toMillis());
    }
    ConfigFile.write(file, values);
  }

  public AgentOptions options() throws IOException {
    return AgentOptions.of(
            directory, logs.stream().map(Addresses::parse).toList(), Credential.load(credential))
        .withPace(pace)
        .withSite(site)
        .withFeeders(feeders.stream().map(Addresses::parse).toList());
  }
}
