package io.fenceline.cli.security;

import com.google.common.collect.Maps;
import io.fenceline.api.ClusterFiles;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.EvidenceFiles;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TextTable;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.KeyFile;
import io.fenceline.receipt.Proof;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.VerifierKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "key",
    description = "Lists, rotates, publishes and withdraws the keys that sign receipts.",
    subcommands = {
      KeyCommands.Listing.class,
      KeyCommands.Rotate.class,
      KeyCommands.Publish.class,
      KeyCommands.Withdraw.class
    })
public final class KeyCommands {
  private KeyCommands() {}

  @Command(
      name = "list",
      description = "Shows each log node's signing key, for an outside witness.")
  static final class Listing extends BaseCommand {
    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      Map<String, String> keys =
          Maps.transformValues(directory.open().signingKeys(), String::valueOf);
      TextTable table = new TextTable("NODE", "KEY");
      keys.forEach(table::add);
      print(keys, table::toString);
      return Exit.DONE;
    }
  }

  @Command(
      name = "rotate",
      description = "Makes a new signing key for each log node. Old receipts still verify.")
  static final class Rotate extends BaseCommand {
    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();

      files.rotateSigners();
      List<String> nodes = List.copyOf(files.signingKeys().keySet());
      List<String> lines =
          files.formerSigningKeys().stream().map(key -> "withdrawn " + key).toList();
      print(
          Map.of("rotated", nodes, "to_withdraw", lines),
          () ->
              """
              Made new signing keys for %s, of which a majority must sign.
              1. Give auditors and witnesses the new %s, which lists them.
              2. Copy each %s/nodes/NAME/keys to its machine, and restart the nodes one at a time.
              3. The %d former keys stay listed. To end them: fenceline key withdraw --former
              """
                  .formatted(
                      String.join(", ", nodes),
                      files.publicKeyFile(),
                      directory.path,
                      lines.size()));
      return Exit.DONE;
    }
  }

  @Command(
      name = "publish",
      description =
          "Lists the signing keys in the receipt.pub of an earlier release, for auditors.")
  static final class Publish extends BaseCommand {
    @Option(
        names = "--with",
        paramLabel = "FILE",
        description = "An auditor's key file, whose withdrawals and signers are taken over.")
    List<Path> keyFiles = new ArrayList<>();

    @Option(
        names = "--signers-of",
        paramLabel = "FILE",
        description = "An exported receipt or bundle that you know to be true. Lists its signers.")
    List<Path> exports = new ArrayList<>();

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();
      KeyFile given = new KeyFile(KeyFile.read(files.publicKeyFile()).clusterKey());
      for (Path file : keyFiles) {
        given = given.withKeysOf(KeyFile.read(file));
      }
      for (Path file : exports) {
        given = withSignersOf(given, file);
      }
      KeyFile more = given;
      List<String> signers = files.publish(keys -> keys.withKeysOf(more)).signers();
      List<String> former = files.formerSigningKeys();
      print(
          Map.of("file", files.publicKeyFile().toString(), "signers", signers, "former", former),
          () ->
              "%s lists %d signing keys, of which %d are former ones. Give it to auditors and witnesses."
                  .formatted(files.publicKeyFile(), signers.size(), former.size()));
      if (!former.isEmpty() && keyFiles.isEmpty()) {
        note("If auditors have withdrawn keys in their own files, run this again --with those.");
      }
      return Exit.DONE;
    }

    private static KeyFile withSignersOf(KeyFile keys, Path export) throws IOException {
      List<String> endorsements = new ArrayList<>();
      try {
        EvidenceFiles.forEachPart(
            export,
            EvidenceFiles.start(export),
            bytes -> endorsements.addAll(endorsementsIn(bytes)));
        KeyFile listed = keys;
        for (String endorsement : endorsements) {
          listed = listed.listing(endorsement);
        }
        return listed;
      } catch (IllegalArgumentException | VerificationException e) {
        throw new IllegalArgumentException(export + ": " + e.getMessage(), e);
      }
    }

    private static List<String> endorsementsIn(byte[] export) {
      if (BundleFile.isBundle(export)) {
        var bundle = BundleFile.read(export);
        return List.of(bundle.signed().endorsement(), bundle.witnessed().endorsement());
      }
      Proof proof = ReceiptJson.read(export).proof();
      if (proof == null) {
        throw new IllegalArgumentException("it has no proof");
      }
      return List.of(proof.endorsement());
    }
  }

  @Command(
      name = "withdraw",
      description = "Ends former signing keys in receipt.pub. What they signed no longer verifies.")
  static final class Withdraw extends BaseCommand {
    @Parameters(paramLabel = "KEY", description = "A public key, as receipt.pub lists it.")
    List<String> named = new ArrayList<>();

    @Option(names = "--former", description = "Every key that no node in the directory has now.")
    boolean former;

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      if (former != named.isEmpty()) {
        throw new IllegalArgumentException("give either the keys or --former");
      }
      ClusterFiles files = directory.open();
      List<VerifierKey> keys =
          (former ? files.formerSigningKeys() : named).stream().map(VerifierKey::parse).toList();
      List<String> ended = keys.stream().map(String::valueOf).toList();
      if (ended.contains(KeyFile.read(files.publicKeyFile()).clusterKey().toString())) {
        throw new IllegalArgumentException("that is the cluster's own key, and no signing key");
      }
      files
          .signingKeys()
          .forEach((node, key) -> {
            if (ended.contains(key.toString())) {
              throw new IllegalArgumentException(
                  "%1$s still signs with that key. First run 'fenceline key rotate', or move nodes/%1$s away if it has been removed"
                      .formatted(node));
            }
          });
      files.publish(file -> {
        for (VerifierKey key : keys) {
          file = file.withdrawing(key);
        }
        return file;
      });
      print(
          Map.of("withdrawn", ended),
          () ->
              "Withdrew %d signing keys. Give auditors and witnesses the new %s, and export again what those keys signed."
                  .formatted(ended.size(), files.publicKeyFile()));
      return Exit.DONE;
    }
  }
}
