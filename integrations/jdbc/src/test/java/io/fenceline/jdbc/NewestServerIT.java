package io.fenceline.jdbc;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;

/** Runs the tests that rest on the server's behaviour on the newest PostgreSQL too. */
@Tag(Database.NEWEST)
class NewestServerIT {
  @Nested
  class Copies extends CopiesIT {}

  @Nested
  class Driver extends DriverIT {}

  @Nested
  class DurableReads extends DurableReadsIT {}

  @Nested
  class Escapes extends EscapesIT {}

  @Nested
  class Valid extends ValidWorkIT {}

  @Nested
  class Migrations extends MigrationsIT {}

  @Nested
  class Notifying extends NotificationsIT {}

  @Nested
  class Purge extends PurgeIT {}

  @Nested
  class RowTickets extends RowTicketsIT {}

  @Nested
  class SetUp extends SetUpIT {}

  @Nested
  class ShortPaths extends ShortPathsIT {}

  @Nested
  class Tenants extends TenantsIT {}
}
