package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.Outcome.Unmet;
import io.fenceline.fhir.Reconciler.Mode;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One transaction's Consents, for when their request is gone. It is stored in the {@link Outbox} as
 * it stands here, so a change to its parts is a new format of {@link RecordStore}.
 *
 * @param extensions null if they were not noted
 */
record LateWrites(List<Given> versions, @Nullable List<Extension> extensions) {
  /** A Consent asks for more of a grant, which had this epoch and this end before the commit. */
  record Extension(String id, Target grant, int epoch, Instant ends) {
    boolean stands(FencelineClient client) {
      GrantState state = FencelineClient.await(client.lookUp(grant));
      return state.epoch() == epoch && ends.equals(state.ends());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ConsentInterceptor.class);

  static final class Logged implements Outcome {
    private boolean awaitsALift;

    @Override
    public void held(Held held) {
      LOG.warn("Consent/{}: a grant is held, since {}", held.place(), held.why());
    }

    @Override
    public void unmet(Unmet unmet) {
      awaitsALift |= unmet.kind() == Kind.FAILED && unmet.grant() != null;
      if (!unmet.kind().isUsualInAHistory()) {
        LOG.warn("Consent/{}: {}", unmet.place(), unmet.why());
      }
    }
  }

  /**
   * Returns false if a hold keeps a grant from being made yet. Sending them again repeats nothing.
   */
  boolean send(FencelineClient client, OpenWrite.@Nullable Name name) {
    List<Extension> noted = extensions == null ? List.of() : extensions;
    BiPredicate<String, Target> mayExtend =
        (id, grant) ->
            noted.stream()
                .anyMatch(
                    one -> one.id.equals(id) && one.grant.equals(grant) && one.stands(client));
    Logged outcome = new Logged();
    new Reconciler(client, Mode.APPLY, late(mayExtend), outcome, name).run(versions, Runnable::run);
    return !outcome.awaitsALift;
  }

  List<String> patients() {
    return versions.stream()
        .map(given -> given.consent().patient())
        .filter(patient -> !patient.isEmpty())
        .distinct()
        .toList();
  }

  /** For writes that were rolled back or refused. */
  static Reconciler reconciler(FencelineClient client) {
    return new Reconciler(client, Mode.APPLY, late((id, grant) -> false), new Logged());
  }

  /** They are no longer the latest word, so they win over nothing that their times do not beat. */
  private static SourceFacts late(BiPredicate<String, Target> mayExtend) {
    return new SourceFacts(mayExtend, id -> false, SourceFacts.Source.WRITES, false);
  }
}
