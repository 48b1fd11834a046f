package io.fenceline.guard;

import io.fenceline.base.Texts;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The topics in which a component stores readable jobs. A member of the registry never changes, and
 * the component learns of them after it has registered. So each is a member of its own, which opens
 * no effect, and stays until the component's guard is closed.
 */
final class PlainTopics {
  /** The kind and the enforcement of such a member. */
  static final String LABEL = "unencrypted-topic";

  /** A topic is often named after its consumer, whose declaration it must not meet. */
  private static final String PREFIX = "topic:";

  private static final String CUT = "...";

  private final GuardOptions writer;
  private final Map<String, GuardThread> members = new ConcurrentHashMap<>();
  private boolean closed;

  PlainTopics(GuardOptions writer) {
    this.writer = writer;
  }

  /** Registers the topic if need be. Only a lease proves that the registry has it. */
  boolean isRegistered(String topic) throws Refused {
    GuardThread member = members.get(topic);
    Attachment attachment = (member != null ? member : register(topic)).current();
    return attachment != null && attachment.core.hasRoom(Checks.MOMENT);
  }

  private synchronized GuardThread register(String topic) throws Refused {
    if (closed) {
      throw new IllegalStateException("the guard is closed");
    }
    GuardThread member = members.get(topic);
    if (member == null) {
      GuardOptions options =
          GuardOptions.of(writer.directory(), shortened(PREFIX + topic), LABEL, writer.name())
              .withClock(writer.clock());
      try (Permit.Scope outside = Permit.outside();
          Permit.Scope own = Gate.exempt()) {
        member = GuardThread.start(options, new AtomicInteger(), () -> {});
      } catch (IOException failure) {
        throw Refused.leaseExpired("the topic " + topic + " could not be registered: " + failure);
      }
      members.put(topic, member);
    }
    return member;
  }

  /** A topic's name is ASCII. */
  private static String shortened(String topic) {
    return topic.length() <= Texts.MAX_BYTES
        ? topic
        : topic.substring(0, Texts.MAX_BYTES - CUT.length()) + CUT;
  }

  synchronized void close() {
    closed = true;
    members.values().forEach(GuardThread::close);
    members.clear();
  }
}
