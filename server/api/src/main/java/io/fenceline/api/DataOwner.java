package io.fenceline.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.protocol.HostCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * Ties a node's data to its cluster's certificate authority. Raft tells logs apart by terms and
 * indexes, which two clusters can share, so a member with another cluster's disk would serve it.
 */
public final class DataOwner {
  private static final String FILE = "owner";

  private DataOwner() {}

  /**
   * Refuses another cluster's data, and claims a directory that has no log.
   *
   * @return whether it has a log that does not say whose it is, as up to release 0.4.0
   */
  public static boolean check(ServerConfig config, Credential credential) throws IOException {
    Path file = config.data().resolve(FILE);
    String kept = Files.notExists(file) ? "" : Files.readString(file, ISO_8859_1);
    if (!isSound(kept)) {
      if (Files.exists(config.raft()) && !kept.contains(hash(credential).toString())) {
        return true;
      }
      claim(config, credential);
    } else if (namesAnother(file, hash(credential))) {
      throw new IOException(
          "%s belongs to another cluster than the keys in %s; give the node its own data, or none"
              .formatted(config.data(), config.keys()));
    }
    return false;
  }

  /** Records that the data belongs to the cluster of the node's keys. */
  public static void claim(ServerConfig config, Credential credential) throws IOException {
    record(Files.createDirectories(config.data()).resolve(FILE), hash(credential));
  }

  /** Refuses a node's data unless it is known to be of one of these authorities. */
  static void requireAmong(Path data, List<Path> authorities) throws IOException {
    Path file = data.resolve(FILE);
    String kept = Files.notExists(file) ? "" : Files.readString(file, ISO_8859_1);
    for (Path authority : authorities) {
      ByteString pem = ByteString.copyFrom(Files.readAllBytes(authority));
      if (kept.contains(hash(HostCertificates.readChain(pem).getFirst()).toString())) {
        return;
      }
    }
    throw new IOException(
        isSound(kept)
            ? data + " belongs to another cluster"
            : "nothing shows which cluster %s belongs to. If it is this one's, run 'fenceline node claim' on its node first"
                .formatted(data));
  }

  private static HashCode hash(Credential credential) {
    return hash(credential.authority());
  }

  private static HashCode hash(X509Certificate authority) {
    return Hashing.sha256().hashBytes(authority.getPublicKey().getEncoded());
  }

  /** It says the same twice, so that damage to it does not pass for another hash. */
  static void record(Path file, HashCode hash) throws IOException {
    DurableFiles.replace(file, (hash + "\n").repeat(2).getBytes(ISO_8859_1));
  }

  static boolean namesAnother(Path file, HashCode hash) throws IOException {
    String kept = Files.readString(file, ISO_8859_1);
    return isSound(kept) && !kept.startsWith(hash.toString());
  }

  private static boolean isSound(String kept) {
    return kept.matches("([0-9a-f]{64}\n)\\1");
  }
}
