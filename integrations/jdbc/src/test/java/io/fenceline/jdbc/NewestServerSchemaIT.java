package io.fenceline.jdbc;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;

/** Runs the tests of schemas and copies on the newest PostgreSQL too. */
@Tag(Database.NEWEST)
class NewestServerSchemaIT {
  @Nested
  class Copies extends CopiesIT {}

  @Nested
  class Escapes extends EscapesIT {}

  @Nested
  class Migrations extends MigrationsIT {}

  @Nested
  class RowTypes extends RowTypesIT {}

  @Nested
  class SetUp extends SetUpIT {}
}
