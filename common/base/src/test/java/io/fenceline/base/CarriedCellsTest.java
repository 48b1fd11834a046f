package io.fenceline.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CarriedCellsTest {
  @Test
  void noUnconfirmedCellHidesAnotherHold() {
    for (int turns = 1; turns < 448; turns += 4) {
      int held = CarriedCells.alsoHeld(CellValues.withTurns(0, turns), true);

      assertThat(CarriedCells.isOnlyUnconfirmed(held, 1)).as("from %d turns", turns).isFalse();
    }
  }
}
