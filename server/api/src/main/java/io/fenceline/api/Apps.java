package io.fenceline.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedSet;
import io.fenceline.base.Texts;
import io.fenceline.client.FencelineException;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The apps that a token may act on and learn of: all, or a few by name. */
public final class Apps {
  public static final Apps ALL = new Apps(ImmutableSortedSet.of());

  /** A token travels in a header, and a node takes 8 KiB of those. */
  private static final int MAX_CLAIM_BYTES = 4_096;

  private final ImmutableSortedSet<String> names;

  private Apps(ImmutableSortedSet<String> names) {
    this.names = names;
  }

  /**
   * Only these, which need not have been granted anything yet.
   *
   * @throws IllegalArgumentException if there are none or too many, or one is no app's name
   */
  public static Apps only(Collection<String> names) {
    checkArgument(!names.isEmpty(), "a confined token needs at least one app");
    names.forEach(name -> Texts.checkName("an app", Texts.canonical(name)));
    Apps apps =
        new Apps(ImmutableSortedSet.copyOf(names.stream().map(Texts::canonical).iterator()));
    checkArgument(
        apps.claim().length() <= MAX_CLAIM_BYTES,
        "the names of a token's apps may take about 3,000 bytes in all; issue several tokens");
    return apps;
  }

  /** Reads what {@link #claim} wrote. */
  static Apps ofClaim(String claim) {
    return new Apps(
        ImmutableSortedSet.copyOf(
            Splitter.on('+')
                .splitToStream(claim)
                .map(name -> new String(Base64.getUrlDecoder().decode(name), UTF_8))
                .iterator()));
  }

  /** The names as part of a token, in which no character of theirs could stand. */
  String claim() {
    return names.stream()
        .map(name -> Base64.getUrlEncoder().withoutPadding().encodeToString(name.getBytes(UTF_8)))
        .collect(joining("+"));
  }

  public boolean isConfined() {
    return !names.isEmpty();
  }

  /** In order, and none unless it is confined. */
  public List<String> names() {
    return names.asList();
  }

  /** An empty name stands for every app, as in a target. */
  public boolean include(String app) {
    return names.isEmpty() || names.contains(Texts.canonical(app));
  }

  /** Why the app is out of reach, or null. It says the same whether or not such an app exists. */
  public @Nullable FencelineException refusal(String app) {
    if (include(app)) {
      return null;
    }
    return refuse(app.isEmpty() ? "so name the app" : "and this names another");
  }

  /** Throws the {@link #refusal}, if there is one. */
  public void require(String app) {
    FencelineException refusal = refusal(app);
    if (refusal != null) {
      throw refusal;
    }
  }

  /** A refusal that names the limit, and then goes on with the consequence. */
  public FencelineException refuse(String consequence) {
    return FORBIDDEN.because("this token is confined to " + this + ", " + consequence);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Apps apps && names.equals(apps.names);
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }

  @Override
  public String toString() {
    return names.isEmpty() ? "all apps" : names.stream().collect(joining("', '", "'", "'"));
  }
}
