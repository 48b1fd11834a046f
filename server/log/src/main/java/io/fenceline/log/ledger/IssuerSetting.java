package io.fenceline.log.ledger;

import com.google.common.base.Splitter;
import io.fenceline.protocol.pb.SettingRequest;
import java.util.List;
import java.util.Map;

/**
 * An issuer of sign-ins among the settings, as {@code FORMAT REVISION AUTHORITY JSON}. A sign-in is
 * good only under its own revision.
 *
 * @param revision 0 if no issuer has had this name
 * @param authority the cluster's, when the issuer was trusted
 * @param json empty once the issuer is removed
 */
public record IssuerSetting(String name, long revision, String authority, String json) {
  public static final String PREFIX = "issuer.";
  private static final String FORMAT = "1";

  /** A later release's setting counts as a removal, after every sign-in. */
  public static IssuerSetting in(Map<String, String> settings, String name) {
    String value = settings.get(PREFIX + name);
    if (value == null) {
      return new IssuerSetting(name, 0, "", "");
    }
    List<String> parts = Splitter.on(' ').limit(4).splitToList(value);
    return parts.getFirst().equals(FORMAT)
        ? new IssuerSetting(name, Long.parseLong(parts.get(1)), parts.get(2), parts.get(3))
        : new IssuerSetting(name, Long.MAX_VALUE, "", "");
  }

  public boolean isOfALaterRelease() {
    return revision == Long.MAX_VALUE;
  }

  /** Under a leader of release 0.6.0, a change and a removal could share a revision. */
  public boolean hasSignedOut(long signedInUnder) {
    return revision > signedInUnder || (revision == signedInUnder && json.isEmpty());
  }

  /** A restore or a recovery replaces the authority, since the gap may have had a removal. */
  public String jsonUnder(String presentAuthority) {
    return authority.equals(presentAuthority) ? json : "";
  }

  /** The request that writes this, and is refused if another change has come first. */
  public SettingRequest.Builder replacing(IssuerSetting former) {
    return SettingRequest.newBuilder()
        .setKey(PREFIX + name)
        .setValue(head() + authority + " " + json)
        .setReplaces(former.revision == 0 ? "" : former.head());
  }

  private String head() {
    return FORMAT + " " + revision + " ";
  }
}
