package io.fenceline.api;

import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.fenceline.client.UsersFiles;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.CheckedIds;
import io.fenceline.protocol.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Issues and checks a cluster's API tokens. A token is {@code flt2~id~name~roles~starts~ends~mac},
 * where the MAC is HMAC-SHA-256 of the rest, so every node knows a new token without being told.
 * One from 0.1.0 starts {@code flt1}, and has no times.
 *
 * <p>A token that is confined to some apps is {@code flt3~id~name~roles~apps~starts~ends~mac}. A
 * node that does not know of confinement refuses that prefix, where it would ignore an added claim.
 *
 * <p>One from a sign-in is {@code flt4~id~name~roles~apps~issuer~revision~starts~ends~mac}, with
 * its name in base 64. A person's name begins with the issuer's and a colon, which no other token's
 * can have.
 */
public final class Tokens {
  public static final Duration LIFETIME = Duration.ofDays(365);

  private static final String VERSION = "flt2";
  private static final String CONFINED_VERSION = "flt3";
  private static final String SESSION_VERSION = "flt4";
  private static final int MAX_POOL_NAME = 40;
  private static final String ENDLESS_VERSION = "flt1";
  private static final String KEY_HEADING = "fenceline-token-key-1 ";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A pool is barred by its id, which must therefore outlast the key. */
  private static final CheckedIds POOL_IDS = new CheckedIds("pools");

  private final HashFunction mac;
  private final CheckedIds ids;

  private Tokens(byte[] key) {
    mac = Hashing.hmacSha256(key);
    ids = new CheckedIds(sign("ids"));
  }

  /** The ids of the tokens that this key issues. */
  public CheckedIds ids() {
    return ids;
  }

  /** Whether the id is one of those, or that of a pool which signs in. */
  public boolean mayHaveIssued(String id) {
    return ids.includes(id) || POOL_IDS.includes(id);
  }

  /** The id of a pool that signs in. Every cluster makes the same one of these 32 hex digits. */
  public static String poolId(String digits) {
    return POOL_IDS.from(digits);
  }

  /** The contents of a new key file. */
  static String newKey() {
    return KEY_HEADING + randomHex(32) + "\n";
  }

  /** Reads a cluster's token key. */
  public static Tokens read(Path keyFile) throws IOException {
    String text = UsersFiles.read(keyFile).strip();
    if (!text.matches(KEY_HEADING + "[0-9a-f]{64}")) {
      throw new IllegalArgumentException(keyFile + " is not a token key of format version 1");
    }
    return new Tokens(HexFormat.of().parseHex(text.substring(KEY_HEADING.length())));
  }

  /** Makes a new token. {@link ClusterFiles#issueToken} also records it. */
  public Token issue(String name, Set<Role> roles, Instant now, Duration lifetime) {
    return issue(name, roles, Apps.ALL, now, lifetime);
  }

