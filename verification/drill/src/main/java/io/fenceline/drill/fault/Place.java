package io.fenceline.drill.fault;

/** An end of a network path. */
public record Place(Type type, int index) {
  public static final Place CLIENT = new Place(Type.CLIENT, 0);
  public static final Place QUEUE = new Place(Type.QUEUE, 0);
  public static final Place SINK = new Place(Type.SINK, 0);

  /** What is there. */
  public enum Type {
    LOG_NODE,
    FEEDER,
    AGENT,
    MEMBER,
    CLIENT,
    QUEUE,
    SINK
  }

  public static Place logNode(int index) {
    return new Place(Type.LOG_NODE, index);
  }

  public static Place feeder(int index) {
    return new Place(Type.FEEDER, index);
  }

  public static Place agent(int host) {
    return new Place(Type.AGENT, host);
  }

  public static Place member(int index) {
    return new Place(Type.MEMBER, index);
  }
}
