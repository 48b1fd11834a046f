package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.intercept.HookPoint.Operand;
import io.fenceline.guard.spi.CountingReader;
import io.fenceline.guard.spi.CountingReader.Call;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells of the calls of Spring Batch's readers, which need not be beans. */
public final class ReaderHooks {
  /** Its package differs between Batch 5 and 6. */
  private static final String READER = "/item/support/AbstractItemCountingItemStreamItemReader";

  private static final Call UNFOLLOWED = hasResult -> {};
  private static final WeakIdentityMap<CountingReader> READERS = new WeakIdentityMap<>();
  private static final ThreadLocal<Deque<Call>> CALLS = ThreadLocal.withInitial(ArrayDeque::new);

  private static volatile @Nullable Supplier<CountingReader> followers;

  private ReaderHooks() {}

  public static void followWith(Supplier<CountingReader> wanted) {
    followers = wanted;
  }

  static List<HookPoint> points() {
    return List.of(
        HookPoint.at(READER, "open", "read")
            .onEnter(Operand.ALL_ARGUMENTS, ReaderHooks::entering)
            .onExit(item -> takeCall().ended(item != null)),
        HookPoint.at(READER, "open").afterwards(ReaderHooks::opened),
        HookPoint.at(READER, "update").onEnter(Operand.ALL_ARGUMENTS, ReaderHooks::saving));
  }

  private static @Nullable Object entering(@Nullable Object reader, @Nullable Object arguments) {
    Supplier<CountingReader> maker = followers;
    Call call = UNFOLLOWED;
    if (maker != null && reader != null && arguments instanceof Object[] all) {
      CountingReader follower = READERS.computeIfAbsent(reader, maker);
      call = all.length == 0 ? follower.reading(reader) : follower.opening(reader, all[0]);
    }
    CALLS.get().push(call);
    return null;
  }

  private static Call takeCall() {
    return Objects.requireNonNullElse(CALLS.get().poll(), UNFOLLOWED);
  }

  /** The exit hook cannot tell whether a method without a result has failed. */
  private static void opened(@Nullable Object reader) {
    if (reader == null) {
      return;
    }
    Call call = takeCall();
    CALLS.get().push(unused -> call.ended(true));
  }

  private static @Nullable Object saving(@Nullable Object reader, @Nullable Object arguments) {
    CountingReader follower = reader == null ? null : READERS.get(reader);
    if (follower != null && reader != null && arguments instanceof Object[] all) {
      follower.saving(reader, all[0]);
    }
    return null;
  }
}
