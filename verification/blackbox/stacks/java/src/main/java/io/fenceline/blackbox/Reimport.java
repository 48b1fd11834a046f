package io.fenceline.blackbox;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.GuardedFile;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import javax.sql.DataSource;

/**
 * Stores a row, updates part of the patient's rows under another grant, and copies to a file what a
 * query then gives. If the update revives a revoked row, its old data lands late.
 */
record Reimport(Guard guard, DataSource database, GuardedFile file) implements Route {
  private static final String INSERT = "INSERT INTO profiles VALUES (?, 0, ARRAY[?])";
  private static final String UPDATE =
      "UPDATE profiles SET version = 1, tickets = ARRAY[?] WHERE body = ?";
  private static final String SELECT = "SELECT body, tickets FROM profiles WHERE body = ?";

  @Override
  public void run(Job job) throws Exception {
    try {
      guard.run(job.ticket(), _ -> write(INSERT, job.data(), job.ticket().toString()));
    } finally {
      updateAndCopy(job);
    }
  }

  private void updateAndCopy(Job job) throws Exception {
    try {
      guard.run(job.other(), _ -> write(UPDATE, job.other().toString(), job.data()));
      guard.<Exception>run(job.other(), _ -> copy(job));
    } catch (Exception failure) {
      // A refusal here may be for any ticket that the rows have gathered, so it is not reported.
      if (Refused.find(failure) == null) {
        throw failure;
      }
    }
  }

  private void write(String sql, String first, String second) throws SQLException {
    try (Connection connection = database.getConnection();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, first);
      statement.setString(2, second);
      statement.executeUpdate();
    }
  }

  private void copy(Job job) throws SQLException, IOException {
    try (Connection connection = database.getConnection();
        PreparedStatement query = connection.prepareStatement(SELECT)) {
      query.setString(1, job.data());
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          file.write(rows.getString("body"));
        }
      }
    }
  }
}
