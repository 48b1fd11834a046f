package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whom an auditor trusts, as docs/receipt-format.md describes it. The cluster's key can endorse any
 * key, so a file of format 2 also lists the signers, and no others count. Immutable. Bad input
 * throws {@link IllegalArgumentException}.
 */
public final class KeyFile {
  private static final String FORMAT = "format 2";
  private static final Pattern SIGNER =
      Pattern.compile("(\\S+)(?: (node [!-~]+ quorum [1-9][0-9]?))?");

  private final VerifierKey clusterKey;

  /** Each key's {@link Endorsement#terms}, which are empty if nobody recorded them. */
  private final Map<String, String> signers = new LinkedHashMap<>();

  private final Set<String> withdrawn = new LinkedHashSet<>();
  private final Map<String, VerifierKey> witnesses = new LinkedHashMap<>();
  private boolean listsSigners;

  /** A file of one line, which believes every key that the cluster's key endorses. */
  public KeyFile(VerifierKey clusterKey) {
    this.clusterKey = clusterKey;
  }

  /** Names the file in any complaint. */
  public static KeyFile read(Path file) throws IOException {
    try {
      return parse(new String(Files.readAllBytes(file), UTF_8));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Also reads several files of one cluster that were joined, as the sum of their lines. */
  public static KeyFile parse(String text) {
    require(text.indexOf(0) < 0, "not a public key file: if it is in UTF-16, save it as UTF-8");
    List<String> lines =
        text.replace("\ufeff", "").lines().map(String::strip).filter(l -> !l.isEmpty()).toList();
    require(!lines.isEmpty(), "not a public key file: it is empty");
    KeyFile file = new KeyFile(VerifierKey.parse(lines.get(0)));
    lines.forEach(file::add);
    return file;
  }

  public VerifierKey clusterKey() {
    return clusterKey;
  }

  /** Whether it has a list, which may be empty. */
  public boolean listsSigners() {
    return listsSigners;
  }

  /** The keys that are listed and not withdrawn, oldest first. */
  public List<String> signers() {
    return signers.keySet().stream().filter(key -> !withdrawn.contains(key)).toList();
  }

  /** Lists the key of each of these joined endorsements, with its node and its quorum. */
  public KeyFile listing(String endorsements) {
    return changed(file -> {
      for (Note note : Endorsement.split(endorsements)) {
        Endorsement each = endorsed(note);
        file.list(each.key().toString(), each.terms());
      }
    });
  }

  /** Lists a key whose endorsement is not at hand, so that any endorsement of it counts. */
  public KeyFile listing(VerifierKey signer) {
    return changed(file -> file.list(signer.toString(), ""));
  }

  public KeyFile withdrawing(VerifierKey signer) {
    return changed(file -> file.withdrawn.add(signer.toString()));
  }

  /** Adds the other's signers and withdrawals. Its witnesses are its owner's own choice. */
  public KeyFile withKeysOf(KeyFile other) {
    requireOwn(other.clusterKey);
    return changed(file -> {
      other.signers.forEach(file::list);
      file.withdrawn.addAll(other.withdrawn);
    });
  }

  /**
   * For a log node, which must take the signatures of members that got their keys after it did.
   * Every release can read this form.
   */
  public KeyFile withoutSigners() {
    return changed(file -> {
      file.signers.clear();
      file.listsSigners = false;
    });
  }

  KeyFile requiring(VerifierKey witness) {
    return changed(file -> file.witnesses.put(witness.toString(), witness));
  }

  KeyFile withoutWitnesses() {
    return changed(file -> file.witnesses.clear());
  }

  /** Every one must have cosigned. */
  List<VerifierKey> witnesses() {
    return List.copyOf(witnesses.values());
  }

  /** Requires that this file believes the endorsement's key, as that node and with that quorum. */
  Endorsement believed(Note note) {
    Endorsement endorsement = endorsed(note);
    String key = endorsement.key().toString();
    String id = endorsement.key().id();
    require(
        !withdrawn.contains(key),
        "the signing key %s has been withdrawn: fetch the receipt again".formatted(id));
    if (listsSigners) {
      String terms = signers.get(key);
      require(
          terms != null,
          "the key file does not list the signing key %s: it is forged, or you need the cluster's present receipt.pub"
              .formatted(id));
      require(
          "".equals(terms) || endorsement.terms().equals(terms),
          "the key file lists the signing key %s with another node or quorum".formatted(id));
    }
    return endorsement;
  }

  /** The text of the file. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(clusterKey + "\n" + (listsSigners ? FORMAT + "\n" : ""));
    for (String key : signers()) {
      text.append(("signer " + key + " " + signers.get(key)).strip()).append('\n');
    }
    withdrawn.forEach(key -> text.append("withdrawn ").append(key).append('\n'));
    witnesses.keySet().forEach(key -> text.append("witness ").append(key).append('\n'));
    return text.toString();
  }

  private Endorsement endorsed(Note note) {
    require(
        note.isSignedBy(clusterKey),
        "the signing key is not endorsed by the cluster key %s+%s"
            .formatted(clusterKey.name(), clusterKey.id()));
    return Endorsement.read(note);
  }

  private void add(String line) {
    String[] words = line.split(" ", 2);
    if (words.length == 1) {
      requireOwn(VerifierKey.parse(line));
      return;
    }
    switch (words[0]) {
      case "format" -> {
        require(line.equals(FORMAT), "the key file is of a later format: use a newer verifier");
        listsSigners = true;
      }
      case "signer" -> {
        Matcher signer = SIGNER.matcher(words[1]);
        require(signer.matches(), "not a public key file: expected \"signer KEY node N quorum Q\"");
        String terms = signer.group(2);
        list(VerifierKey.parse(signer.group(1)).toString(), terms == null ? "" : terms);
      }
      case "withdrawn" -> withdrawn.add(VerifierKey.parse(words[1]).toString());
      case "witness" -> {
        VerifierKey witness = VerifierKey.parseWitness(words[1]);
        witnesses.put(witness.toString(), witness);
      }
      default ->
          throw new IllegalArgumentException(
              "not a public key file: after the key, each line begins with format, signer, withdrawn or witness");
    }
  }

  private void list(String key, String terms) {
    listsSigners = true;
    String known = signers.getOrDefault(key, "");
    require(
        known.isEmpty() || terms.isEmpty() || known.equals(terms),
        "the signing key " + key + " is listed with two nodes or quorums");
    signers.put(key, known.isEmpty() ? terms : known);
  }

  private void requireOwn(VerifierKey key) {
    require(
        key.toString().equals(clusterKey.toString()), "the key files are of different clusters");
  }

  private KeyFile changed(Consumer<KeyFile> change) {
    KeyFile copy = new KeyFile(clusterKey);
    copy.listsSigners = listsSigners;
    copy.signers.putAll(signers);
    copy.withdrawn.addAll(withdrawn);
    copy.witnesses.putAll(witnesses);
    change.accept(copy);
    return copy;
  }
}
