package io.fenceline.drill.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.drill.part.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/** A host's files. They are in memory, where the product's manual says a host's table belongs. */
record HostFiles(Path root) {
  /** The name follows from the part's data directory, so a restarted part clears its own away. */
  static HostFiles create(Path data, String host) throws IOException {
    UUID id = UUID.nameUUIDFromBytes((data.toAbsolutePath() + " " + host).getBytes(UTF_8));
    Path root = Path.of("/dev/shm", "fenceline-drill-" + id);
    Disk.delete(root);
    Files.createDirectory(
        root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> Disk.deleteOrSay(root)));
    return new HostFiles(root);
  }

  Path agent() {
    return root.resolve("agent");
  }

  Path skews() {
    return root.resolve("skews");
  }

  Path socket() {
    return root.resolve("hub");
  }

  Path classArchive() {
    return root.resolve("component.jsa");
  }
}
