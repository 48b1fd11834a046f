package io.fenceline.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class TicketTest {
  private final Ticket ticket = new Ticket(-5, 99_999_999, 1_999, 3);

  @Test
  void survivesBeingText() {
    assertThat(Ticket.parse(ticket.toString())).isEqualTo(ticket);
  }

  @Test
  void noChangeOfOneCharacterParses() {
    String text = ticket.toString();
    for (int i = 0; i < text.length(); i++) {
      for (char c = ' '; c <= '~'; c++) {
        if (c != text.charAt(i)) {
          String damaged = text.substring(0, i) + c + text.substring(i + 1);
          assertThatIllegalArgumentException().isThrownBy(() -> Ticket.parse(damaged));
        }
      }
    }
  }
}
