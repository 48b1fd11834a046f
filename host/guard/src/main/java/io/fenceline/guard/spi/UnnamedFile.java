package io.fenceline.guard.spi;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Links;
import java.io.IOException;
import java.nio.file.Path;

/** A file that no directory lists until it is linked, and that goes with its process till then. */
public final class UnnamedFile implements AutoCloseable {
  private final Descriptor descriptor;

  private UnnamedFile(Descriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** One for this user alone. */
  public static UnnamedFile in(Path directory) throws IOException {
    return new UnnamedFile(Links.openUnlinked(directory));
  }

  /** A name by which this process opens it. */
  public Path path() {
    return descriptor.path();
  }

  /** Gives it a name, which must be free. */
  public void link(Path target) throws IOException {
    Links.link(path(), target);
  }

  @Override
  public void close() {
    descriptor.close();
  }
}
