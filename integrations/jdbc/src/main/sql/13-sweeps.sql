----------------------------------------------------------------------------------------------------
-- What a client needs to sweep a table for revoked rows, and the record that one has done so.

-- The sweeps of many pools overlap, so lock_all would never get a large table if new ones began while it waits.
CREATE OR REPLACE FUNCTION fenceline_guard.may_sweep(stored regclass) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_locks WHERE (locktype, classid, objid, objsubid) = ('advisory', 2115829762, coalesce(pg_partition_root(stored), stored), 2)
      AND pid <> pg_backend_pid() AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN
    RAISE 'a migration is waiting for %; purge it again afterwards', stored USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;

-- The query of each row's key as JSON, which is {} if there is none, and of its tickets.
CREATE OR REPLACE FUNCTION fenceline_guard.sweep_sql(stored regclass, shown regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format('SELECT (SELECT to_json(k.*)::text FROM (SELECT %s) k), tickets FROM %s.%I t WHERE (SELECT fenceline_guard.may_sweep(%s::oid))', (
    SELECT string_agg(format('t.%I', attname), ', ') FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
    WHERE indrelid = stored AND indisprimary), relnamespace::regnamespace, relname, stored::oid) FROM pg_class WHERE oid = shown $$;

-- The tables that this session's role is to purge without being asked.
CREATE OR REPLACE FUNCTION fenceline_guard.purged_tables() RETURNS TABLE (stored regclass, query text)
LANGUAGE sql STABLE SET jit = off AS $$
  SELECT stored, fenceline_guard.sweep_sql(stored, shown) FROM fenceline_guard.tables
  WHERE CASE WHEN fenceline_guard.is_purged_by_default(stored, shown) THEN fenceline_guard.fault(stored) IS NULL END $$;

-- No page of reports is held back, since a row that cannot be deleted would take it along.
-- Each ticket is quoted, as is_hidden expects.
CREATE OR REPLACE FUNCTION fenceline_guard.begin_sweep(revoked text[], is_unasked boolean) RETURNS boolean
LANGUAGE sql AS $$
  SELECT fenceline_guard.begin_statement('quiet', translate(to_json(revoked)::text, '[]', '{}'), options => format('{work,"{}",batched_pages,0,unasked,%s}', is_unasked)) $$;

-- Writers and migrations may wait for a purge's locks, so the server must end one whose client has
-- gone silent, also while it is sending rows to that client.
CREATE OR REPLACE FUNCTION fenceline_guard.limit_silence() RETURNS void
LANGUAGE sql AS $$ SELECT set_config('idle_in_transaction_session_timeout', '5s', true), set_config('tcp_user_timeout', '5s', true) $$;

-- When each table was last swept, or else was first found not to have been. It is unlogged, so that
-- no publication takes it in and no standby is waited for. It has no key, so that data can be restored over it.
CREATE UNLOGGED TABLE IF NOT EXISTS fenceline_guard.sweeps (part oid NOT NULL, since timestamptz NOT NULL, is_swept boolean NOT NULL);
GRANT SELECT, INSERT, UPDATE, DELETE ON fenceline_guard.sweeps TO PUBLIC;

CREATE OR REPLACE FUNCTION fenceline_guard.was_swept(stored oid, lately interval) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM fenceline_guard.sweeps WHERE part = stored AND is_swept AND since BETWEEN now() - lately AND now() + lately) $$;

-- Records a whole sweep, unless one was recorded within this time.
CREATE OR REPLACE FUNCTION fenceline_guard.note_sweep(stored oid, pause interval) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF fenceline_guard.was_swept(stored, pause) THEN
    RETURN;
  END IF;
  DELETE FROM fenceline_guard.sweeps WHERE ctid = ANY (ARRAY(SELECT ctid FROM fenceline_guard.sweeps WHERE part = stored FOR UPDATE SKIP LOCKED));
  INSERT INTO fenceline_guard.sweeps VALUES (stored, now(), true);
END $$;
