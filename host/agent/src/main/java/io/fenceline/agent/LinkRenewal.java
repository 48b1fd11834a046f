package io.fenceline.agent;

import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.Channel;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one node's requests to renew the credential.
 *
 * @param used what this connection was made with
 * @param reconnect runs on the channel's thread once there is a newer credential
 */
record LinkRenewal(CredentialKeeper keeper, CredentialKeeper.InUse used, Runnable reconnect) {
  private static final Logger LOG = LoggerFactory.getLogger(LinkRenewal.class);

  /** Returns false if the message concerns the rest of the agent. */
  boolean handle(Channel channel, ToAgent message) {
    if (message.hasRenewCredential()) {
      var _ =
          keeper
              .offer(used)
              .thenAcceptAsync(
                  key ->
                      offered(channel, key.map(k -> FromAgent.newBuilder().setNewKey(k).build())),
                  channel.eventLoop())
              .exceptionally(LinkRenewal::failed);
    } else if (message.hasCertificates()) {
      var _ =
          keeper
              .accept(used, message.getCertificates())
              .thenRunAsync(reconnect, channel.eventLoop())
              .exceptionally(LinkRenewal::failed);
    } else if (message.getRefusal().getReason().equals(HostCertificates.ISSUER_WITHDRAWN)) {
      var _ =
          keeper
              .replaceRefused(used)
              .thenRunAsync(reconnect, channel.eventLoop())
              .exceptionally(LinkRenewal::failed);
    }
    return message.hasRenewCredential() || message.hasCertificates();
  }

  private void offered(Channel channel, Optional<FromAgent> offer) {
    if (offer.isPresent()) {
      var _ = channel.writeAndFlush(offer.get());
    } else {
      reconnect.run();
    }
  }

  private static @Nullable Void failed(Throwable cause) {
    LOG.warn(
        "could not renew the host's credential, and will be asked again: {}", cause.getMessage());
    return null;
  }
}
