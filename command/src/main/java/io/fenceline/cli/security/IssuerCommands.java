package io.fenceline.cli.security;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.joining;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.ConfigFile;
import io.fenceline.client.Issuer;
import io.fenceline.client.UsersFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "issuer",
    description = "Trusts OpenID Connect issuers, through which people sign in and hosts enrol.",
    subcommands = {
      IssuerCommands.Trust.class,
      IssuerCommands.ListAll.class,
      IssuerCommands.Remove.class
    })
public final class IssuerCommands {
  private IssuerCommands() {}

  @Command(
      name = "trust",
      description = "Trusts an issuer, or changes it. A change signs its people out.")
  static final class Trust extends ClientCommand {
    private static final List<String> KEYS =
        List.of(
            "url",
            "audience",
            "keys",
            "authority",
            "name_claim",
            "scopes",
            "session_seconds",
            "rules");
    private static final List<String> RULE_KEYS =
        List.of("claim", "value", "roles", "apps", "pool");

    @Parameters(
        index = "0",
        paramLabel = "NAME",
        description = "Receipts show it before a person's.")
    String name = "";

    @Parameters(index = "1", paramLabel = "FILE", description = "Its address and its rules.")
    Path file = Path.of("");

    @Override
    protected Exit run() throws IOException {
      Issuer issuer = ConfigFile.read(file, KEYS, Trust::read);
      await(client().issuers().trust(name, issuer));
      print(Map.of(name, issuer), () -> describe(name, issuer));
      return Exit.DONE;
    }

    private static Issuer read(ConfigFile file) {
      return new Issuer(
          file.text("url"),
          file.text("audience"),
          text(file, "keys"),
          file.has("authority") ? contentsOf(file.path("authority")) : null,
          text(file, "name_claim"),
          text(file, "scopes"),
          file.has("session_seconds") ? Integer.valueOf(file.number("session_seconds")) : null,
          file.objects("rules", RULE_KEYS, Trust::readRule));
    }

    private static Issuer.Rule readRule(ConfigFile rule) {
      return new Issuer.Rule(
          rule.text("claim"),
          rule.text("value"),
          rule.has("roles") ? rule.texts("roles") : null,
          rule.has("apps") ? rule.texts("apps") : null,
          text(rule, "pool"));
    }

    private static @Nullable String text(ConfigFile file, String key) {
      return file.has(key) ? file.text(key) : null;
    }

    private static String contentsOf(Path file) {
      try {
        return UsersFiles.read(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Command(name = "list", description = "Lists the trusted issuers and their rules.")
  static final class ListAll extends ClientCommand {
    @Override
    protected Exit run() throws IOException {
      Map<String, Issuer> all = await(client().issuers().list());
      print(
          all,
          () ->
              all.isEmpty()
                  ? "No issuer is trusted."
                  : all.entrySet().stream()
                      .map(each -> describe(each.getKey(), each.getValue()))
                      .collect(joining("\n")));
      return Exit.DONE;
    }
  }

  @Command(name = "remove", description = "Ends the trust in an issuer, and signs its people out.")
  static final class Remove extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Override
    protected Exit run() throws IOException {
      await(client().issuers().remove(name));
      print(
          Map.of("removed", name),
          () ->
              "Removed " + name + ". Hosts that have enrolled through it keep their credentials.");
      return Exit.DONE;
    }
  }

  private static String describe(String name, Issuer issuer) {
    return "%s is %s, for the audience %s".formatted(name, issuer.url(), issuer.audience())
        + issuer.rules().stream().map(rule -> "\n  " + describe(rule)).collect(joining());
  }

  private static String describe(Issuer.Rule rule) {
    String gives =
        rule.pool() != null
            ? "enrols hosts in the pool " + rule.pool()
            : "gives %s in %s"
                .formatted(rule.roles(), rule.apps() == null ? "all apps" : rule.apps());
    return "%s '%s' %s".formatted(rule.claim(), rule.value(), gives);
  }
}
