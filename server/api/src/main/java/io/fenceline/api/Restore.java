package io.fenceline.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.fenceline.log.ArchiveList;
import io.fenceline.log.Backups;
import io.fenceline.log.LostLog;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Founds a cluster again from a backup. A backup lacks the withdrawals that came after it, so each
 * restore makes a new authority and token key, and its data serves under no others.
 *
 * @param nodes the founders of the restored cluster
 * @param replaced where the former keys and the hosts' directories now are
 * @param lost what a damaged disk had lost of the backup's history, if anything
 * @param archive the archived files that the history needs
 * @param dropped a survivor's last requests, which may have been accepted and are not restored
 */
public record Restore(
    List<String> nodes,
    Path replaced,
    @Nullable String lost,
    ArchiveList archive,
    List<String> dropped) {
  private static final String KEYS_FILE = "restored-keys";

  /** Takes that file's place at the first start, so that the token key can be replaced later. */
  private static final String AUTHORITY_FILE = "restored-authority";

  /**
   * Beside the keys of a restored cluster. A node with those writes {@link #AUTHORITY_FILE} before
   * it has a log, so a log without that file is a survivor of the lost cluster.
   */
  private static final String NEW_KEYS_FILE = "from-restore";

  /** Version 2 is this and the fingerprint. Version 1 was the fingerprint alone. */
  private static final String KEYS_HEADER = "fenceline restored-keys 2\n";

  private static final Pattern KEYS_FORMAT =
      Pattern.compile("(?:" + Pattern.quote(KEYS_HEADER) + ")?([0-9a-f]{64})");

  /**
   * Gives every node in the cluster's directory new keys, and the backup as its data.
   *
   * @param given a backup, or a surviving node's data, which has the later receipts, holds and bars
   */
  public static Restore run(ClusterFiles files, Path given) throws IOException {
    try (Remains remains = Remains.check(files, given)) {
      Restore done = installAsItIs(files, remains);
      files.finishRefounding();
      return done;
    }
  }

  private static Restore installAsItIs(ClusterFiles files, Remains remains) throws IOException {
    if (!remains.isSurvivor()) {
      ArchiveList archive = ArchiveList.read(remains.asBackup());
      return install(files, remains.asBackup(), files.refound(), archive, List.of());
    }
    try (LostLog lost = remains.open()) {
      ArchiveList archive = lost.archive();
      lost.prepareRestore();
      return install(files, lost.save(), files.refound(), archive, lost.dropped());
    }
  }

  static void requireEmptyNodes(ClusterFiles files) throws IOException {
    if (files.configs().isEmpty()) {
      throw new IllegalArgumentException(
          "there is no node to restore in "
              + files.directory().resolve("nodes")
              + ". Put each node's directory back there, without its data");
    }
    for (ServerConfig config : files.configs()) {
      if (Files.exists(config.data())) {
        throw new IllegalArgumentException(
            config.data() + " exists. Stop the node and move that directory away first");
      }
    }
  }

  /** Call it once the nodes have their new keys. */
  static Restore install(
      ClusterFiles files, Path backup, Path replaced, ArchiveList archive, List<String> dropped)
      throws IOException {
    List<ServerConfig> founders = files.configs();
    for (ServerConfig config : founders) {
      markKeys(config);
      Path mark = Files.createDirectories(config.data()).resolve(KEYS_FILE);
      Files.writeString(mark, KEYS_HEADER + fingerprint(config), CREATE_NEW, SYNC);
      Backups.restore(backup, config.state());
    }
    return new Restore(
        founders.stream().map(ServerConfig::name).toList(),
        replaced,
        Backups.lostFrom(founders.getFirst().state()).orElse(null),
        archive,
        dropped);
  }

  /** Keys that are issued after a restore are as new as those that it made. */
  static void markKeysLike(List<ServerConfig> others, ServerConfig issued) throws IOException {
    for (ServerConfig other : others) {
      if (hasNewKeys(other)) {
        markKeys(issued);
        return;
      }
    }
  }

  static void markKeys(ServerConfig config) throws IOException {
    DataOwner.record(config.keys().resolve(NEW_KEYS_FILE), authorityOf(config));
  }

  /** A restore by release 0.4.0 replaces the keys, and leaves the mark of the former ones. */
  private static boolean hasNewKeys(ServerConfig config) throws IOException {
    Path mark = config.keys().resolve(NEW_KEYS_FILE);
    return Files.exists(mark) && !DataOwner.namesAnother(mark, authorityOf(config));
  }

  private static HashCode authorityOf(ServerConfig config) throws IOException {
    byte[] certificate = Files.readAllBytes(config.keys().resolve(Credential.AUTHORITY_FILE));
    return Hashing.sha256().hashBytes(certificate);
  }

  /**
   * Refuses restored data that was copied to a node without its keys, and the lost cluster's log
   * under the new keys. That log is the longest, so it would be elected and undo the restore.
   */
  static void checkKeys(ServerConfig config) throws IOException {
    Path mark = config.data().resolve(KEYS_FILE);
    Path authority = config.data().resolve(AUTHORITY_FILE);
    boolean recorded = Files.exists(authority);
    boolean another = recorded && DataOwner.namesAnother(authority, authorityOf(config));
    boolean newKeys = hasNewKeys(config);
    if (newKeys && Files.exists(config.raft()) && (another || !recorded)) {
      throw new IOException(
          "%s holds a log from before the restore that made this node's keys; move that directory away, and copy the node's directory again"
              .formatted(config.data()));
    }
    if (Files.notExists(mark)) {
      if (another) {
        throw otherKeys(config);
      }
      if (newKeys && !recorded) {
        Files.createDirectories(config.data());
        DataOwner.record(authority, authorityOf(config));
      }
      return;
    }
    Matcher saved = KEYS_FORMAT.matcher(Files.readString(mark, ISO_8859_1));
    if (!saved.matches()) {
      throw new IOException(
          mark + " is damaged, or of a later version than 2; copy it from another restored node");
    }
    if (!saved.group(1).equals(fingerprint(config))) {
      throw otherKeys(config);
    }
    DataOwner.record(authority, authorityOf(config));
    Files.delete(mark);
  }

  private static IOException otherKeys(ServerConfig config) {
    return new IOException(
        "%s was restored with other keys than those in %s; copy the node's whole directory"
            .formatted(config.data(), config.keys()));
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
