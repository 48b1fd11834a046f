package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.fenceline.base.Addresses;
import io.fenceline.base.LeaseTerms;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.ConfigFile;
import io.fenceline.client.Profile;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.protocol.Identity;
import io.fenceline.receipt.KeyFile;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.SigningKey;
import io.fenceline.receipt.VerifierKey;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An administrator's directory, which holds a cluster's keys and issues everything else:
 *
 * <pre>
 * secrets/                   the authority, the receipt key and the token key; stays here
 * nodes/NAME/                node.json and keys/; goes to that log node, which adds data/
 * hosts/NAME/                a host's credential; goes to that host
 * feeders/NAME/              a feeder's credential; goes to that feeder's machine
 * issued/                    a record of each token and credential, with no secret
 * client.json, admin.token   a client profile with every role
 * authority.pem, receipt.pub public
 * </pre>
 *
 * Paths in the files are relative, so each directory can be copied to another machine.
 */
public record ClusterFiles(Path directory) {
  private static final String CONFIG_FILE = "node.json";
  private static final String HOSTS = "hosts";
  private static final String FEEDERS = "feeders";
  private static final String UNFINISHED = "unfinished-refounding";
  private static final String BEING_ISSUED = "being-issued";
  private static final String ISSUED = "issued";
  private static final String ADMIN_TOKEN_FILE = "admin.token";

  /** A log node's name and its three addresses as {@code host:port}, on which it also listens. */
  public record Node(String name, String peer, String agent, String api) {}

  /**
   * Makes a new cluster's files.
   *
   * @throws FileAlreadyExistsException if the directory holds a cluster already
   */
  public static ClusterFiles create(Path directory, List<Node> founders, LeaseTerms lease)
      throws IOException {
    ClusterFiles files = new ClusterFiles(directory);
    Map<String, String> members = new LinkedHashMap<>();
    founders.forEach(node -> members.put(node.name(), node.peer()));
    if (members.isEmpty() || members.size() < founders.size()) {
      throw new IllegalArgumentException("a cluster needs log nodes, each with a name of its own");
    }
    List<ServerConfig> configs =
        founders.stream().map(node -> files.configOf(node, members, false, lease)).toList();
    files.writeSecrets();
    for (ServerConfig config : configs) {
      files.writeNode(config, majorityOf(configs));
    }
    files.writeAdminToken();
    files.writeProfile(founders.stream().map(Node::api).toList());
    files.syncDirectories();
    DurableFiles.sync(directory.resolve(".."));
    return files;
  }

  /**
   * Opens a directory that {@link #create} filled.
   *
   * @throws IOException if it holds no cluster
   */
  public static ClusterFiles open(Path directory) throws IOException {
    ClusterFiles files = new ClusterFiles(directory);
    if (!Files.exists(files.profileFile())) {
      throw new IOException(directory + " holds no cluster: it has no client.json");
    }
    return files;
  }

  public Path profileFile() {
    return directory.resolve("client.json");
  }

  /** The administrator's profile, whose token has every role. */
  public Profile profile() throws IOException {
    return Profile.read(profileFile());
  }

  public Path authorityFile() {
    return directory.resolve(Authority.CERTIFICATE_FILE);
  }

  /** All that is needed to verify the cluster's receipts. Each new signing key changes it. */
  public Path publicKeyFile() {
    return directory.resolve(NodeKeys.PUBLIC_KEY_FILE);
  }

  public Path configFile(String node) {
    return nodeDirectory(node).resolve(CONFIG_FILE);
  }

  public ServerConfig config(String node) throws IOException {
    return ServerConfig.read(configFile(node));
  }

  /** The configuration of every node that has files here, in order of name. */
  public List<ServerConfig> configs() throws IOException {
    List<ServerConfig> configs = new ArrayList<>();
    try (Stream<Path> nodes = Files.list(directory.resolve("nodes"))) {
      for (Path node : nodes.sorted().toList()) {
        if (Files.notExists(node.resolve(BEING_ISSUED))) {
          configs.add(ServerConfig.read(node.resolve(CONFIG_FILE)));
        }
      }
    }
    return configs;
  }

  /** Holds a directory for each host that was issued a credential here. */
  public Path hostsDirectory() {
    return directory.resolve(HOSTS);
  }

  /** Where {@link #issueHost} puts a host's credential, for {@link Credential#load}. */
  public Path hostDirectory(String host) {
    return hostsDirectory().resolve(Identity.checkName(host));
  }

  /** Issues and saves a host's credential. One that is there already is never replaced. */
  public Credential issueHost(String host) throws IOException {
    return issueHost(host, Authority.HOST_LIFETIME);
  }

