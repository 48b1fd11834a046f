package org.springframework.batch.item.support;

import java.util.HashMap;
import java.util.Map;

/** Stands in for the class of Spring Batch's whose name the guard knows. */
public abstract class AbstractItemCountingItemStreamItemReader {
  /** Stands in for an execution context. */
  public static final class Context {
    private final Map<String, Object> values = new HashMap<>();

    public Object get(String key) {
      return values.get(key);
    }

    public void put(String key, Object value) {
      values.put(key, value);
    }

    public Object remove(String key) {
      return values.remove(key);
    }
  }

  private int place;

  protected abstract String itemAt(int index);

  public void open(Context context) {
    place = context.get("read.count") instanceof Integer saved ? saved : 0;
  }

  public String read() {
    return itemAt(place++);
  }

  public void update(Context context) {
    context.put("read.count", place);
  }

  public int getCurrentItemCount() {
    return place;
  }

  public boolean isSaveState() {
    return true;
  }

  public String getExecutionContextKey(String name) {
    return name;
  }
}
