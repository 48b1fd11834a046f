package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import java.sql.Connection;
import java.util.List;

/** A connection from a {@link GuardedDataSource}. Reach it with {@link Connection#unwrap}. */
public interface GuardedConnection extends Connection {
  /** Makes the open transaction's commit depend on these tickets too. */
  void join(List<Ticket> tickets);

  /** Makes the open transaction's commit fail with this refusal. */
  void setRollbackOnly(Refused why);
}
