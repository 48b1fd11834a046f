package io.fenceline.checker;

import static io.fenceline.checker.Story.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.fenceline.checker.Line.Effect;
import io.fenceline.checker.Line.HoldCompleted;
import io.fenceline.checker.Line.HoldSent;
import io.fenceline.checker.Line.LeaseLost;
import io.fenceline.checker.Line.LiftCompleted;
import io.fenceline.checker.Line.LiftSent;
import io.fenceline.checker.Line.ProbeServed;
import io.fenceline.checker.Line.Reason;
import io.fenceline.checker.Line.Refused;
import io.fenceline.checker.Line.Scope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** App 2 is held at 20 s, with a receipt 20 ms later, and its lift is sent at 30 s. */
class HoldRulesTest {
  @ParameterizedTest(name = "{0}")
  @MethodSource("tales")
  void judges(UnaryOperator<Story> change, String violations, @TempDir Path out)
      throws IOException {
    Story story =
        new Story(out)
            .add(new HoldSent(at(20_000), 0, Scope.APP, -1, -1, 2), receipt(""))
            .add(new LiftSent(at(30_000), 0), new LiftCompleted(at(30_020), 0, ""));
    assertThat(String.join(" ", change.apply(story).violations().keySet())).isEqualTo(violations);
  }

  static Stream<Arguments> tales() {
    String after = "effects_after_complete late_effects";
    String wrong = "wrong_refusals";
    Line second = new HoldSent(at(25_000), 1, Scope.PATIENT, -1, 4, -1);
    Line itsReceipt = new HoldCompleted(at(25_020), 1, at(25_002), at(25_018), "");
    return Stream.of(
        tale("an effect before the last stale moment", "", s -> s.add(effect(20_017))),
        tale("one after it", "late_effects", s -> s.add(effect(20_019))),
        tale("one just before the lift", after, s -> s.add(effect(29_999))),
        tale("one just after it", "", s -> s.add(effect(30_001))),
        tale("the same under a second hold", after, s -> s.add(second, itsReceipt, effect(30_001))),
        tale("a read while held", "resurrected_reads", s -> s.add(read(25_000, 25_001))),
        tale("one that began in time", "", s -> s.add(read(20_010, 25_000))),
        tale("one that ended after the lift", "", s -> s.add(read(25_000, 30_001))),
        tale("a refusal while held", "", s -> s.add(refused(25_000, Reason.HELD))),
        tale("one that says revoked", wrong, s -> s.add(refused(25_000, Reason.REVOKED))),
        tale("one before the hold", wrong, s -> s.add(refused(19_999, Reason.HELD))),
        tale("one soon after the lift", "", s -> s.add(refused(34_000, Reason.HELD))),
        tale("one long after it", wrong, s -> s.add(refused(35_000, Reason.HELD))),
        tale(
            "the same out of touch",
            "",
            s -> s.add(refused(35_000, Reason.HELD), new LeaseLost(at(35_001), 0))),
        tale("a receipt that fails offline", "false_receipts", s -> s.instead(receipt("unsigned"))),
        tale(
            "a lift without a receipt",
            "incomplete_receipts",
            s -> s.without(LiftCompleted.class)));
  }

  private static Arguments tale(String name, String violations, UnaryOperator<Story> change) {
    return Arguments.of(named(name, change), violations);
  }

  private static Line receipt(String problem) {
    return new HoldCompleted(at(20_020), 0, at(20_002), at(20_018), problem);
  }

  private static Line effect(long landed) {
    return new Effect(at(landed), 30_000, 0, 0, 9, 4, 2, 0);
  }

  private static Line read(long began, long ended) {
    return new ProbeServed(at(ended), at(ended) - at(began), 9, 4, 2);
  }

  private static Line refused(long millis, Reason reason) {
    return new Refused(at(millis), 0, 0, 0, 9, 4, 2, 0, reason);
  }
}
