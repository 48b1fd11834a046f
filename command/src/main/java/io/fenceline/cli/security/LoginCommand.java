package io.fenceline.cli.security;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Role;
import io.fenceline.api.Tokens;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.ConfigFile;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.IssuedToken;
import io.fenceline.client.Issuers;
import io.fenceline.client.Profile;
import io.fenceline.client.SignIn;
import io.fenceline.client.UsersFiles;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "login",
    description = "Signs you in through your organisation's issuer, for the commands that follow.")
public final class LoginCommand extends BaseCommand {
  /** As RFC 8628 asks. */
  private static final int SLOWER_SECONDS = 5;

  @ArgGroup(exclusive = false)
  @Nullable PublicAddress address;

  @Option(names = "--issuer", paramLabel = "NAME", description = "If the cluster trusts several.")
  @Nullable String issuer;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Use this token of the issuer's, and no browser.")
  @Nullable Path tokenFile;

  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException {
    ClusterFiles files = directory.layout();
    Profile cluster = cluster(files.profileFile());
    SignIn done;
    try (FencelineClient client = FencelineClient.open(cluster)) {
      done = tokenFile == null ? inBrowser(client.issuers()) : byFile(client.issuers(), tokenFile);
    }
    if (done.roles().contains(Role.JOIN.toString())) {
      throw new IllegalArgumentException(
          "that identity is a host's; give a new token of its to 'fenceline credential join'");
    }
    IssuedToken token = requireNonNull(done.token());
    save(files, cluster, token);
    print(
        Map.of("id", token.id(), "name", requireNonNull(done.name()), "ends", token.ends()),
        () ->
            "Signed in as %s until %s, with the roles %s."
                .formatted(done.name(), token.ends(), String.join(", ", done.roles())));
    return Exit.DONE;
  }

  private Profile cluster(Path profileFile) throws IOException {
    Profile earlier = Files.exists(profileFile) ? Profile.read(profileFile) : null;
    if (earlier != null && !Tokens.isFromSignIn(earlier.token())) {
      throw new IllegalArgumentException(
          directory.path + " has a token that is not from a sign-in; give another --dir");
    }
    if (address != null) {
      return address.profile();
    }
    if (earlier == null) {
      throw new IllegalArgumentException("the first sign-in needs --nodes and --authority");
    }
    return earlier.withToken(Issuers.NO_TOKEN);
  }

  private SignIn byFile(Issuers issuers, Path file) throws IOException {
    String token = UsersFiles.read(file).strip();
    String attempt = UUID.randomUUID().toString();
    return await(
        issuer == null ? issuers.signIn(token, attempt) : issuers.signIn(issuer, token, attempt));
  }

  /** It ends when the issuer lets the code expire. */
  private SignIn inBrowser(Issuers issuers) {
    SignIn.Device begun = await(issuers.begin(issuer));
    note("Open %s in a browser. Your code is %s.".formatted(begun.url(), begun.userCode()));
    Duration interval = Duration.ofSeconds(begun.intervalSeconds());
    while (true) {
      Uninterruptibles.sleepUninterruptibly(interval);
      SignIn polled = await(issuers.collect(begun));
      if (polled.token() != null) {
        return polled;
      }
      interval = interval.plusSeconds(polled.slower() ? SLOWER_SECONDS : 0);
    }
  }

  private void save(ClusterFiles files, Profile cluster, IssuedToken token) throws IOException {
    Path tokenCopy = Files.createDirectories(directory.path).resolve("token");
    Files.write(files.authorityFile(), Files.readAllBytes(cluster.authority()));
    DurableFiles.write(tokenCopy, (token.token() + "\n").getBytes(UTF_8), DurableFiles.OWNER_ONLY);
    ConfigFile.write(
        files.profileFile(),
        Map.of(
            "nodes", cluster.nodes(), "authority", files.authorityFile(), "token_file", tokenCopy));
  }
}
