package io.fenceline.log;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceline.log.feed.AgentConnection;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.KeptFrames;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChild;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.ToChildren;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The test's end of a feeder's connection. It hands each child what the node says to it. */
final class FakeFeeder implements AgentConnection {
  final List<ToChildren> messages = new ArrayList<>();
  Admission admission = Admission.SERVE;
  boolean writable = true;
  boolean closed;

  /** What has been sent and not yet taken by {@link #carry}. It backs up as a channel does. */
  private long unsentBytes;

  private boolean slow;
  private final OneNode node;
  private final String name;
  private final Map<Integer, OneNode.Agent> children = new HashMap<>();
  private final KeptFrames kept = new KeptFrames();
  private final Map<Long, ByteString> keptByName = new HashMap<>();

  /** The children that the node has handed over. */
  final Set<Integer> handed = new LinkedHashSet<>();

  /** One of a release that merges nothing. */
  FakeFeeder(OneNode node, String name) {
    this(node, name, false);
  }

  FakeFeeder(OneNode node, String name, boolean merges) {
    this.node = node;
    this.name = name;
    FromAgent.Builder hello = hello(0);
    hello.getHelloBuilder().setMerges(merges);
    node.core.received(this, hello.build());
  }

  /** The child's host is named for its number, and so is its credential, in hex. */
  OneNode.Agent open(int child) {
    OneNode.Agent agent = node.new Agent("h" + child);
    children.put(child, agent);
    var terms = HostTerms.newBuilder().setName(agent.host).setId(Integer.toHexString(child));
    tell(FromChild.newBuilder().setChild(child).setOpened(terms));
    say(child, hello(child));
    return agent;
  }

  void say(int child, FromAgent.Builder message) {
    tell(FromChild.newBuilder().setChild(child).setMessage(message));
  }

  void tell(FromChildren.Builder said) {
    node.core.received(this, FromAgent.newBuilder().setChildren(said).build());
  }

  void tell(FromChild.Builder item) {
    tell(FromChildren.newBuilder().addItems(item));
  }

  /** From the first call on, the link carries only as much as these calls say. */
  void carry(int bytes) {
    slow = true;
    unsentBytes = Math.max(0, unsentBytes - bytes);
    writable |= unsentBytes < 1 << 19;
  }

  @Override
  public long unsentBytes() {
    return unsentBytes;
  }

  /** The length of each frame that has crossed the link. */
  List<Integer> frames() {
    return messages.stream()
        .flatMap(message -> message.getFramesList().stream())
        .map(ByteString::size)
        .toList();
  }

  private static FromAgent.Builder hello(long generation) {
    return FromAgent.newBuilder()
        .setHello(
            Hello.newBuilder()
                .setVersion(AgentLink.VERSION)
                .setGeneration(generation)
                .setIncarnation(1));
  }

  @Override
  public void send(byte[] frames) {
    unsentBytes += slow ? frames.length : 0;
    writable &= unsentBytes <= 1 << 20;
    Framing.unframe(frames, ToAgent.parser()).stream()
        .filter(ToAgent::hasChildren)
        .forEach(message -> deliver(message.getChildren()));
  }

  private void deliver(ToChildren message) {
    messages.add(message);
    for (int i = 0; i < message.getChildrenCount(); i++) {
      long pick = message.getPicks(i);
      ByteString frame = pick >= 0 ? message.getFrames((int) pick) : keptByName.get(-1 - pick);
      int named = message.getChildren(i);
      for (int number : children.containsKey(named) ? Set.of(named) : handed) {
        OneNode.Agent child = requireNonNull(children.get(number));
        if (requireNonNull(frame, "a frame that the feeder has").isEmpty()) {
          child.close();
        } else if (!child.closed) {
          child.send(frame.toByteArray());
        }
      }
    }
    for (int number : message.getHandedList()) {
      verify(number > 0 ? handed.add(number) : handed.remove(-number), "a child moved twice");
    }
    message.getFramesList().stream()
        .filter(frame -> KeptFrames.isKept(frame.size()))
        .forEach(frame -> keptByName.put(kept.add(frame.size()), frame));
    keptByName.keySet().removeIf(each -> !kept.has(each));
  }

  @Override
  public String host() {
    return name;
  }

  @Override
  public String credential() {
    return "id-of-" + name;
  }

  @Override
  public boolean isFeeder() {
    return true;
  }

  @Override
  public Admission admit(CertificateTerms child) {
    return admission;
  }

  @Override
  public boolean writable() {
    return writable;
  }

  @Override
  public void close() {
    closed = true;
  }
}
