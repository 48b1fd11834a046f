package io.fenceline.cli.bulk;

import io.fenceline.receipt.Target;

/**
 * A good row of a bulk file.
 *
 * @param line where it starts, from 1
 * @param epoch the epoch that a grant expects; 0 if the row names none
 */
record Row(long line, Target target, int epoch) {}
