package io.fenceline.cli.signals;

import io.fenceline.base.Texts;
import io.fenceline.client.ConfigFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An outside party, as the admin registered it. Nothing that it sends can change any of this.
 *
 * @param name its stream's id, and the stem of its files' names
 * @param after the cursor from which it starts, or empty for the beginning
 * @param onlyRevokes it refuses events that CAEP does not define, so it gets none
 * @param push null if it polls
 */
record Receiver(
    String name,
    String app,
    String audience,
    String after,
    boolean onlyRevokes,
    @Nullable Push push) {
  static final List<String> KEYS =
      List.of(
          "name", "app", "audience", "after", "only_revokes", "push", "authorization", "authority");

  /**
   * Where its events go.
   *
   * @param authorization a file with the value of that header
   * @param authority a PEM file to trust in place of the JDK's authorities
   */
  record Push(URI url, @Nullable Path authorization, @Nullable Path authority) {}

  static Receiver of(ConfigFile item) {
    String name = item.text("name");
    require(name.matches("[a-z0-9][a-z0-9-]{0,62}"), "'name' must be up to 63 of a-z, 0-9 and '-'");
    String app = Texts.canonical(item.text("app"));
    require(!app.isBlank(), "'app' must name an app");
    Texts.check("'app'", app);
    String audience = item.text("audience");
    require(!audience.isBlank(), "'audience' must name the receiver");
    String after = item.has("after") ? item.text("after") : "";
    // With 'now', the loss of the state's directory would skip events in silence.
    require(
        !item.has("after") || after.matches("[0-9a-f]{16}(-[0-9]{1,18}){1,2}"),
        "'after' must be a cursor; 'fenceline watch --after now' gives that of the present");
    boolean onlyRevokes = item.has("only_revokes") && item.flag("only_revokes");
    return new Receiver(name, app, audience, after, onlyRevokes, push(item));
  }

  private static @Nullable Push push(ConfigFile item) {
    if (!item.has("push")) {
      require(
          !item.has("authorization") && !item.has("authority"),
          "'authorization' and 'authority' need 'push'");
      return null;
    }
    return new Push(
        https(item, "push"),
        item.has("authorization") ? item.path("authorization") : null,
        item.has("authority") ? item.path("authority") : null);
  }

  static URI https(ConfigFile config, String key) {
    URI url = URI.create(config.text(key));
    require(
        "https".equals(url.getScheme())
            && url.getHost() != null
            && url.getUserInfo() == null
            && url.getFragment() == null,
        "'" + key + "' must be an https address, with no user or fragment");
    return url;
  }

  static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
