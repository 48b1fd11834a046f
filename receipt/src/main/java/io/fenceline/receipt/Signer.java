package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.require;

/** What a log node signs checkpoints with: a key, and the cluster key's endorsement of it. */
public final class Signer {
  private final SigningKey key;
  private final String endorsement;
  private final Endorsement terms;

  Signer(SigningKey key, String endorsement) {
    this.key = key;
    this.endorsement = endorsement;
    this.terms = Endorsement.read(Note.parse(endorsement));
  }

  /** Reads what {@link #secretText} wrote, or throws {@link IllegalArgumentException}. */
  public static Signer parse(String text) {
    String[] parts = text.split("\n\n", 2);
    if (parts.length != 2) {
      throw new IllegalArgumentException("not a signing key: it has no endorsement");
    }
    Signer signer = new Signer(SigningKey.parse(parts[0]), parts[1]);
    require(
        signer.terms.key().toString().equals(signer.publicKey().toString()),
        "the signing key comes with another key's endorsement");
    return signer;
  }

  /** The key and its endorsement. Keep it secret. */
  public String secretText() {
    return key.secretText() + "\n" + endorsement;
  }

  public VerifierKey publicKey() {
    return key.publicKey();
  }

  public String endorsement() {
    return endorsement;
  }

  /** How many log nodes must sign with it. */
  public int quorum() {
    return terms.quorum();
  }

  /** Whether 0.1.0 made it. Such a key makes a proof by itself. */
  public boolean isFromBeforeQuorums() {
    return terms.node().isEmpty();
  }

  /** The checkpoint as a C2SP signed note. */
  public String sign(Checkpoint checkpoint) {
    return Note.sign(checkpoint.text(), key);
  }

  /** Signs the statement and its checkpoint. */
  public ListStatement.Signed sign(ListStatement list) {
    return new ListStatement.Signed(
        new Checkpoint.Signed(sign(list.checkpoint()), endorsement), Note.sign(list.text(), key));
  }

  /** Signs the tally and its checkpoint. */
  public Tally.Signed sign(Tally tally) {
    return new Tally.Signed(
        new Checkpoint.Signed(sign(tally.checkpoint()), endorsement), Note.sign(tally.text(), key));
  }
}
