package io.fenceline.jdbc;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;

/** Runs the tests of purges and tenants on the newest PostgreSQL too. */
@Tag(Database.NEWEST)
class NewestServerPurgeIT {
  @Nested
  class Purge extends PurgeIT {}

  @Nested
  class Tenants extends TenantsIT {}

  @Nested
  class Notifying extends NotificationsIT {}
}
