package io.fenceline.fhir;

import io.fenceline.base.Texts;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Turns references into the log's names. Only a relative one is taken: what an absolute,
 * conditional, contained or {@code urn:} reference stands for is known only to some server.
 */
final class References {
  static final String ID = "[\\w.-]{1,100}";

  private static final String HISTORY = "/_history/" + ID;
  private static final String APP_TYPES =
      "Device|Organization|Patient|Practitioner|PractitionerRole|RelatedPerson";
  private static final Pattern PATIENT = Pattern.compile("Patient/(" + ID + ")(" + HISTORY + ")?");
  private static final Pattern APP =
      Pattern.compile("(" + APP_TYPES + ")/" + ID + "(" + HISTORY + ")?|" + ID);
  private static final Pattern VERSION = Pattern.compile(HISTORY + "$");
  private static final Set<String> PARTS = Set.of("reference", "type", "identifier", "display");

  private References() {}

  static String patient(Element patient) {
    Element reference = patient.withOnly(PARTS).get("reference");
    Matcher relative = PATIENT.matcher(reference.text());
    reference.require(relative.matches(), "must be Patient/ and an id");
    return relative.group(1);
  }

  /** The same target with its patient as a Consent refers to them, as other systems may grant. */
  static Target withType(Target target) {
    return new Target("Patient/" + target.patient(), target.app(), target.scope());
  }

  /** The one or two names of an app. A grant is made under the first, and a denial takes both. */
  static List<String> app(Element who) {
    String literal = who.withOnly(PARTS).get("reference").text();
    String type = who.get("type").text();
    who.require(
        (literal.isEmpty() || APP.matcher(literal).matches())
            && (type.isEmpty() || type.matches(APP_TYPES)),
        "must name one app, by an identifier or as in Organization/diary; a group, and an"
            + " absolute, conditional, contained or urn: reference, cannot be resolved");
    List<String> names =
        Stream.of(who.get("identifier").get("value").text(), versionless(literal))
            .filter(name -> !name.isEmpty())
            .map(name -> checked(who, name))
            .toList();
    who.require(!names.isEmpty(), "must have a reference or an identifier");
    return names;
  }

  static String versionless(String reference) {
    return VERSION.matcher(reference).replaceFirst("");
  }

  private static String checked(Element source, String name) {
    try {
      Texts.checkName("it", name);
    } catch (IllegalArgumentException e) {
      throw source.refusal("is not usable: " + e.getMessage());
    }
    return Texts.canonical(name);
  }
}
