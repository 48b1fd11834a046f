package io.fenceline.cli.security;

import static io.fenceline.client.FencelineClient.await;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceline.agent.Pace;
import io.fenceline.api.Tokens;
import io.fenceline.base.Addresses;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.local.AgentConfig;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Enrolment;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.IssuedToken;
import io.fenceline.client.Profile;
import io.fenceline.client.UsersFiles;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Enrols a host with a join token, so that its key never leaves it and no authority is needed. */
final class EnrolCommands {
  private static final int FORMAT = 1;

  /** All that a new host needs: where the API is, whom to trust there, and the join token. */
  private record JoinFile(int format, List<String> nodes, String authority, String token) {}

  @SuppressWarnings("ArrayRecordComponent") // It is only written and read.
  private record PendingKeys(byte[] publicKey, byte[] privateKey) {}

  private EnrolCommands() {}

  @Command(name = "invite", description = "Makes a join file, with which one host can enrol once.")
  static final class Invite extends ClientCommand {
    @Parameters(paramLabel = "HOST", description = "The host's name, as receipts will show it.")
    String host = "";

    @Option(
        names = "--pool",
        description = "Let any number of hosts use the file. Each is named HOST- and 16 digits.")
    boolean pool;

    @Option(
        names = "--lifetime",
        paramLabel = "TIME",
        converter = LifetimeConverter.class,
        description = "How long it can be used, up to 24h, or 90d for a pool. Default: 1h.")
    Duration lifetime = Duration.ofHours(1);

    @Option(names = "--out", paramLabel = "FILE", description = "A new file. Default: HOST.join.")
    @Nullable Path out;

    @Override
    protected Exit run() throws IOException {
      Profile profile = profile();
      IssuedToken token =
          await(pool ? client().invitePool(host, lifetime) : client().inviteHost(host, lifetime));
      Path file =
          Files.createFile(
              Objects.requireNonNullElse(out, Path.of(host + ".join")),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      String authority = UsersFiles.read(profile.authority());
      Files.write(
          file,
          ApiProtocol.encode(new JoinFile(FORMAT, profile.nodes(), authority, token.token())));
      print(
          Map.of("id", token.id(), "file", file.toString(), "ends", token.ends()),
          () ->
              "Copy %s to the host before %s, and there: fenceline credential join %s --out DIR"
                  .formatted(file, token.ends(), file.getFileName()));
      return Exit.DONE;
    }
  }

  @Command(name = "join", description = "On a new host, makes its credential and agent.json.")
  static final class Join extends BaseCommand {
    @Parameters(
        paramLabel = "FILE",
        description =
            "From 'fenceline credential invite'. With --nodes, a token of a trusted issuer's.")
    Path file = Path.of("");

    @ArgGroup(exclusive = false)
    @Nullable PublicAddress address;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "Where to keep them.")
    Path out = Path.of("");

    @Option(
        names = "--shared",
        paramLabel = "DIR",
        description = "Where, on a tmpfs, its guards find the agent. Default: ${DEFAULT-VALUE}.")
    Path shared = Path.of(AgentConfig.USUAL_DIRECTORY);

    @Option(
        names = "--site",
        paramLabel = "NAME",
        description = "Where it stands. The log nodes of that site then feed it.")
    String site = "";

