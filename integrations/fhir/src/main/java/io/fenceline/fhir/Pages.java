package io.fenceline.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a page is missing from the exports that one command has read, and when they began.
 *
 * <p>A server's link to a page need not equal that page's link to itself, and not every server
 * links backwards. So links are followed where they match, and otherwise the exports that begin are
 * counted against those that end. A page that may be a whole export ends no other.
 */
final class Pages {
  /** The digest of its entries tells a page that is given twice from two without links. */
  private record Page(
      @Nullable String self,
      @Nullable String next,
      boolean linksBack,
      boolean isWhole,
      int digest) {}

  /**
   * The path of one Consent's history, of a compartment, of an operation, or of a search whose
   * filters may be in a body.
   */
  private static final Pattern NARROW_PATH =
      Pattern.compile(
          "(^|/)(Consent|Device|Encounter|Group|Patient|Practitioner|RelatedPerson)/[^/_]|\\$|%24|/_search");

  /** A parameter that leaves out none of a patient's Consents. Any other may be a filter. */
  private static final Pattern KEEPS_ALL =
      Pattern.compile(
          "|(_count|_format|_pretty|_sort|_total|_type|_(rev)?include[^=]*|patient)=.*"
              + "|_?page=[01]|_(getpages)?offset=0");

  private static final Pattern BY_PATIENT =
      Pattern.compile("[?&](patient|subject)\\b|(^|/)Patient/[^/_$]");

  private final Set<Page> pages = new HashSet<>();
  private final Set<String> linkedTo = new HashSet<>();
  private final Set<String> linkedBackTo = new HashSet<>();

  /**
   * Of the pages that are parts. A write that shifts the pages repeats one entry and hides another.
   */
  private final Set<Object> entries = new HashSet<>();

  /** When each entry of a search's parts was created, if it shows that. */
  private final Map<Object, Instant> created = new HashMap<>();

  private long firstTotal;
  private boolean hasPartOfASearch;
  private long largestTotal;

  private boolean allHaveTimes = true;
  private Instant began = Instant.MAX;

  static boolean isPage(JsonNode resource) {
    return resource.has("link") || resource.path("type").asText().matches("searchset|history");
  }

  void add(JsonNode bundle) {
    if (!isPage(bundle)) {
      return;
    }
    Instant made =
        Stream.of("/timestamp", "/meta/lastUpdated")
            .flatMap(part -> time(bundle.at(part)))
            .min(Instant::compareTo)
            .orElse(null);
    if (made == null) {
      allHaveTimes = false;
    } else if (made.isBefore(began)) {
      began = made;
    }
    Map<String, String> links = new HashMap<>();
    for (JsonNode link : bundle.path("link")) {
      links.put(link.path("relation").asText(), link.path("url").asText());
    }
    String next = links.get("next");
    String previous = links.getOrDefault("previous", links.get("prev"));
    boolean linksBack = previous != null;
    boolean isSearch = !bundle.path("type").asText().equals("history");
    Set<Object> matches = matchesIn(bundle, isSearch);
    long total = bundle.path("total").asLong(Long.MAX_VALUE);
    boolean isWhole = next == null && matches.size() >= total;
    Page page =
        new Page(links.get("self"), next, linksBack, isWhole, bundle.path("entry").hashCode());
    if (!pages.add(page)) {
      return;
    }
    if (next != null) {
      linkedTo.add(next);
    }
    if (previous != null) {
      linkedBackTo.add(previous);
    }
    if (!page.isWhole) {
      entries.addAll(matches);
    }
    if (isSearch && (next != null || linksBack)) {
      hasPartOfASearch = true;
      firstTotal = Math.max(firstTotal, linksBack ? 0 : bundle.path("total").asLong());
      for (JsonNode entry : bundle.path("entry")) {
        creation(entry.path("resource")).forEach(time -> created.put(identity(entry, true), time));
      }
    }
    if (bundle.has("total")) {
      largestTotal = Math.max(largestTotal, page.isWhole ? 0 : total);
    }
  }

  /** The earliest time that any page states, or else the latest time that there is. */
  Instant began() {
    return began;
  }

  boolean allHaveTimes() {
    return allHaveTimes;
  }

