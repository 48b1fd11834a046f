package io.fenceline.api;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.hash.Hashing;
import io.fenceline.log.Backups;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Founds a cluster again from a backup. A backup lacks the withdrawals that came after it, so each
 * restore makes a new authority and token key, and its data serves under no others.
 *
 * @param nodes the founders of the restored cluster
 * @param replaced where the former keys and the hosts' directories now are
 */
public record Restore(List<String> nodes, Path replaced) {
  private static final String KEYS_FILE = "restored-keys";

  /** Gives every node in the cluster's directory new keys, and the backup as its data. */
  public static Restore run(ClusterFiles files, Path backup) throws IOException {
    for (ServerConfig config : files.configs()) {
      if (Files.exists(config.data())) {
        throw new IllegalArgumentException(
            config.data() + " exists. Stop the node and move that directory away first");
      }
    }
    Backups.check(backup);
    Path replaced = files.refound();
    List<ServerConfig> founders = files.configs();
    for (ServerConfig config : founders) {
      Path mark = Files.createDirectories(config.data()).resolve(KEYS_FILE);
      Files.writeString(mark, fingerprint(config), CREATE_NEW, SYNC);
      Backups.restore(backup, config.state());
    }
    return new Restore(founders.stream().map(ServerConfig::name).toList(), replaced);
  }

  /** Refuses restored data that was copied to a node without its keys. */
  static void checkKeys(ServerConfig config) throws IOException {
    Path mark = config.data().resolve(KEYS_FILE);
    if (Files.exists(mark) && !Files.readString(mark).equals(fingerprint(config))) {
      throw new IOException(
          "%s was restored with other keys than those in %s; copy the node's whole directory"
              .formatted(config.data(), config.keys()));
    }
  }

  private static String fingerprint(ServerConfig config) throws IOException {
    return Hashing.sha256()
        .newHasher()
        .putBytes(Files.readAllBytes(config.keys().resolve(Credential.AUTHORITY_FILE)))
        .putBytes(Files.readAllBytes(config.keys().resolve(NodeKeys.TOKEN_KEY_FILE)))
        .hash()
        .toString();
  }
}