  /** Its agent renews it, each time for as long again. */
  public Credential issueHost(String host, Duration lifetime) throws IOException {
    Instant now = Instant.now();
    return issue(
        IssueRecord.HOST,
        hostDirectory(host),
        authority().issueHost(host, now, now.plus(lifetime)));
  }

  /** Holds a directory for each feeder, if there are any. */
  public Path feedersDirectory() {
    return directory.resolve(FEEDERS);
  }

  public Path feederDirectory(String feeder) {
    return feedersDirectory().resolve(Identity.checkName(feeder));
  }

  /** Issues and saves a feeder's credential. One that is there already is never replaced. */
  public Credential issueFeeder(String feeder) throws IOException {
    return issueFeeder(feeder, Authority.NODE_LIFETIME);
  }

  public Credential issueFeeder(String feeder, Duration lifetime) throws IOException {
    return issue(
        IssueRecord.FEEDER,
        feederDirectory(feeder),
        authority().issueFeeder(feeder, Instant.now().plus(lifetime)));
  }

  private Credential issue(String kind, Path home, Credential credential) throws IOException {
    if (Files.exists(home.resolve(Credential.CERTIFICATE_FILE))) {
      throw new FileAlreadyExistsException(
          home.toString(),
          null,
          "this " + kind + " has a credential; withdraw it and move it away first");
    }
    issued().add(credential.id(), kind, credential.name());
    credential.save(home);
    return credential;
  }

  /** Issues a token, and records all of it but its secret. */
  public Token issueToken(String name, Set<Role> roles) throws IOException {
    return issueToken(name, roles, Tokens.LIFETIME);
  }

  public Token issueToken(String name, Set<Role> roles, Duration lifetime) throws IOException {
    return issueToken(name, roles, Apps.ALL, lifetime);
  }

  public Token issueToken(String name, Set<Role> roles, Apps apps, Duration lifetime)
      throws IOException {
    if (roles.contains(Role.JOIN)) {
      throw new IllegalArgumentException("a join token comes from 'fenceline credential invite'");
    }
    Token token =
        Tokens.read(secret(NodeKeys.TOKEN_KEY_FILE))
            .issue(name, roles, apps, Instant.now(), lifetime);
    issued().add(token);
    return token;
  }

  public IssueRecord issued() {
    return new IssueRecord(directory.resolve(ISSUED));
  }

  /** Makes the files of a node that will wait to be added, and enters it in the profile. */
  public ServerConfig issueJoiningNode(Node node) throws IOException {
    return issueJoiningNode(node, "");
  }

  public ServerConfig issueJoiningNode(Node node, String site) throws IOException {
    Path home = nodeDirectory(node.name());
    if (Files.exists(configFile(node.name())) && Files.notExists(home.resolve(BEING_ISSUED))) {
      throw new FileAlreadyExistsException(
          home.toString(), null, "there is a node of this name already");
    }
    recordSigningKeys();
    List<ServerConfig> others = configs();
    Map<String, String> members = new LinkedHashMap<>();
    others.forEach(other -> members.putAll(other.members()));
    members.put(node.name(), node.peer());
    ServerConfig config =
        configOf(node, members, true, others.getFirst().lease())
            .withSites(site, others.getFirst().leadingSite());
    if (Files.notExists(home)) {
      Path draft = Files.createTempDirectory(directory, "node-");
      Files.createFile(draft.resolve(BEING_ISSUED));
      Files.setPosixFilePermissions(draft, Files.getPosixFilePermissions(home.resolveSibling(".")));
      Files.move(draft, home);
    }
    writeNode(config, presentQuorum(others));
    Restore.markKeysLike(others, config);
    writeProfile(
        Stream.concat(profile().nodes().stream(), Stream.of(node.api())).distinct().toList());
    Files.delete(home.resolve(BEING_ISSUED));
    return config;
  }

  /**
   * Gives every node's directory a new signing key, for its next start. Old receipts still verify.
   */
  public void rotateSigners() throws IOException {
    recordSigningKeys();
    List<ServerConfig> configs = configs();
    for (ServerConfig config : configs) {
      writeReceiptKeys(config, majorityOf(configs));
    }
  }

  /** Gives every node's certificate a new end. A running node takes that file up by itself. */
  public void renewNodes() throws IOException {
    for (ServerConfig config : configs()) {
      authority().renewNode(Credential.load(config.keys()), hostsOf(config)).save(config.keys());
    }
  }

  /** The public half of each node's signing key, by node. */
  public Map<String, VerifierKey> signingKeys() throws IOException {
    Map<String, VerifierKey> keys = new LinkedHashMap<>();
    for (ServerConfig config : configs()) {
      keys.put(config.name(), NodeKeys.read(config.keys()).signer().publicKey());
    }
    return keys;
  }

