-- Fenceline's functions for one PostgreSQL database, version 7. It is safe to run again.
-- Run it as one transaction. Components that were made for versions 2 to 6 work with it too. They
-- look functions up by name alone, so no name may come to stand for two functions.
--
-- The server does not know which tickets are revoked, and the client does not know which rows a
-- statement uses. So a protected table is a view that hides the tickets that the client lists, and
-- reports those of every other row. The client runs the statement again from a savepoint, with a
-- longer list, until no reported ticket is revoked. The result is then that of a purged table.
--
-- A report is a line in an INFO message of state FL100, which no setting suppresses and no rollback
-- takes back. Reports.java says what each line means, and StatementCheck.java is the client.
CREATE SCHEMA IF NOT EXISTS fenceline_guard;
GRANT USAGE ON SCHEMA fenceline_guard TO PUBLIC;
