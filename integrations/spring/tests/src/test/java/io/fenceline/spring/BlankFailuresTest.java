package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.spring.clinic.OutOfRange;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationTargetException;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.DayOfWeek;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("java17")
class BlankFailuresTest {
  private static final class Detailed extends IllegalStateException {
    final int index;
    final DayOfWeek day;
    final String name;

    Detailed(int index, DayOfWeek day, String name) {
      super("secret");
      this.index = index;
      this.day = day;
      this.name = name;
    }
  }

  private static final class ShowsNumber extends IllegalStateException {
    final int pulse;

    ShowsNumber(int pulse) {
      this.pulse = pulse;
    }

    @Override
    public String getMessage() {
      return "a pulse of " + pulse;
    }
  }

  /** As a parser's exception, which keeps whatever it could not use. */
  private static final class RejectsValue extends IllegalStateException {
    final Object value;

    RejectsValue(Object value) {
      this.value = value;
    }
  }

  private static final class NeedsField extends IllegalStateException {
    final List<String> names = List.of("secret");

    @Override
    public String getMessage() {
      return String.join(",", names);
    }
  }

  @Test
  void aCopyKeepsWhatAHandlerChoosesBy() {
    var failure = new Detailed(3, DayOfWeek.MONDAY, "secret");
    failure.initCause(new SQLTransientException("secret", "40001", 7));
    failure.addSuppressed(new IllegalArgumentException("secret"));
    var copy = (Detailed) BlankFailures.of(failure);
    assertThat(copy.index).isEqualTo(3);
    assertThat(copy.day).isEqualTo(DayOfWeek.MONDAY);
    assertThat(copy.name).isNull();
    assertThat(copy.getStackTrace()).isEqualTo(failure.getStackTrace());
    assertThat(copy).cause().isExactlyInstanceOf(SQLTransientException.class);
    assertThat(((SQLException) copy.getCause()).getSQLState()).isEqualTo("40001");
    assertThat(((SQLException) copy.getCause()).getErrorCode()).isEqualTo(7);
    assertThat(printed(copy)).doesNotContain("secret");
  }

  @Test
  void aCopyHasNoNumberThatMayBeAPatients() {
    assertThat(copyOfApplications().glucose).isZero();
    assertThat(((RejectsValue) BlankFailures.of(new RejectsValue(187))).value).isNull();
  }

  @Test
  void aCopyHasNoFlagThatMayBeAPatients() {
    assertThat(copyOfApplications().isPregnant).as("the application's flag").isFalse();
    assertThat(copyOfApplications().due).isNull();
    assertThat(copyOfApplications().remedy).isEqualTo(OutOfRange.Remedy.MEASURE_AGAIN);
    for (Object rejected : List.of(true, DayOfWeek.MONDAY)) {
      assertThat(((RejectsValue) BlankFailures.of(new RejectsValue(rejected))).value).isNull();
    }
  }

  private static OutOfRange copyOfApplications() {
    ApplicationCode.addPackage(OutOfRange.class.getPackageName());
    return (OutOfRange) BlankFailures.of(new OutOfRange(187, true));
  }

  @Test
  void aClassThatCannotBeBlankGivesWayToItsSuperclass() {
    for (RuntimeException failure : List.of(new ShowsNumber(187), new NeedsField())) {
      assertThat(BlankFailures.of(failure))
          .isExactlyInstanceOf(IllegalStateException.class)
          .hasMessageContaining(failure.getClass().getName())
          .hasMessageNotContainingAny("187", "secret");
    }
  }

  @Test
  void aCauseThatIsKeptInAFieldIsCopiedToo() {
    var wrapped = new InvocationTargetException(new NumberFormatException("secret"));
    RuntimeException copy = BlankFailures.of(new IllegalStateException(wrapped));
    assertThat(copy).hasRootCauseExactlyInstanceOf(NumberFormatException.class);
    assertThat(printed(copy)).doesNotContain("secret");
  }

  private static String printed(Throwable failure) {
    var text = new StringWriter();
    failure.printStackTrace(new PrintWriter(text));
    return text.toString();
  }
}
