package io.fenceline.api;

import static java.util.Comparator.comparing;

import io.fenceline.client.ApiProtocol;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tokens and credentials that a cluster's directory has issued, without their secrets. Each has
 * a file of its own, so that commands may issue at the same time.
 */
public record IssueRecord(Path directory) {
  public static final String TOKEN = "token";
  public static final String HOST = "host";
  public static final String NODE = "node";
  public static final String FEEDER = "feeder";
  private static final int FORMAT = 2;

  /**
   * One token or credential.
   *
   * @param kind {@link #TOKEN}, {@link #HOST}, {@link #NODE} or {@link #FEEDER}
   * @param issued an RFC 3339 time
   * @param ends when a token ends unless it is renewed. Format 1 and credentials have none.
   * @param apps those to which a token is confined, if it is
   */
  public record Entry(
      int format,
      String id,
      String kind,
      String name,
      List<String> roles,
      String issued,
      @Nullable String ends,
      @Nullable List<String> apps) {}

  /** Is on disk when it returns, so call it before the secret is handed out. */
  void add(Token token) throws IOException {
    add(token.id(), TOKEN, token.name(), token.roles(), token.ends().toString(), token.apps());
  }

  void add(String id, String kind, String name) throws IOException {
    add(id, kind, name, Set.of(), null, Apps.ALL);
  }

  private void add(
      String id, String kind, String name, Set<Role> roles, @Nullable String ends, Apps apps)
      throws IOException {
    String now = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    List<String> roleNames = roles.stream().sorted().map(Role::toString).toList();
    byte[] json =
        ApiProtocol.encode(
            new Entry(
                FORMAT,
                id,
                kind,
                name,
                roleNames,
                now,
                ends,
                apps.isConfined() ? apps.names() : null));
    DurableFiles.write(directory.resolve(id + ".json"), json, DurableFiles.OWNER_ONLY);
  }

  /** Oldest first. */
  public List<Entry> all() throws IOException {
    List<Entry> entries = new ArrayList<>();
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.json")) {
        for (Path file : files) {
          entries.add(read(file));
        }
      }
    }
    entries.sort(comparing(Entry::issued).thenComparing(Entry::name));
    return entries;
  }

  /** The entry with this id, which must be hexadecimal digits. */
  public Optional<Entry> find(String id) throws IOException {
    Path file = directory.resolve(id + ".json");
    return Files.exists(file) ? Optional.of(read(file)) : Optional.empty();
  }

  private static Entry read(Path file) throws IOException {
    try {
      Entry entry = ApiProtocol.decode(Files.readAllBytes(file), Entry.class);
      if (entry.format() < 1 || entry.format() > FORMAT) {
        throw new IOException(file + " is not of format version 1 to " + FORMAT);
      }
      return entry;
    } catch (UncheckedIOException e) {
      throw new IOException(file + " is damaged", e);
    }
  }
}
