package io.fenceline.receipt;

import java.io.IOException;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A C2SP witness of one cluster: it cosigns a checkpoint only if that extends the last one that it
 * cosigned. A restore changes the origin, and an operator could hide a fork behind that, so all of
 * the cluster's origins count as one log.
 */
public final class Witness {
  /** The protocol has no place for endorsements, so they travel in this header, in base64. */
  public static final String ENDORSEMENT_HEADER = "Fenceline-Endorsement";

  public static final int OK = 200;
  public static final int CONFLICT = 409;
  public static final int INCONSISTENT = 422;
  private static final int MALFORMED = 400;
  private static final int UNSIGNED = 403;
  private static final int UNKNOWN_LOG = 404;

  private static final Pattern REQUEST =
      Pattern.compile("old (0|[1-9][0-9]{0,17})\n((?:[^\n]+\n){0,63})\n(.*)", Pattern.DOTALL);

  /** An HTTP status and its body. */
  public record Answer(int status, String body) {}

  /** Where the last checkpoint is kept. It must be on disk when the call returns. */
  public interface Store {
    void save(String cosignedCheckpoint) throws IOException;
  }

  private final SigningKey key;
  private final Supplier<Verifier> cluster;
  private final List<VerifierKey> plainKeys;
  private final Store store;
  private final InstantSource clock;
  private long size;
  private byte[] root = emptyRoot();

  /**
   * Starts where it left off.
   *
   * @param plainKeys signing keys that are believed with no endorsement, for standard clients
   * @param saved what the store was last given, or empty
   */
  public Witness(
      SigningKey key,
      Verifier cluster,
      List<VerifierKey> plainKeys,
      String saved,
      Store store,
      InstantSource clock) {
    this(key, () -> cluster, plainKeys, saved, store, clock);
  }

  /**
   * The same, with a key file that may change. If the supplier throws {@link
   * IllegalArgumentException}, the request is refused with that reason.
   */
  public Witness(
      SigningKey key,
      Supplier<Verifier> cluster,
      List<VerifierKey> plainKeys,
      String saved,
      Store store,
      InstantSource clock) {
    this.key = key;
    this.cluster = cluster;
    this.plainKeys = List.copyOf(plainKeys);
    this.store = store;
    this.clock = clock;
    if (!saved.isEmpty()) {
      Note note = Note.parse(saved);
      if (note.cosignedAt(key.publicKey().asWitness()).isEmpty()) {
        throw new IllegalArgumentException("the saved checkpoint is damaged, or another witness's");
      }
      remember(Checkpoint.parse(note.text()));
    }
  }

  /** The body of an add-checkpoint request. */
  public static String request(long oldSize, List<String> proof, String checkpoint) {
    StringBuilder body = new StringBuilder("old " + oldSize + "\n");
    proof.forEach(hash -> body.append(hash).append('\n'));
    return body.append('\n').append(checkpoint).toString();
  }

  /** Serves add-checkpoint. */
  public synchronized Answer add(String body, @Nullable String endorsement) throws IOException {
    Matcher request = REQUEST.matcher(body);
    Note note;
    Checkpoint checkpoint;
    List<byte[]> proof;
    try {
      if (!request.matches()) {
        throw new IllegalArgumentException("expected an old size, a proof and a checkpoint");
      }
      note = Note.parse(request.group(3));
      checkpoint = Checkpoint.parse(note.text());
      checkpoint.rootHash();
      proof =
          request
              .group(2)
              .lines()
              .map(h -> Encodings.fromBase64(h, Sha256.BYTES, "a hash"))
              .toList();
    } catch (IllegalArgumentException e) {
      return refusal(MALFORMED, e.getMessage());
    }
    if (!checkpoint.origin().startsWith(Checkpoint.ORIGIN_PREFIX)) {
      return refusal(UNKNOWN_LOG, "this witness does not know that origin");
    }
    try {
      checkSigned(request.group(3), note, endorsement);
    } catch (IllegalArgumentException e) {
      return refusal(UNSIGNED, e.getMessage());
    }
    return extend(Long.parseLong(request.group(1)), proof, checkpoint);
  }

  private void checkSigned(String text, Note note, @Nullable String endorsement) {
    if (endorsement != null) {
      cluster.get().withoutWitnesses().trust().open(new Checkpoint.Signed(text, endorsement));
      return;
    }
    List<VerifierKey> named = plainKeys.stream().filter(note::names).toList();
    if (named.isEmpty() || !named.stream().allMatch(note::isSignedBy)) {
      throw new IllegalArgumentException("no key that this witness trusts has signed it");
    }
  }

  private Answer extend(long oldSize, List<byte[]> proof, Checkpoint next) throws IOException {
    if (oldSize > next.size()) {
      return refusal(MALFORMED, "the old size is greater than the checkpoint's");
    }
    if (oldSize != size) {
      return new Answer(CONFLICT, size + "\n");
    }
    boolean consistent =
        size == 0
            ? proof.isEmpty() && (next.size() > 0 || Arrays.equals(next.rootHash(), emptyRoot()))
            : Merkle.consistent(root, size, next.rootHash(), next.size(), proof);
    if (!consistent) {
      return refusal(INCONSISTENT, "it does not extend the checkpoint of size " + size);
    }
    String line = Note.cosignature(next.text(), key, clock.instant());
    // Only its own line is added to the text, so that what is saved can always be read again.
    store.save(next.text() + "\n" + line);
    remember(next);
    return new Answer(OK, line);
  }

  private void remember(Checkpoint checkpoint) {
    size = checkpoint.size();
    root = checkpoint.rootHash();
  }

  private static byte[] emptyRoot() {
    return Sha256.start().digest();
  }

  private static Answer refusal(int status, @Nullable String reason) {
    return new Answer(status, Printable.of(String.valueOf(reason)) + "\n");
  }
}