  /** A time that cannot be read proves nothing, and must not keep a page's Consents out. */
  private static Stream<Instant> time(JsonNode text) {
    try {
      return Stream.of(OffsetDateTime.parse(text.asText()).toInstant());
    } catch (DateTimeException unreadable) {
      return Stream.empty();
    }
  }

  private static Stream<Instant> creation(JsonNode consent) {
    boolean isFirst = consent.at("/meta/versionId").asText().equals("1");
    return time(consent.at(isFirst ? "/meta/lastUpdated" : "/dateTime"));
  }

  /**
   * A deletion shifts an entry off the pages, and one that was created meanwhile hides that in the
   * total.
   */
  private long countFromTheStart() {
    return entries.stream()
        .filter(id -> !created.getOrDefault(id, Instant.MIN).isAfter(began))
        .count();
  }

  boolean areIncomplete() {
    Set<String> present = new HashSet<>();
    pages.stream().filter(page -> page.self != null).forEach(page -> present.add(page.self));
    Set<String> linksMatchAt = new HashSet<>();
    linkedTo.stream().filter(present::contains).forEach(link -> linksMatchAt.add(server(link)));
    long begun = 0;
    long ended = 0;
    for (Page page : pages) {
      boolean matched = linkedTo.contains(page.self);
      if (page.next == null) {
        ended += page.linksBack || matched || (page.self == null && !page.isWhole) ? 1 : 0;
      } else if ((matched || linksMatchAt.contains(server(page.next)))
          && !present.contains(page.next)) {
        return true;
      } else if (page.self != null && !matched && !page.linksBack) {
        begun++;
      }
    }
    if (pages.stream()
        .anyMatch(page -> page.next != null && page.self == null && !page.linksBack)) {
      begun = Math.max(begun, 1);
    }
    long endedAfterAPage =
        pages.stream().filter(page -> page.next == null && page.linksBack).count();
    return entries.size() < largestTotal
        || countFromTheStart() < firstTotal
        || lacksAPageBetweenTwo(present)
        || begun > ended
        || endedAfterAPage > begun
        || (ended == 0 && !linkedTo.isEmpty());
  }

  /** Whether the link of each first page shows a query for all Consents of its patients. */
  boolean areUnfiltered() {
    return pages.stream()
        .filter(page -> !page.linksBack && !linkedTo.contains(page.self))
        .allMatch(page -> page.self != null && asksForAll(page.self));
  }

  boolean areSeveral() {
    return !linkedTo.isEmpty();
  }

  boolean areSeveralOfASearch() {
    return hasPartOfASearch;
  }

  /** Whether any link shows a search for certain patients. */
  boolean areForSomePatients() {
    return pages.stream()
        .anyMatch(page -> page.self != null && BY_PATIENT.matcher(page.self).find());
  }

  private static boolean asksForAll(String link) {
    String[] parts = link.split("\\?", 2);
    return !NARROW_PATH.matcher(parts[0]).find()
        && (parts.length == 1
            || Stream.of(parts[1].split("&")).allMatch(KEEPS_ALL.asMatchPredicate()));
  }

  /** Both neighbours name such a page alike. It may still be here, under a link of its own. */
  private boolean lacksAPageBetweenTwo(Set<String> present) {
    return linkedTo.stream()
            .filter(link -> linkedBackTo.contains(link) && !present.contains(link))
            .count()
        > pages.stream()
            .filter(page -> page.linksBack && page.next != null && !linkedTo.contains(page.self))
            .count();
  }

  /** A search's {@code total} counts neither included resources nor its outcome. */
  private static Set<Object> matchesIn(JsonNode bundle, boolean isSearch) {
    return StreamSupport.stream(bundle.path("entry").spliterator(), false)
        .filter(entry -> !entry.at("/search/mode").asText().matches("include|outcome"))
        .map(entry -> identity(entry, isSearch))
        .collect(Collectors.toSet());
  }

  /** A search has each Consent once, and a history each version. */
  private static Object identity(JsonNode entry, boolean isSearch) {
    JsonNode id = entry.at("/resource/id");
    return isSearch && id.isTextual() ? id.asText() : entry;
  }

  private static String server(String link) {
    return link.substring(0, link.indexOf('?') + 1);
  }
}
