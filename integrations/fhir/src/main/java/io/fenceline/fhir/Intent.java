package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plain server is about to store. It is among the log's {@link Notes} as it stands here, so
 * a change to its parts is a new format of {@link RecordStore}.
 *
 * @param base the server's address, or empty if that is not known
 */
record Intent(
    String base,
    @Nullable String tenant,
    Instant begun,
    List<Expected> consents,
    LateWrites writes) {
  /**
   * Digests of what one Consent says before and after. One that does not exist has an empty one.
   */
  record Expected(String id, String before, String after) {}

  static Notes<Intent> notes(FencelineClient client) {
    return new Notes<>(client, "Writes/", Intent.class);
  }

  Intent with(List<Expected> expected, List<Given> versions) {
    return new Intent(base, tenant, begun, expected, new LateWrites(versions, writes.extensions()));
  }

  /** The writes of one Consent share it. */
  String topic() {
    return consents.get(0).id;
  }

  /** Whether another write replaces this one's versions, which were therefore stored. */
  boolean isFollowedBy(List<Expected> next) {
    return consents.stream()
        .allMatch(own ->
            next.stream()
                .anyMatch(theirs -> theirs.id.equals(own.id) && theirs.before.equals(own.after)));
  }

  Intent writtenNoEarlierThan(Instant time) {
    return with(
        consents, writes.versions().stream().map(one -> one.writtenNoEarlierThan(time)).toList());
  }

  /** Whether it writes again all that an earlier one may have. */
  boolean replaces(Intent other) {
    return begun.isAfter(other.begun)
        && other.consents.stream()
            .allMatch(theirs ->
                !theirs.id.isEmpty()
                    && consents.stream().anyMatch(own -> own.id.equals(theirs.id)));
  }
}
