package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reports that came for some SQL, also before its failure. */
record Answer(List<String> reports, @Nullable SQLException failure) {
  static final Answer NONE = new Answer(List.of(), null);

  List<String> orThrow() throws SQLException {
    if (failure != null) {
      throw failure;
    }
    return reports;
  }
}