    @Option(
        names = "--feeders",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The feeders that its agent may use. Default: none.")
    List<String> feeders = new ArrayList<>();

    @Override
    protected Exit run() throws IOException {
      JoinFile join =
          address == null
              ? read()
              : new JoinFile(
                  FORMAT,
                  address.nodes,
                  UsersFiles.read(address.authority),
                  UsersFiles.read(file).strip());
      feeders.forEach(Addresses::parse);
      Identity.checkSite(site);
      Path pending = out.resolve("joining.key");
      if (Files.exists(out.resolve(Credential.CERTIFICATE_FILE)) && Files.notExists(pending)) {
        return joinedAlready(join);
      }
      // Written first, so that a directory that cannot be written does not use up the token.
      Path authority =
          Files.writeString(
              Files.createDirectories(out).resolve(Credential.AUTHORITY_FILE), join.authority());
      KeyPair keys = keysKeptIn(pending);
      String token = address == null ? join.token() : signIn(address, join.token(), keys);
      Enrolment enrolment;
      try (FencelineClient client =
          FencelineClient.open(new Profile(join.nodes(), authority, token))) {
        enrolment = await(client.enrol(keys.getPublic()));
      }
      X509Certificate root =
          HostCertificates.readChain(ByteString.copyFromUtf8(join.authority())).getFirst();
      ByteString chain = ByteString.copyFrom(Base64.getDecoder().decode(enrolment.certificates()));
      Credential credential =
          Credential.of(root, HostCertificates.readChain(chain), keys.getPrivate());
      credential.save(out);
      Path config = out.resolve("agent.json");
      new AgentConfig(shared, enrolment.logs(), out, Pace.DEFAULT, feeders, site).write(config);
      Files.delete(pending);
      print(
          Map.of("id", credential.id(), "name", credential.name(), "config", config.toString()),
          () ->
              "Enrolled %s with the credential %s. Now: fenceline agent --config %s"
                  .formatted(credential.name(), credential.id(), config));
      return Exit.DONE;
    }

    /** A machine may run this at each start. Only what this token could have made counts. */
    private Exit joinedAlready(JoinFile join) throws IOException {
      Credential held = Credential.load(out);
      X509Certificate root =
          HostCertificates.readChain(ByteString.copyFromUtf8(join.authority())).getFirst();
      String invited = address == null ? Tokens.nameIn(join.token()) : "*";
      boolean isSameHost =
          invited.endsWith("*")
              ? held.name().startsWith(invited.replace("*", ""))
              : held.id().endsWith(Tokens.idIn(join.token()));
      if (!held.authority().equals(root)) {
        throw new FileAlreadyExistsException(
            out.toString(),
            null,
            "it holds a credential already, of another authority than the one given. If the cluster was restored or recovered, give its new authority.pem, and move a credential from before that out of the directory to enrol again");
      }
      if (!isSameHost) {
        throw new FileAlreadyExistsException(out.toString(), null, "it holds a credential already");
      }
      Path config = out.resolve("agent.json");
      print(
          Map.of("id", held.id(), "name", held.name(), "config", config.toString()),
          () ->
              "%s has enrolled already, with the credential %s.".formatted(held.name(), held.id()));
      return Exit.DONE;
    }

    /** The attempt follows from the host's secret key, so that only it can repeat the sign-in. */
    private static String signIn(PublicAddress address, String issuersToken, KeyPair keys)
        throws IOException {
      String attempt = Hashing.sha256().hashBytes(keys.getPrivate().getEncoded()).toString();
      try (FencelineClient client = FencelineClient.open(address.profile())) {
        return Objects.requireNonNull(await(client.issuers().signIn(issuersToken, attempt)).token())
            .token();
      }
    }

    /** The token is good for its first key only, so a second try must show the same one. */
    private static KeyPair keysKeptIn(Path file) throws IOException {
      if (Files.notExists(file)) {
        KeyPair keys = HostCertificates.newKeys();
        PendingKeys pending =
            new PendingKeys(keys.getPublic().getEncoded(), keys.getPrivate().getEncoded());
        DurableFiles.write(file, ApiProtocol.encode(pending), DurableFiles.OWNER_ONLY);
        return keys;
      }
      try {
        PendingKeys pending = ApiProtocol.decode(Files.readAllBytes(file), PendingKeys.class);
        return new KeyPair(
            HostCertificates.readKey(pending.publicKey()),
            KeyFactory.getInstance("EC")
                .generatePrivate(new PKCS8EncodedKeySpec(pending.privateKey())));
      } catch (GeneralSecurityException | UncheckedIOException _) {
        throw new IOException(file + " is damaged; delete it, and use a new join file");
      }
    }

    private JoinFile read() throws IOException {
      byte[] json = Files.readAllBytes(file);
      try {
        JoinFile join = ApiProtocol.decode(json, JoinFile.class);
        if (join.format() == FORMAT
            && Objects.nonNull(join.nodes())
            && Objects.nonNull(join.authority())
            && Objects.nonNull(join.token())) {
          return join;
        }
      } catch (UncheckedIOException _) {
        // Its message would quote the token.
      }
      throw new IllegalArgumentException(file + " is not a join file of format " + FORMAT);
    }
  }
}
