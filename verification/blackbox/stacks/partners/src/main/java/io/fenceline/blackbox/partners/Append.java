package io.fenceline.blackbox.partners;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;

/** A task that adds a document to a file. The pause stands for other work. */
public record Append(Path file, String document) implements Callable<Path> {
  @Override
  public Path call() throws Exception {
    Thread.sleep(100);
    return Files.writeString(file, document, CREATE, APPEND);
  }
}
