package io.fenceline.agent;

import io.fenceline.agent.core.Slots;
import io.fenceline.guard.host.AgentSlot;
import io.fenceline.guard.host.Bell;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.SharedFile;
import io.fenceline.guard.host.SlotLayout;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The slot files of one generation. */
final class SlotFiles implements Slots, AutoCloseable {
  static final int MAX_SLOTS = 8_192;

  private static final Logger LOG = LoggerFactory.getLogger(SlotFiles.class);
  private static final Pattern SLOT_NAME =
      Pattern.compile("[0-9a-f]{16}" + Pattern.quote(HostDirectory.SLOT_SUFFIX));
  private static final long ABANDONED_DRAFT_MILLIS = 60_000;

  /**
   * Whoever can enter the host directory may add a file, which gets the agent's group. Only the
   * agent may list the slots, or remove or replace another's.
   */
  private static final int SHARED_MODE = 03733;

  private static final int PRIVATE_MODE = 0700;

  private final Path directory;
  private final long generation;
  private final Bell bell;
  private final Map<Path, SlotFile> open = new HashMap<>();

  private FileTime listedAt = FileTime.fromMillis(0);
  private boolean listAgain = true;
  private String trouble = "";

  SlotFiles(Path directory, long generation, Bell bell) {
    this.directory = directory;
    this.generation = generation;
    this.bell = bell;
  }

  /** Admits other users only if the host directory says which: not if it is open to all. */
  static void createDirectory(HostDirectory host) throws IOException {
    boolean openToAll =
        Files.getPosixFilePermissions(host.root()).contains(PosixFilePermission.OTHERS_EXECUTE);
    Files.createDirectories(host.slots());
    Files.setAttribute(host.slots(), "unix:mode", openToAll ? PRIVATE_MODE : SHARED_MODE);
  }

  @Override
  public List<Found> discover() {
    List<Found> found = new ArrayList<>();
    try {
      FileTime modified = Files.getLastModifiedTime(directory);
      // File times are coarse, so a second change may hide behind the first: list twice.
      boolean changed = !modified.equals(listedAt);
      if (changed || listAgain || !trouble.isEmpty()) {
        listedAt = modified;
        listAgain = changed;
        trouble = "";
        list(found);
      }
    } catch (IOException | DirectoryIteratorException e) {
      trouble = "cannot list the slots: " + e;
    }
    return found;
  }

  private void list(List<Found> found) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        try {
          if (!open.containsKey(path)) {
            inspect(path, found);
          }
        } catch (NoSuchFileException renamedMeanwhile) {
          listAgain = true;
        } catch (DamagedFileException e) {
          LOG.info("Removing {}: {}", path, e.getMessage());
          delete(path);
        } catch (IOException e) {
          trouble = "cannot serve a component: " + e.getMessage();
        }
      }
    }
  }

  private void inspect(Path path, List<Found> found) throws IOException {
    String name = path.getFileName().toString();
    if (name.endsWith(HostDirectory.DRAFT_SUFFIX)) {
      if (System.currentTimeMillis() - Files.getLastModifiedTime(path).toMillis()
          > ABANDONED_DRAFT_MILLIS) {
        delete(path);
      }
    } else if (SLOT_NAME.matcher(name).matches()) {
      if (open.size() == MAX_SLOTS) {
        throw new IOException("a host may have " + MAX_SLOTS + " at most");
      }
      SlotFile slot = new SlotFile(path, HexFormat.fromHexDigitsToLong(name, 0, 16));
      open.put(path, slot);
      found.add(slot);
    }
  }

  private static void delete(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot remove {}: {}", path, e.toString());
    }
  }

  @Override
  public void ring() {
    bell.ring();
  }

  @Override
  public void nudge() {
    bell.nudge();
  }

  @Override
  public String trouble() {
    return trouble;
  }

  /** The files stay, for the next agent to adopt. */
  @Override
  public void close() {
    open.values().forEach(slot -> slot.file.close());
    open.clear();
  }

  private final class SlotFile implements Found {
    private final Path path;
    private final long id;
    private final SharedFile file;
    private final AgentSlot slot;

    SlotFile(Path path, long id) throws IOException {
      this.path = path;
      this.id = id;
      file = SharedFile.open(path, SlotLayout.MAPPED_BYTES, true);
      try {
        requireBacked(SlotLayout.FIRST_BYTES);
        slot = new AgentSlot(file.memory(), id, generation, file.inode());
        requireBacked(slot.bytesInUse());
      } catch (IOException e) {
        file.close();
        throw e;
      }
    }

    private void requireBacked(long bytes) throws DamagedFileException {
      if (!file.isBacked(bytes)) {
        throw new DamagedFileException("the slot is truncated");
      }
    }

    @Override
    public long id() {
      return id;
    }

    @Override
    public AgentSlot slot() {
      return slot;
    }

    /** The lock goes when the guard's process does, in whichever PID namespace it ran. */
    @Override
    public boolean hasExited() {
      return file.tryLock();
    }

    @Override
    public void remove() {
      delete(path);
      open.remove(path);
      file.close();
    }
  }
}
