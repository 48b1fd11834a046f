package io.fenceline.kafka;

import static org.apache.kafka.clients.CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** How a producer or a consumer asks about its topics, and about the empty ones that are marks. */
final class Admins {
  /** After this long an attempt ends, and the next asks another broker. */
  static final int REQUEST_MILLIS = 2_000;

  private Admins() {}

  static Admin beside(Map<String, Object> clientSettings) {
    return beside(clientSettings, REQUEST_MILLIS);
  }

  static Admin beside(Map<String, Object> clientSettings, int requestMillis) {
    Map<String, Object> settings = new HashMap<>(clientSettings);
    settings.put(REQUEST_TIMEOUT_MS_CONFIG, requestMillis);
    // An idle admin client wakes only for a call's deadline, and not for a request's.
    settings.put(DEFAULT_API_TIMEOUT_MS_CONFIG, requestMillis);
    return Admin.create(settings);
  }

  static TopicDescription describe(Admin admin, String topic)
      throws ExecutionException, InterruptedException {
    return admin.describeTopics(List.of(topic)).allTopicNames().get().values().iterator().next();
  }

  static boolean exists(Admin admin, String topic) throws ExecutionException, InterruptedException {
    try {
      var unused = describe(admin, topic);
      return true;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Returns whether the mark is there afterwards. A broker may not yet know of one that another
   * producer made just before the topic's first record, but the controller does.
   */
  static boolean askController(Admin admin, String mark, boolean create)
      throws ExecutionException, InterruptedException {
    try {
      var options = new CreateTopicsOptions().validateOnly(!create);
      admin.createTopics(List.of(new NewTopic(mark, 1, (short) 1)), options).all().get();
      return create;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TopicExistsException) {
        return true;
      }
      throw e;
    }
  }
}
