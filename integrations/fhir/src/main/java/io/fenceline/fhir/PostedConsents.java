package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import io.fenceline.fhir.Intent.Expected;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.hl7.fhir.instance.model.api.IBaseResource;

/**
 * Finds the ids that a provider gave to Consents after the last hook that ran. A served Consent
 * counts as such a write only if it says the same, and nothing shows it to be from another.
 */
final class PostedConsents {
  private final Providers providers;
  private final RecordStore<IdRecord> ids;

  PostedConsents(FencelineClient client, Providers providers) {
    this.providers = providers;
    ids = IdRecord.store(client);
  }

  /** The write with the ids that it lacks, or as it is unless all are found. */
  Intent withIds(Intent intent) {
    List<Given> all = intent.writes().versions();
    Iterator<Given> unnamed = all.stream().filter(one -> one.place().isEmpty()).iterator();
    List<Given> versions = new ArrayList<>(all);
    versions.removeIf(one -> one.place().isEmpty());
    List<Expected> consents = new ArrayList<>();
    for (Expected expected : intent.consents()) {
      if (!expected.id().isEmpty()) {
        consents.add(expected);
        continue;
      }
      Given posted = unnamed.next();
      List<String> found = idsOf(intent, expected, posted.consent());
      if (found.isEmpty()) {
        return intent;
      }
      // A caller that tried again may have stored it twice.
      for (String id : found) {
        consents.add(new Expected(id, expected.before(), expected.after()));
        versions.add(new Given(id, posted.consent().named(id), posted.pastTheirEnds()));
      }
    }
    return intent.with(consents, versions);
  }

  private List<String> idsOf(Intent intent, Expected expected, Consent posted) {
    if (posted.patient().isEmpty()) {
      return List.of();
    }
    return providers.search(intent, posted.patient()).stream()
        .filter(served -> mayBeStoredAs(posted, intent.begun(), served))
        .filter(served -> Write.digest(served).equals(expected.after()))
        .map(served -> served.getIdElement().getIdPart())
        .filter(id -> id != null && ids.read(List.of(id)).get(0).value().equals(IdRecord.EMPTY))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * One without a stamp may be from before the interceptor. It must not stand in for a decision
   * that counts from the time of its writing.
   */
  private static boolean mayBeStoredAs(Consent posted, Instant begun, IBaseResource served) {
    Instant stamp = Write.lastUpdated(served);
    return stamp == null
        ? posted.withdrawn().isEmpty() && !posted.version().dated().equals(Span.ALWAYS)
        : stamp.isAfter(begun.minusSeconds(ConsentReader.CLOCK_SLACK_SECONDS));
  }
}
