package io.fenceline.receipt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;

/**
 * The operator's word that so many components of one name, or of one kind, must be registered. A
 * text that is absent is empty here, and left out of the JSON.
 *
 * @param owner whom to ask if they are not. It takes no part in matching.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Declaration(String name, String kind, String owner, int count) {
  /** The most that a registry has. */
  public static final int LIMIT = 10_000;

  public static final int MAX_COUNT = 100_000;

  public Declaration {
    name = Objects.requireNonNullElse(name, "");
    kind = Objects.requireNonNullElse(kind, "");
    owner = Objects.requireNonNullElse(owner, "");
    if (name.isEmpty() == kind.isEmpty()) {
      throw new IllegalArgumentException("a declaration has either a name or a kind");
    }
    if (count < 1 || count > MAX_COUNT) {
      throw new IllegalArgumentException("a declaration's count is from 1 to " + MAX_COUNT);
    }
  }

  /** What it matches, such as {@code kind cache}. No two in a registry have the same. */
  public String subject() {
    return name.isEmpty() ? "kind " + kind : "name " + name;
  }
}
