package io.fenceline.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a page is missing from the exports that one command has read.
 *
 * <p>A server's link to a page need not equal that page's link to itself, and not every server
 * links backwards. So links are followed where they match, and otherwise the exports that begin are
 * counted against those that end. A page that may be a whole export ends no other.
 */
final class Pages {
  private record Page(
      @Nullable String self, @Nullable String next, boolean linksBack, boolean isWhole) {}

  private final Set<Page> pages = new HashSet<>();
  private final Set<String> linkedTo = new HashSet<>();
  private long entries;
  private long largestTotal;

  void add(JsonNode bundle) {
    if (!bundle.has("link") && !bundle.path("type").asText().matches("searchset|history")) {
      return;
    }
    Map<String, String> links = new HashMap<>();
    for (JsonNode link : bundle.path("link")) {
      links.put(link.path("relation").asText(), link.path("url").asText());
    }
    String next = links.get("next");
    boolean linksBack = links.containsKey("previous") || links.containsKey("prev");
    int size = bundle.path("entry").size();
    long total = bundle.path("total").asLong(Long.MAX_VALUE);
    Page page = new Page(links.get("self"), next, linksBack, next == null && size >= total);
    pages.add(page);
    if (next != null) {
      linkedTo.add(next);
    }
    if (!page.isWhole) {
      entries += size;
    }
    if (bundle.has("total") && (next != null || linksBack)) {
      largestTotal = Math.max(largestTotal, page.isWhole ? 0 : total);
    }
  }

  boolean areIncomplete() {
    Set<String> present = new HashSet<>();
    pages.stream().filter(page -> page.self != null).forEach(page -> present.add(page.self));
    long begun = 0;
    long ended = 0;
    for (Page page : pages) {
      boolean matched = linkedTo.contains(page.self);
      if (page.next == null) {
        ended += page.linksBack || matched || (page.self == null && !page.isWhole) ? 1 : 0;
      } else if (matched && !present.contains(page.next)) {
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
    return entries < largestTotal
        || begun > ended
        || endedAfterAPage > begun
        || (ended == 0 && !linkedTo.isEmpty());
  }
}
