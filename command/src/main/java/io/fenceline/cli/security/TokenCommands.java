package io.fenceline.cli.security;

import io.fenceline.api.Apps;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Role;
import io.fenceline.api.Token;
import io.fenceline.api.Tokens;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.ConfigFile;
import io.fenceline.client.IssuedToken;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Issues, renews, lists and withdraws the tokens of API callers.",
    subcommands = {
      TokenCommands.Issue.class,
      TokenCommands.Renew.class,
      ListIssuedCommand.OfTokens.class,
      WithdrawCommand.class
    })
public final class TokenCommands {
  private TokenCommands() {}

  @Command(
      name = "renew",
      description = "Renews the profile's token in its file, once half of its life is over.")
  static final class Renew extends ClientCommand {
    @Override
    protected Exit run() throws IOException {
      IssuedToken token = client().renewToken();
      print(
          Map.of("id", token.id(), "ends", token.ends()),
          () -> "The " + token + " ends at " + token.ends());
      return Exit.DONE;
    }
  }

  @Command(name = "issue", description = "Makes a token, and records its id.")
  static final class Issue extends BaseCommand {
    @Parameters(paramLabel = "NAME", description = "Who holds it, as receipts will show.")
    String name = "";

    @Option(
        names = "--role",
        required = true,
        split = ",",
        paramLabel = "ROLE",
        description = "What it allows: grant, lookup, revoke, audit, admin or monitor.")
    List<String> roles = List.of();

    @Option(
        names = "--app",
        paramLabel = "APP",
        description = "Confine it to this app. Repeat it for each. Default: all apps.")
    List<String> apps = List.of();

    @Option(
        names = "--out",
        paramLabel = "DIR",
        description = "Do not print it, but make a new directory that works as a client's --dir.")
    @Nullable Path out;

    @Option(
        names = "--lifetime",
        paramLabel = "TIME",
        converter = LifetimeConverter.class,
        description = "How long it lasts between renewals. Default: 365d.")
    Duration lifetime = Tokens.LIFETIME;

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();
      if (out != null) {
        requireNew(out);
      }
      Token token =
          files.issueToken(
              name,
              roles.stream().map(Role::parse).collect(Collectors.toSet()),
              apps.isEmpty() ? Apps.ALL : Apps.only(apps),
              lifetime);
      if (out == null) {
        note("Issued " + token);
        print(Map.of("id", token.id(), "token", token.text()), token::text);
      } else {
        Path profile = writeProfile(files, token, out);
        print(
            Map.of("id", token.id(), "profile", profile.toString()),
            () -> "Issued " + token + ", with the profile " + profile);
      }
      return Exit.DONE;
    }

    /** A token that is issued and cannot be saved would be valid, and in nobody's hands. */
    private static void requireNew(Path out) throws IOException {
      Files.delete(Files.createDirectory(out));
    }

    private static Path writeProfile(ClusterFiles cluster, Token token, Path out)
        throws IOException {
      Files.createDirectory(
          out, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      ClusterFiles copy = new ClusterFiles(out);
      DurableFiles.sync(Files.copy(cluster.publicKeyFile(), copy.publicKeyFile()));
      Map<String, Object> values = new LinkedHashMap<>();
      values.put("nodes", cluster.profile().nodes());
      values.put(
          "authority",
          DurableFiles.keep(Files.copy(cluster.authorityFile(), copy.authorityFile())));
      values.put(
          "token_file",
          DurableFiles.keep(Files.writeString(out.resolve("token"), token.text() + "\n")));
      ConfigFile.write(copy.profileFile(), values);
      DurableFiles.keep(out);
      return copy.profileFile();
    }
  }
}