  /** The same, for some apps. */
  public Token issue(String name, Set<Role> roles, Apps apps, Instant now, Duration lifetime) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw new IllegalArgumentException(
          "a token's name is 1 to 64 letters, digits, dots, dashes and underscores");
    }
    if (roles.isEmpty()) {
      throw new IllegalArgumentException("a token needs at least one role");
    }
    return make(ids.from(randomHex(16)), name, roles, apps, now, lifetime);
  }

  /** A join token for any number of hosts. Its name is a pattern of theirs, which no other has. */
  public Token issueForPool(String pool, Instant now, Duration lifetime) {
    checkPool(pool);
    return make(ids.from(randomHex(16)), pool + "-*", Set.of(Role.JOIN), Apps.ALL, now, lifetime);
  }

  /** Throws an {@link IllegalArgumentException} unless hosts can be named after it. */
  public static void checkPool(String pool) {
    if (Identity.checkName(pool).length() > MAX_POOL_NAME) {
      throw new IllegalArgumentException(
          "a pool's name has up to " + MAX_POOL_NAME + " characters");
    }
  }

  /** For a person or a pool that has signed in. Its id follows from these 32 hex digits. */
  public Token issueForSession(
      String digits,
      Token.Session session,
      String name,
      Set<Role> roles,
      Apps apps,
      Instant now,
      Duration lifetime) {
    String encoded = Base64.getUrlEncoder().withoutPadding().encodeToString(name.getBytes(UTF_8));
    return signed(
        now,
        lifetime,
        SESSION_VERSION,
        roles.contains(Role.JOIN) ? poolId(digits) : ids.from(digits),
        encoded,
        namesOf(roles),
        apps.claim(),
        session.issuer(),
        "" + session.revision());
  }

  public static boolean isFromSignIn(String text) {
    return text.startsWith(SESSION_VERSION + "~");
  }

  /** The same token with a later end, once half of its life is over. Until then, itself. */
  public Token renew(Token token, Instant now) {
    boolean due =
        !token.isEndless()
            && token.session() == null
            && now.isAfter(token.starts().plus(token.lifetime().dividedBy(2)));
    return due
        ? make(token.id(), token.name(), token.roles(), token.apps(), now, token.lifetime())
        : token;
  }

  private Token make(
      String id, String name, Set<Role> roles, Apps apps, Instant now, Duration lifetime) {
    return apps.isConfined()
        ? signed(now, lifetime, CONFINED_VERSION, id, name, namesOf(roles), apps.claim())
        : signed(now, lifetime, VERSION, id, name, namesOf(roles));
  }

  private Token signed(Instant now, Duration lifetime, String... parts) {
    long starts = now.getEpochSecond();
    String claims = String.join("~", parts) + "~" + starts + "~" + (starts + lifetime.toSeconds());
    return read(claims + "~" + sign(claims));
  }

  private static String namesOf(Set<Role> roles) {
    return roles.stream().sorted().map(Role::toString).collect(joining("+"));
  }

  /**
   * Reads a token that this key issued. Whether it has expired or been withdrawn is for the caller
   * to ask.
   *
   * @throws io.fenceline.client.FencelineException if it is anything else
   */
  public Token check(String text) {
    if (Stream.of(
            VERSION + "~", CONFINED_VERSION + "~", SESSION_VERSION + "~", ENDLESS_VERSION + "~")
        .noneMatch(text::startsWith)) {
      throw UNAUTHENTICATED.because(
          "that is not a token of format version 1 to 4: those start flt1~ to flt4~");
    }
    int end = text.lastIndexOf('~');
    String claims = text.substring(0, end);
    if (!MessageDigest.isEqual(
        sign(claims).getBytes(UTF_8), text.substring(end + 1).getBytes(UTF_8))) {
      throw UNAUTHENTICATED.because("the token is damaged, or belongs to another cluster");
    }
    return read(text);
  }

  private static Token read(String text) {
    String[] parts = text.split("~", -1);
    boolean endless = parts[0].equals(ENDLESS_VERSION);
    boolean hasApps =
        parts[0].equals(CONFINED_VERSION) || (isFromSignIn(text) && !parts[4].isEmpty());
    Set<Role> roles = Arrays.stream(parts[3].split("\\+", -1)).map(Role::parse).collect(toSet());
    Apps apps = hasApps ? Apps.ofClaim(parts[4]) : Apps.ALL;
    Instant starts =
        endless ? Instant.EPOCH : Instant.ofEpochSecond(Long.parseLong(parts[parts.length - 3]));
    Instant ends =
        endless
            ? CertificateTerms.NO_END
            : Instant.ofEpochSecond(Long.parseLong(parts[parts.length - 2]));
    String name = isFromSignIn(text) ? decode(parts[2]) : parts[2];
    Token.Session session =
        isFromSignIn(text) ? new Token.Session(parts[5], Long.parseLong(parts[6])) : null;
    return new Token(parts[1], name, roles, apps, starts, ends, session, text);
  }

  /** The name that a token claims, for a holder who has no key to check it with. */
  public static String nameIn(String text) {
    String name = text.split("~", -1)[2];
    return isFromSignIn(text) ? decode(name) : name;
  }

  /** The same for its id. */
  public static String idIn(String text) {
    return text.split("~", -1)[1];
  }

  private static String decode(String name) {
    return new String(Base64.getUrlDecoder().decode(name), UTF_8);
  }

  private String sign(String claims) {
    return mac.hashString(claims, UTF_8).toString();
  }

  private static String randomHex(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
