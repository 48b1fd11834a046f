package io.fenceline.guard.spi;

import io.fenceline.guard.internal.linux.Descriptor;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A descriptor, such as a new pipe's, that a caller keeps open for as long as it uses a permit or a
 * file. A message to say that it has finished can be lost or interrupted, and closing cannot. The
 * inode tells it from a later descriptor of the same number.
 *
 * <p>A marker that cannot be seen is neither open nor closed.
 */
public record Marker(long pid, int descriptor, long inode) {
  public boolean isOpen() {
    try {
      return isInPlace();
    } catch (IOException unseen) {
      return false;
    }
  }

  public boolean isClosed() {
    try {
      if (isInPlace()) {
        return false;
      }
      // A process whose first thread has ended shows no descriptors, though others may still run.
      try (DirectoryStream<Path> all = Files.newDirectoryStream(descriptors())) {
        return all.iterator().hasNext();
      }
    } catch (IOException | DirectoryIteratorException unseen) {
      return false;
    }
  }

  /** Whether its process lets nobody see its descriptors. */
  public boolean isHidden() throws IOException {
    try {
      Files.readSymbolicLink(path());
      return false;
    } catch (AccessDeniedException hidden) {
      return true;
    }
  }

  private boolean isInPlace() throws IOException {
    try {
      return isAt(path());
    } catch (NoSuchFileException closed) {
      return false;
    }
  }

  private boolean isAt(Path link) throws IOException {
    return (long) Files.getAttribute(link, "unix:ino") == inode;
  }

  /** Opens it, once it is known to be that very pipe, since opening a file can have effects. */
  Descriptor openPipe(Descriptor.Access access) throws IOException {
    try (Descriptor found = Descriptor.open(path(), Descriptor.Access.NONE)) {
      if (!Files.readSymbolicLink(found.path()).toString().equals("pipe:[" + inode + "]")) {
        throw new IOException("descriptor " + descriptor + " is not that pipe");
      }
      return found.reopen(access);
    }
  }

  public Path path() {
    return descriptors().resolve(Integer.toString(descriptor));
  }

  private Path descriptors() {
    return Path.of("/proc", Long.toString(pid), "fd");
  }
}
