package io.fenceline.drill.workload;

import java.util.Locale;

/** How things are spelled in workloads, certificates and the registry. */
public final class Names {
  private Names() {}

  public static String of(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  public static String logNode(int index) {
    return "n" + (index + 1);
  }

  public static int logNodeIndex(String name) {
    return Integer.parseInt(name.substring(1)) - 1;
  }

  public static String host(int index) {
    return "host-" + index;
  }

  public static String feeder(int index) {
    return "feeder-" + index;
  }

  public static int hostIndex(String name) {
    return componentNumber(name);
  }

  /** The name under which one start of a component registers. */
  public static String component(String kind, int number) {
    return kind + "-" + number;
  }

  public static int componentNumber(String name) {
    return Integer.parseInt(name, name.lastIndexOf('-') + 1, name.length(), 10);
  }
}
