package io.fenceline.guard.host;

import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;

/** The names in the directory that an agent shares with its guards. */
public record HostDirectory(Path root) {
  public static final String SLOT_SUFFIX = ".slot";

  /** Added to the name of a file that is not complete yet. */
  public static final String DRAFT_SUFFIX = ".new";

  public Path lock() {
    return root.resolve("agent.lock");
  }

  public Path table() {
    return root.resolve("table");
  }

  public Path slots() {
    return root.resolve("slots");
  }

  public Path slot(long id) {
    return slots().resolve(HexFormat.of().toHexDigits(id).concat(SLOT_SUFFIX));
  }

  public static Path draft(Path file) {
    return file.resolveSibling(file.getFileName().toString().concat(DRAFT_SUFFIX));
  }

  /** The permissions to create something with before it is opened up to others. */
  public static FileAttribute<?> ownerOnly(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}
