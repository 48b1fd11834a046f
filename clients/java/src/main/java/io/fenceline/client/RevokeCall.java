package io.fenceline.client;

import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A revoke and the wait for its completion: one exchange if all goes well. Once it is accepted,
 * only the wait is ever repeated.
 */
record RevokeCall<T>(
    Exchange request,
    Revocation<T> revocation,
    Function<Accepted, Exchange> waitFor,
    BiFunction<Accepted, byte[], Optional<T>> ifComplete)
    implements Call {

  @Override
  public Attempt next() {
    Accepted known = revocation.acceptance();
    return known == null
        ? new Attempt(request, new TwoLines())
        : new Attempt(waitFor.apply(known), document -> progressed(known, document));
  }

  /** Reads one streamed reply: the acceptance, and then how far it has come. */
  private final class TwoLines implements Consumer<byte[]> {
    private @Nullable Accepted first;

    @Override
    public void accept(byte[] line) {
      if (first == null) {
        first = ApiProtocol.decode(line, Accepted.class);
        revocation.accepted().complete(first);
      } else {
        progressed(first, line);
      }
    }
  }

  private void progressed(Accepted range, byte[] document) {
    ifComplete.apply(range, document).ifPresent(revocation.complete()::complete);
  }

  @Override
  public Kind kind() {
    return revocation.acceptance() == null ? Kind.REVOKE : Kind.WAIT;
  }

  @Override
  public int bodyBytes() {
    return request.body().length();
  }

  @Override
  public boolean finished() {
    return revocation.isSettled();
  }

  @Override
  public void fail(RuntimeException cause) {
    revocation.fail(cause);
  }

  @Override
  public void giveUp(String why) {
    revocation.giveUp(why);
  }
}
