package io.fenceline.api;

import io.fenceline.client.UsersFiles;
import io.fenceline.protocol.Credential;
import io.fenceline.receipt.KeyFile;
import io.fenceline.receipt.Signer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;

/**
 * What a log node finds in its keys directory.
 *
 * @param publicKey the text of the cluster's key file, {@linkplain KeyFile#withoutSigners without
 *     signers}
 */
public record NodeKeys(Credential credential, Tokens tokens, Signer signer, String publicKey) {
  static final String TOKEN_KEY_FILE = "token.key";
  static final String SIGNER_FILE = "receipt-signer.key";
  static final String PUBLIC_KEY_FILE = "receipt.pub";

  static NodeKeys read(Path directory) throws IOException {
    KeyFile publicKey = parse(directory.resolve(PUBLIC_KEY_FILE), KeyFile::parse);
    return new NodeKeys(
        Credential.load(directory),
        Tokens.read(directory.resolve(TOKEN_KEY_FILE)),
        parse(directory.resolve(SIGNER_FILE), Signer::parse),
        publicKey.withoutSigners().toString());
  }

  /** Reads a key file, and names it in any complaint. */
  public static <T> T parse(Path file, Function<String, T> parser) throws IOException {
    try {
      return parser.apply(UsersFiles.read(file));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
