package io.fenceline.drill.part;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceline.drill.workload.Fault;
import io.fenceline.drill.workload.ScheduledFault;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A process's data directory, for the faults that empty it or put an old copy back. */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
public final class Disk {
  private final Path directory;
  private final Supervised owner;

  public Disk(Path directory, Supervised owner) {
    this.directory = directory;
    this.owner = owner;
  }

  /**
   * Has the copy that an {@code old_disk} strike needs taken in time, at second 0 at the latest.
   */
  public void prepare(PartContext stage, ScheduledFault strike) {
    if (strike.fault().action() == Fault.Action.OLD_DISK) {
      stage.at(Math.max(0, strike.atS() - strike.fault().amount()), () -> copy(strike));
    }
  }

  /** Waits for the killed owner to be gone, then removes or replaces its data. */
  public void spoil(ScheduledFault strike) {
    owner.awaitEnd();
    try {
      delete(directory);
      if (Files.exists(copyFor(strike))) {
        Files.move(copyFor(strike), directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot replace " + directory, e);
    }
  }

  /** Deletes a directory and all that is in it, if it exists. */
  public static void delete(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** For cleaning up, where a failure should hide no other outcome. */
  public static void deleteOrSay(Path directory) {
    try {
      delete(directory);
    } catch (IOException e) {
      System.err.println("cannot remove " + directory + ": " + e);
    }
  }

  /** The owner is stopped meanwhile, so the copy is what a crash at that moment would leave. */
  private void copy(ScheduledFault strike) {
    Runnable resume = owner.pause();
    try {
      copy(directory, copyFor(strike));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy " + directory, e);
    } finally {
      resume.run();
    }
  }

  /** RocksDB never changes an .sst file, and links keep the stop short at any number of grants. */
  private static void copy(Path from, Path to) throws IOException {
    try {
      if (from.toString().endsWith(".sst")) {
        Files.createLink(to, from);
      } else if (Files.isDirectory(from) || Files.isRegularFile(from)) {
        Files.copy(from, to, StandardCopyOption.COPY_ATTRIBUTES);
      }
    } catch (NoSuchFileException removedMeanwhile) {
      return;
    }
    if (from.toFile().listFiles() instanceof File[] children) {
      for (File child : children) {
        copy(child.toPath(), to.resolve(child.getName()));
      }
    }
  }

  private Path copyFor(ScheduledFault strike) {
    return directory.resolveSibling(directory.getFileName() + "-before-" + strike.number());
  }
}
