package io.fenceline.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fenceline.base.Ticket;
import java.util.List;
import org.junit.jupiter.api.Test;

class TicketedTest {
  private final Ticket labs = new Ticket(1, 1, 0, 0);
  private final Ticket drugs = new Ticket(1, 2, 0, 0);

  @Test
  void derivedDataInheritsEveryTicketOfItsOwnInputs() {
    var inputs =
        List.of(
            Ticketed.of(labs, "a1"),
            Ticketed.of(drugs, "b1"),
            Ticketed.of(drugs, "a2"),
            Ticketed.of(labs, "a3"));
    var groups = Ticketed.combineBy(inputs, text -> text.charAt(0), List::size);
    assertThat(groups).map(Ticketed::uncheckedValue).containsExactly(3, 1);
    assertThat(groups).map(Ticketed::tickets).containsExactly(List.of(labs, drugs), List.of(drugs));
  }

  @Test
  void dataCannotBeMadeWithoutATicket() {
    assertThatIllegalArgumentException().isThrownBy(() -> Ticketed.of(List.of(), "value"));
    assertThatIllegalArgumentException().isThrownBy(() -> Ticketed.combine(List.of(), List::size));
  }

  @Test
  void itsTextHidesTheValue() {
    assertThat(Ticketed.of(labs, "secret").toString()).doesNotContain("secret");
  }

  @Test
  void aHeaderIsReadWholeOrNotAtAll() {
    String text = Tickets.format(List.of(labs, drugs));
    assertThat(Tickets.parse(text)).containsExactly(labs, drugs);
    assertThat(Tickets.parse(labs + ", " + drugs)).containsExactly(labs, drugs);
    for (String bad : List.of("", text + ",", text.substring(0, 50), "," + labs)) {
      assertThatIllegalArgumentException().isThrownBy(() -> Tickets.parse(bad));
    }
  }
}
