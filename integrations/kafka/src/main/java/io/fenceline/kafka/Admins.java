package io.fenceline.kafka;

import static org.apache.kafka.clients.CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;

/** Makes the admin client through which a producer or a consumer asks about its topics. */
final class Admins {
  /** After this long an attempt ends, and the next asks another broker. */
  private static final int REQUEST_MILLIS = 2_000;

  private Admins() {}

  static Admin beside(Map<String, Object> clientSettings) {
    Map<String, Object> settings = new HashMap<>(clientSettings);
    settings.put(REQUEST_TIMEOUT_MS_CONFIG, REQUEST_MILLIS);
    // An idle admin client wakes only for a call's deadline, and not for a request's.
    settings.put(DEFAULT_API_TIMEOUT_MS_CONFIG, REQUEST_MILLIS);
    return Admin.create(settings);
  }
}
