package io.fenceline.log;

import io.fenceline.protocol.pb.Call;

/**
 * Whom the leader authorises. A leader that serves a call has applied every withdrawal, and every
 * change of an issuer, that was confirmed before it.
 *
 * @param token the id of the caller's token, or a name for a part of the node
 * @param issuer the one through which the caller has signed in, or empty
 * @param revision that issuer's at the sign-in
 */
public record Caller(String token, String issuer, long revision) {
  public Caller(String token) {
    this(token, "", 0);
  }

  Call.Builder newCall() {
    return Call.newBuilder().setToken(token).setIssuer(issuer).setIssuerRevision(revision);
  }
}
