package io.fenceline.export;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request's headers, whose names match in any case. */
public final class Headers implements Iterable<Map.Entry<String, String>> {
  private final HttpHeaders headers;

  Headers(HttpHeaders headers) {
    this.headers = headers;
  }

  /** The first value, or null. */
  public @Nullable String get(String name) {
    return headers.get(name);
  }

  public String get(String name, String absent) {
    return headers.get(name, absent);
  }

  public List<String> getAll(String name) {
    return headers.getAll(name);
  }

  public boolean contains(String name) {
    return headers.contains(name);
  }

  @Override
  public Iterator<Map.Entry<String, String>> iterator() {
    return headers.iteratorAsString();
  }

  boolean takesTrailers() {
    return headers.containsValue("te", "trailers", true);
  }
}
