package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceline.protocol.pb.FreeNumbers;
import io.fenceline.protocol.pb.FreeNumbersRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stored queue of grants' numbers. What an entry adds can be taken from the next entry on. */
final class NumberQueue {
  private static final int ROWS_AHEAD = 64;

  private final Rows rows;
  private final byte family;
  private final FreeNumbers.Builder state;
  private @Nullable FreeNumbersRow firstRow;

  NumberQueue(Rows rows, byte family, FreeNumbers.Builder state) {
    this.rows = rows;
    this.family = family;
    this.state = state;
    touchNextRows();
  }

  int size() {
    return state.getCount();
  }

  void add(List<Integer> numbers) {
    if (!numbers.isEmpty()) {
      rows.put(
          Rows.key(family, state.getNextRow()),
          FreeNumbersRow.newBuilder().addAllNumbers(numbers).build());
      state.setNextRow(state.getNextRow() + 1).setCount(size() + numbers.size());
    }
  }

  int take() {
    checkState(size() > 0, "the queue is empty");
    byte[] key = Rows.key(family, state.getFirstRow());
    if (firstRow == null) {
      firstRow = Rows.parse(FreeNumbersRow.parser(), requireNonNull(rows.get(key)));
    }
    int number = firstRow.getNumbers(state.getTaken());
    state.setTaken(state.getTaken() + 1).setCount(size() - 1);
    if (state.getTaken() == firstRow.getNumbersCount()) {
      rows.delete(key);
      state.setFirstRow(state.getFirstRow() + 1).setTaken(0);
      firstRow = null;
      if (state.getFirstRow() % (ROWS_AHEAD / 2) == 0) {
        touchNextRows();
      }
    }
    return number;
  }

  private void touchNextRows() {
    if (size() > 0) {
      rows.touchSoon(
          Rows.key(family, state.getFirstRow()),
          Rows.key(family, state.getFirstRow() + ROWS_AHEAD));
    }
  }
}