  /**
   * How many must sign, by most nodes' keys. The directories that are here say nothing of it while
   * nodes are being replaced, and a key with another number would lower or raise it for all.
   */
  private static int presentQuorum(List<ServerConfig> nodes) throws IOException {
    Multiset<Integer> quorums = TreeMultiset.create(Comparator.reverseOrder());
    for (ServerConfig node : nodes) {
      Signer signer = signerOf(node);
      quorums.add(signer.isFromBeforeQuorums() ? majorityOf(nodes) : signer.quorum());
    }
    return Collections.max(quorums.elementSet(), Comparator.comparingInt(quorums::count));
  }

  private static Signer signerOf(ServerConfig node) throws IOException {
    return NodeKeys.parse(node.keys().resolve(NodeKeys.SIGNER_FILE), Signer::parse);
  }

  /** Every signing key that auditors accept and that no node here has now, oldest first. */
  public List<String> formerSigningKeys() throws IOException {
    List<String> former = new ArrayList<>(auditorsFile().read().signers());
    signingKeys().values().forEach(key -> former.remove(key.toString()));
    return former;
  }

  /** Call before a node leaves, or loses its key. Earlier releases listed none for auditors. */
  public void recordSigningKeys() throws IOException {
    publish(keys -> keys);
  }

  /** Lists the nodes' signing keys in {@link #publicKeyFile}, and makes this change with that. */
  public KeyFile publish(UnaryOperator<KeyFile> change) throws IOException {
    List<Signer> present = new ArrayList<>();
    for (ServerConfig config : configs()) {
      if (Files.exists(config.keys().resolve(NodeKeys.SIGNER_FILE))) {
        present.add(signerOf(config));
      }
    }
    return auditorsFile()
        .change(keys -> {
          for (Signer signer : present) {
            keys = keys.listing(signer.endorsement());
          }
          return change.apply(keys);
        });
  }

  private AuditorsFile auditorsFile() {
    return new AuditorsFile(publicKeyFile());
  }

  private static int majorityOf(List<ServerConfig> nodes) {
    return nodes.size() / 2 + 1;
  }

  /**
   * Replaces the authority and the token key, which ends every credential and token, and makes the
   * nodes that have files here the founders. The receipt key stays.
   *
   * @return a new directory with what was replaced, including the hosts' and feeders' directories
   */
  Path refound() throws IOException {
    recordSigningKeys();
    List<ServerConfig> configs = configs();
    Path replaced = Files.createTempDirectory(directory, "replaced-");
    for (String file :
        List.of(Authority.CERTIFICATE_FILE, Authority.KEY_FILE, NodeKeys.TOKEN_KEY_FILE)) {
      DurableFiles.keep(Files.copy(secret(file), replaced.resolve(file)));
    }
    List<String> begun = new ArrayList<>(unfinishedRefoundings());
    begun.addFirst(String.valueOf(replaced.getFileName()));
    DurableFiles.replace(directory.resolve(UNFINISHED), String.join("\n", begun).getBytes(UTF_8));
    for (String ended : List.of(HOSTS, FEEDERS, ISSUED)) {
      if (Files.exists(directory.resolve(ended))) {
        Files.move(directory.resolve(ended), replaced.resolve(ended));
      }
    }
    writeAccessKeys();
    Map<String, String> members = new LinkedHashMap<>();
    configs.forEach(config -> members.put(config.name(), config.peerAddress()));
    // Before any node has keys that would let it found an empty cluster.
    for (ServerConfig config : configs) {
      config.asRestored(members).write(configFile(config.name()));
    }
    for (ServerConfig config : configs) {
      writeNode(config.asRestored(members), majorityOf(configs));
    }
    writeAdminToken();
    return replaced;
  }

  /**
   * What this refounding has replaced, and the interrupted ones before it, with the latest first.
   */
  public List<ClusterFiles> replaced() throws IOException {
    return unfinishedRefoundings().stream().map(directory::resolve).map(ClusterFiles::new).toList();
  }

  /** Call once nothing more is needed of what was {@link #replaced}. */
  public void finishRefounding() throws IOException {
    syncDirectories();
    Files.delete(directory.resolve(UNFINISHED));
    DurableFiles.sync(directory);
  }

  /** A file that is synced is still lost with a new directory above it that is not. */
  private void syncDirectories() throws IOException {
    DurableFiles.sync(directory);
    for (String part : List.of("nodes", HOSTS, FEEDERS)) {
      if (Files.isDirectory(directory.resolve(part))) {
        try (Stream<Path> inside = Files.walk(directory.resolve(part), 1)) {
          for (Path each : inside.filter(Files::isDirectory).toList()) {
            DurableFiles.sync(each);
          }
        }
      }
    }
  }

