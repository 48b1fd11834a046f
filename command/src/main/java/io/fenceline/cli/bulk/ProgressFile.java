package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.fenceline.client.ApiProtocol;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An unfinished run: which batches of a file have been accepted, and as which receipts. It names no
 * patient.
 *
 * <p>A batch's idempotency key holds the run's id, so the log knows the batch even if a crash came
 * before its line here. Only a run that is meant to revoke anew has an id of its own. What other
 * runs of the same file have sent is in {@link SentBatches}.
 *
 * <p>A batch is named by its number. Since format 2, one that was too large has halves, such as 3a
 * and 3b. The split is noted first: once a half is revoked, the whole might be let through.
 */
public final class ProgressFile implements AutoCloseable {
  private static final String MAGIC = "fenceline-progress ";
  private static final Pattern HEADER =
      Pattern.compile(MAGIC + "[12] cluster=(\\S+) rows=(\\S+) run=(\\S+)");
  private static final Pattern BATCH =
      Pattern.compile("batch=(\\d{1,9}[ab]*) (?:first=(\\d{1,18})|split)");
  static final String USUAL_RUN = "on-";
  private static final int MAX_BYTES = 64 << 20;

  private final Path path;
  private final FileChannel channel;
  private final String rows;
  private final String usualRun;
  private final String identity;
  private final Map<String, Long> firstReceipts = new HashMap<>();
  private final Set<String> splits = new HashSet<>();
  private String run = "";
  private boolean resumed;

  private ProgressFile(
      Path path, FileChannel channel, String rows, String usualRun, String identity) {
    this.path = path;
    this.channel = channel;
    this.rows = rows;
    this.usualRun = usualRun;
    this.identity = identity;
  }

  /**
   * Resumes the run that the file records, or begins one.
   *
   * @param again revoke every row anew, whatever an earlier run did, unless this is that run's
   *     retry
   */
  public static ProgressFile open(
      Path path, BulkFile file, String cluster, @Nullable String caseReference, boolean again)
      throws IOException {
    String identity = runOf(file.identity(), cluster);
    FileChannel channel;
    try {
      channel = FileChannel.open(path, CREATE, READ, WRITE);
    } catch (IOException e) {
      throw new IOException("cannot write " + path + "; name another place with --progress", e);
    }
    try {
      if (channel.tryLock() == null) {
        throw new IllegalStateException("another run of this file is under way: it holds " + path);
      }
      ProgressFile progress =
          new ProgressFile(
              path, channel, digest(file, caseReference), runOf(file.name(), cluster), identity);
      progress.load(cluster, again);
      return progress;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** A run cannot resume under another case, since its first batches would be missing from that. */
  private static String digest(BulkFile file, @Nullable String caseReference) {
    return caseReference == null
        ? file.digest()
        : Hashing.sha256().hashString(file.digest() + caseReference, UTF_8).toString();
  }

  /**
   * Another file is another request, though it may list the same patients. A restored cluster still
   * has its original's keys and records, but all its grants are newer.
   */
  private static String runOf(String file, String cluster) {
    String both = Hashing.sha256().hashString(cluster + "/" + file, UTF_8).toString();
    return USUAL_RUN + both.substring(0, 32);
  }

  private void load(String cluster, boolean again) throws IOException {
    String text = new String(Channels.newInputStream(channel).readNBytes(MAX_BYTES), ISO_8859_1);
    if (!text.isEmpty() && !text.startsWith(MAGIC)) {
      throw new IllegalArgumentException(path + " is not a progress file; see --progress");
    }
    // A last line without its end was cut short by a crash.
    String whole = text.substring(0, text.lastIndexOf('\n') + 1);
    List<String> lines = Splitter.on('\n').omitEmptyStrings().splitToList(whole);
    if (lines.isEmpty() || (again && !isOfTheSameCommand(lines.getFirst(), cluster))) {
      run = again ? UUID.randomUUID().toString() : usualRun;
      channel.truncate(0);
      append(MAGIC + "2 cluster=" + cluster + " rows=" + rows + " run=" + run);
    } else {
      resume(lines, cluster);
      channel.truncate(whole.length());
    }
  }

  /** Whether the unfinished run was revoking these very rows anew too. */
  private boolean isOfTheSameCommand(String firstLine, String cluster) {
    Matcher header = HEADER.matcher(firstLine);
    return header.matches()
        && header.group(1).equals(cluster)
        && header.group(2).equals(rows)
        && !header.group(3).startsWith(USUAL_RUN);
  }

  private void resume(List<String> lines, String cluster) {
    Matcher header = HEADER.matcher(lines.getFirst());
    if (!header.matches()) {
      throw new IllegalArgumentException(path + " is not a progress file of format version 1 or 2");
    }
    if (!header.group(1).equals(cluster) || !header.group(2).equals(rows)) {
      throw new IllegalArgumentException(
          ("%s records an unfinished run %s, so nothing was sent. Add --again to revoke every row now,"
                  + " or put the new rows in a file of their own")
              .formatted(
                  path,
                  header.group(1).equals(cluster)
                      ? "of other rows or of another case"
                      : "on another cluster"));
    }
    run = header.group(3);
    resumed = true;
    for (String line : lines.subList(1, lines.size())) {
      Matcher batch = BATCH.matcher(line);
      if (!batch.matches()) {
        throw new IllegalArgumentException(
            path + " is damaged; delete it, and run the file without --again");
      }
      if (batch.group(2) == null) {
        splits.add(batch.group(1));
      } else {
        firstReceipts.put(batch.group(1), Long.valueOf(batch.group(2)));
      }
    }
  }

  /** Ends the run. Call it once the result has been given. */
  public void finish() throws IOException {
    Files.delete(path);
  }

  /** After a refusal: a run that has revoked nothing is not unfinished, and may be corrected. */
  public void discardIfUnused() throws IOException {
    if (!resumed && firstReceipts.isEmpty()) {
      finish();
    }
  }

  /** What the runs on this cluster have in common whose files have this name, rows and case. */
  String byName() {
    return usualRun + "/" + rows;
  }

  /** The same for the runs of this very file, under any name. */
  String byIdentity() {
    return identity + "/" + rows;
  }

  /** The same for all files of these rows and this case. */
  String byRows(String cluster) {
    return runOf("", cluster) + "/" + rows;
  }

  String run() {
    return run;
  }

  boolean revokesAnew() {
    return !run.startsWith(USUAL_RUN);
  }

  String idempotencyKey(String ofRun, String batch) {
    return ApiProtocol.KEY_OF_FILES + rows + "-" + ofRun + "-" + batch;
  }

  OptionalLong firstReceipt(String batch) {
    Long first = firstReceipts.get(batch);
    return first == null ? OptionalLong.empty() : OptionalLong.of(first);
  }

  void accepted(String batch, long firstReceipt) throws IOException {
    append("batch=" + batch + " first=" + firstReceipt);
    firstReceipts.put(batch, firstReceipt);
  }

  boolean isSplit(String batch) {
    return splits.contains(batch);
  }

  void split(String batch) throws IOException {
    // A file that was begun in format 1 becomes format 2 here.
    channel.write(ISO_8859_1.encode("2"), MAGIC.length());
    append("batch=" + batch + " split");
    splits.add(batch);
  }

  private void append(String line) throws IOException {
    ByteBuffer bytes = ISO_8859_1.encode(line + "\n");
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
