package io.fenceline.jdbc;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;

/** Runs the tests of reads and writes on the newest PostgreSQL too. */
@Tag(Database.NEWEST)
class NewestServerReadsIT {
  @Nested
  class Driver extends DriverIT {}

  @Nested
  class DurableReads extends DurableReadsIT {}

  @Nested
  class Valid extends ValidWorkIT {}

  @Nested
  class RowTickets extends RowTicketsIT {}

  @Nested
  class ShortPaths extends ShortPathsIT {}
}