  private List<String> unfinishedRefoundings() throws IOException {
    Path file = directory.resolve(UNFINISHED);
    return Files.exists(file) ? Files.readAllLines(file) : List.of();
  }

  Path nodeDirectory(String node) {
    return directory.resolve("nodes").resolve(Identity.checkName(node));
  }

  private Path secret(String file) {
    return directory.resolve("secrets").resolve(file);
  }

  /** The authority's certificate, and those that it has replaced, as far as they are still here. */
  List<Path> authorityFiles() throws IOException {
    return Stream.concat(
            Stream.of(authorityFile()).filter(Files::exists),
            replacedFiles(Authority.CERTIFICATE_FILE).stream())
        .toList();
  }

  /** The receipt keys of lost directories, which the operator has put into this new one. */
  public List<Path> formerPublicKeyFiles() throws IOException {
    return replacedFiles(NodeKeys.PUBLIC_KEY_FILE);
  }

  private List<Path> replacedFiles(String name) throws IOException {
    List<Path> all = new ArrayList<>();
    if (Files.isDirectory(directory) && Files.isReadable(directory)) {
      try (var replaced = Files.newDirectoryStream(directory, "replaced-*")) {
        replaced.forEach(each -> all.add(each.resolve(name)));
      }
    }
    return all.stream().filter(Files::exists).toList();
  }

  Authority authority() throws IOException {
    return Authority.load(secret(""));
  }

  private ServerConfig configOf(
      Node node, Map<String, String> members, boolean joining, LeaseTerms lease) {
    Path home = nodeDirectory(node.name()).toAbsolutePath().normalize();
    return new ServerConfig(
        node.name(),
        home.resolve("data"),
        home.resolve("keys"),
        node.peer(),
        node.agent(),
        node.api(),
        members,
        Map.of(),
        joining,
        lease);
  }

  private void writeSecrets() throws IOException {
    if (Files.exists(secret(""))) {
      throw new FileAlreadyExistsException(
          directory.toString(), null, "it holds a cluster already");
    }
    writeAccessKeys();
    SigningKey key = SigningKey.generate("fenceline");
    writeSecret(secret("receipt.key"), key.secretText());
    DurableFiles.keep(Files.writeString(publicKeyFile(), key.publicKey() + "\n"));
  }

  private void writeAccessKeys() throws IOException {
    Authority.create().save(secret(""));
    DurableFiles.keep(
        Files.copy(secret(Authority.CERTIFICATE_FILE), authorityFile(), REPLACE_EXISTING));
    writeSecret(secret(NodeKeys.TOKEN_KEY_FILE), Tokens.newKey());
  }

  private void writeAdminToken() throws IOException {
    Token admin = issueToken("admin", Role.ORDINARY);
    writeSecret(directory.resolve(ADMIN_TOKEN_FILE), admin.text() + "\n");
  }

  private void writeNode(ServerConfig config, int quorum) throws IOException {
    Credential credential = authority().issueNode(config.name(), hostsOf(config));
    issued().add(credential.id(), IssueRecord.NODE, config.name());
    credential.save(config.keys());
    writeSecret(
        config.keys().resolve(NodeKeys.TOKEN_KEY_FILE),
        Files.readString(secret(NodeKeys.TOKEN_KEY_FILE)));
    writeReceiptKeys(config, quorum);
    config.write(configFile(config.name()));
  }

  private static List<String> hostsOf(ServerConfig config) {
    String apiHost = Addresses.parse(config.apiListen()).getHostString();
    return List.of(ApiProtocol.SERVER_NAME, apiHost, "localhost", "127.0.0.1", "::1");
  }

  private void writeReceiptKeys(ServerConfig config, int quorum) throws IOException {
    Path keys = config.keys();
    SigningKey key = NodeKeys.parse(secret("receipt.key"), SigningKey::parse);
    Signer signer = key.newSigner(config.name(), quorum);
    KeyFile published = auditorsFile().change(file -> file.listing(signer.endorsement()));
    writeSecret(keys.resolve(NodeKeys.SIGNER_FILE), signer.secretText());
    writeSecret(keys.resolve(NodeKeys.PUBLIC_KEY_FILE), published.withoutSigners().toString());
  }

  private void writeProfile(List<String> nodes) throws IOException {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("nodes", nodes);
    values.put("authority", authorityFile());
    values.put("token_file", ADMIN_TOKEN_FILE);
    ConfigFile.write(profileFile(), values);
  }

  private static void writeSecret(Path file, String text) throws IOException {
    DurableFiles.write(file, text.getBytes(UTF_8), DurableFiles.OWNER_ONLY);
  }
}
