package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The ids of tokens and certificates end in check digits. They are issued without the log, and yet
 * any node can then tell one of its cluster's from one that is mistyped or another cluster's. The
 * digits authenticate nothing, and ids from 0.2.0 and earlier have none.
 *
 * @param issuer text that only this issuer has, and that every node knows
 */
public record CheckedIds(String issuer) {
  private static final int CHECK_DIGITS = 4;

  /**
   * A new id from random hex digits. No wrong digit in it, and no swap of two of its digits, gives
   * another id that passes.
   */
  public String issue(Supplier<String> random) {
    return Stream.generate(random)
        .map(this::from)
        .filter(id -> slipsOf(id).noneMatch(this::includes))
        .findFirst()
        .orElseThrow();
  }

  private static Stream<String> slipsOf(String id) {
    List<String> slips = new ArrayList<>();
    for (int at = 0; at < id.length(); at++) {
      for (int digit = 0; digit < 16; digit++) {
        slips.add(with(id, at, Character.forDigit(digit, 16)));
      }
      for (int other = 0; other < at; other++) {
        slips.add(with(with(id, at, id.charAt(other)), other, id.charAt(at)));
      }
    }
    return slips.stream().filter(slip -> !slip.equals(id));
  }

  private static String with(String id, int at, char digit) {
    return id.substring(0, at) + digit + id.substring(at + 1);
  }

  /** The random hex digits, with the last of them replaced by the check digits. */
  public String from(String random) {
    String body = random.substring(0, random.length() - CHECK_DIGITS);
    return body
        + Hashing.sha256().hashString(issuer + body, UTF_8).toString().substring(0, CHECK_DIGITS);
  }

  public boolean includes(String id) {
    return from(id).equals(id);
  }
}
