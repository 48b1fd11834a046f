package io.fenceline.sim;

import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Report;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;

/** How far each host's reports have really reached any log node, directly or through a feeder. */
final class Reports {
  private final IdentityHashMap<Report, Host> senders = new IdentityHashMap<>();
  private final Map<Host, Milestones> heard = new HashMap<>();

  void sent(Host host, FromAgent message) {
    if (message.hasReport()) {
      senders.put(message.getReport(), host);
    }
  }

  void arrived(FromAgent message, long nanos) {
    if (message.hasReport()) {
      Host host = Objects.requireNonNull(senders.get(message.getReport()));
      heardOf(host).reached(message.getReport().getThrough(), nanos);
    }
    message.getChildren().getItemsList().forEach(item -> arrived(item.getMessage(), nanos));
  }

  Milestones heardOf(Host host) {
    return heard.computeIfAbsent(host, _ -> new Milestones());
  }
}
