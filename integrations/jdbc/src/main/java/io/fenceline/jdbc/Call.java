package io.fenceline.jdbc;

/**
 * The application's call that executes a statement.
 *
 * @param execute makes that call on the driver, as often as is needed
 * @param collect stands for it, once the driver's statement has been given a result by other means.
 *     Each statement of a batch has then changed one row.
 */
record Call(Wanted wanted, DriverStatement.Execute execute, DriverStatement.Execute collect) {
  /** What the call returns. */
  enum Wanted {
    ROWS,
    COUNT,
    EITHER,
    /** Those of a prepared statement's batch. */
    COUNTS,
    /** Something that only the driver can make, such as a procedure's results. */
    OTHER
  }
}
