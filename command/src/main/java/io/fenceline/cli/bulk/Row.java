package io.fenceline.cli.bulk;

import io.fenceline.receipt.Target;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A good row of a bulk file.
 *
 * @param line where it starts, from 1
 * @param epoch the epoch that a grant expects; 0 if the row names none
 * @param ends when a grant is to be revoked, if ever
 * @param since since when it has stood unbroken, if an export says so
 */
record Row(long line, Target target, int epoch, @Nullable Instant ends, @Nullable Instant since) {
  Row(long line, Target target, int epoch, @Nullable Instant ends) {
    this(line, target, epoch, ends, null);
  }

  boolean isOver(Instant now) {
    return EndDate.isBefore(ends, now);
  }

  Target canonicalTarget() {
    return SheetCheck.canonical(target);
  }
}
