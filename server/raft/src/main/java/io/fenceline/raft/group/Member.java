package io.fenceline.raft.group;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;

/** A log node. Its name and its address together are its identity in the log. */
public record Member(String name, String address) {
  /** Reads {@code name@host:port}, as written here or by the library. */
  public static Member parse(String text) {
    int at = text.indexOf('@');
    if (at < 0) {
      throw new IllegalArgumentException("'" + text + "' is not a member: expected name@address");
    }
    return new Member(text.substring(0, at), text.substring(at + 1).replace('~', ':'));
  }

  public static Member of(Endpoint endpoint) {
    return parse(endpoint.toString());
  }

  public static Member of(PeerId peer) {
    return of(peer.getEndpoint());
  }

  /** The library splits at colons, so those of an IPv6 address are stored as tildes. */
  public PeerId peerId() {
    int colon = address.lastIndexOf(':');
    return new PeerId(
        name + '@' + address.substring(0, colon).replace(':', '~'),
        Integer.parseInt(address.substring(colon + 1)));
  }

  @Override
  public String toString() {
    return name + '@' + address;
  }
}
