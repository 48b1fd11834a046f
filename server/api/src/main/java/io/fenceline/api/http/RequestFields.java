package io.fenceline.api.http;

import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.api.endpoint.RequestReader;
import io.fenceline.base.Texts;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.client.UtcTimes;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A request's named values, from its URL or a flat body.
 *
 * @param noun what to call one of them in an error
 */
public record RequestFields(Map<String, String> values, String noun) {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,6})(ms|s)");

  /** Takes query parameters, and refuses any that is unknown or repeated. */
  static RequestFields ofQuery(Iterable<Map.Entry<String, String>> query, List<String> names) {
    Map<String, String> values = new HashMap<>();
    for (Map.Entry<String, String> parameter : query) {
      String name = parameter.getKey();
      if (!names.contains(name)) {
        throw INVALID.because(
            "unknown parameter%s; this path takes %s"
                .formatted(
                    RequestReader.quote(name),
                    names.isEmpty() ? "none" : String.join(", ", names)));
      }
      if (values.put(name, parameter.getValue()) != null) {
        throw INVALID.because("the parameter '" + name + "' is given twice");
      }
    }
    return new RequestFields(values, "parameter");
  }

  public Optional<String> text(String name) {
    return Optional.ofNullable(values.get(name));
  }

  public String requiredText(String name) {
    return text(name).orElseThrow(() -> invalid(name, "is missing"));
  }

  public long number(String name, long least, long most) {
    String text = requiredText(name);
    long value = NUMBER.matcher(text).matches() ? Long.parseLong(text) : -1;
    if (value < least || value > most) {
      String range = most == Long.MAX_VALUE ? "" : " to " + most;
      throw invalid(name, "must be a whole number from " + least + range);
    }
    return value;
  }

  public long number(String name, long least, long most, long otherwise) {
    return values.containsKey(name) ? number(name, least, most) : otherwise;
  }

  /** One of the choices, of which the first is the default. */
  public String choice(String name, String... choices) {
    String value = text(name).orElse(choices[0]);
    if (!List.of(choices).contains(value)) {
      throw invalid(name, "must be one of " + String.join(", ", choices));
    }
    return value;
  }

  public Optional<Instant> time(String name) {
    try {
      Optional<OffsetDateTime> time =
          text(name)
              .map(text ->
                  Objects.requireNonNullElseGet(
                      UtcTimes.parse(text), () -> OffsetDateTime.parse(text)));
      if (time.isPresent() && (time.get().toEpochSecond() < 0 || time.get().getYear() > 9999)) {
        throw invalid(name, "must be in the years 1970 to 9999");
      }
      return time.map(ApiProtocol::inUtcYears);
    } catch (DateTimeParseException _) {
      throw invalid(name, "must be an RFC 3339 time, such as 2027-01-31T09:00:00Z");
    }
  }

  /** The {@code case}, in its canonical form. */
  public Optional<String> caseReference() {
    return valid(() -> {
      Optional<String> reference = text("case").map(Texts::canonical);
      reference.ifPresent(text -> Texts.checkName("the case", text));
      return reference;
    });
  }

  /** A revoke's {@code only}. An empty one must not pass for none, which would end more. */
  public Optional<String> onlyTicket() {
    if (text("only").filter(String::isEmpty).isPresent()) {
      throw invalid("only", "must be a ticket, or '" + ApiProtocol.NO_TICKET + "'");
    }
    return text("only");
  }

  /** The {@code wait} parameter, which is 0 if it is absent. */
  public int waitMillis() {
    Matcher parts = DURATION.matcher(text("wait").orElse("0s"));
    int millis =
        parts.matches()
            ? Integer.parseInt(parts.group(1)) * (parts.group(2).equals("s") ? 1_000 : 1)
            : -1;
    if (millis < 0 || millis > ApiProtocol.MAX_WAIT_MILLIS) {
      throw invalid(
          "wait",
          "must be like 500ms or 5s, and at most " + ApiProtocol.MAX_WAIT_MILLIS / 1_000 + "s");
    }
    return millis;
  }

  private FencelineException invalid(String name, String why) {
    return INVALID.because("the " + noun + " '" + name + "' " + why);
  }
}
