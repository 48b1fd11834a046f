----------------------------------------------------------------------------------------------------
-- Keeping readers from rows that are not yet durable.
--
-- A guarded commit shows its rows at once, since nothing could end its wait for a disk or a standby.
-- A second transaction then makes it durable, and whoever may have seen the rows waits for that one.
-- It holds the advisory lock (2115829761, the first one's id). A session's lock spans the gap between
-- the two. A failure can leave that behind, so its key says when it was taken, and it counts for 5 s.

-- The first half of such a key: a mark, and the second.
CREATE OR REPLACE FUNCTION fenceline_guard.gap_mark() RETURNS int8
LANGUAGE sql AS $$ SELECT x'7E1C0000'::int8 + date_part('epoch', clock_timestamp())::int8 % 65536 $$;

-- The whole id of a transaction, from its low 32 bits.
CREATE OR REPLACE FUNCTION fenceline_guard.whole_id(low oid) RETURNS int8
LANGUAGE sql STABLE AS $$
  SELECT near + (low::int8 - near)::bit(32)::int FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) AS near $$;

-- Tells our keys from an application's that start alike.
CREATE OR REPLACE FUNCTION fenceline_guard.is_recent_id(low oid) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT abs(fenceline_guard.whole_id(low) - pg_snapshot_xmax(pg_current_snapshot())::text::int8) < 1000000 $$;

-- Before the commit. It first lets go of what an earlier one has left.
CREATE OR REPLACE FUNCTION fenceline_guard.hold_readers() RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  key int8 := fenceline_guard.gap_mark() << 32 | pg_current_xact_id_if_assigned()::text::int8 % 4294967296;
BEGIN
  PERFORM pg_advisory_unlock(classid::int8 << 32 | objid::int8) FROM pg_locks
  WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND objsubid = 1 AND classid::int8 >> 16 = x'7E1C'::int8
    AND fenceline_guard.is_recent_id(objid);
  PERFORM pg_advisory_lock(key), set_config('fenceline.gap', concat(key), false);
END $$;

-- First in the second transaction.
CREATE OR REPLACE FUNCTION fenceline_guard.hold_readers_until_flushed() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  key int8 := nullif(current_setting('fenceline.gap'), '');
BEGIN
  PERFORM pg_advisory_xact_lock(2115829761, key::bit(32)::int);
  PERFORM pg_advisory_unlock(key);
END $$;

-- After a statement: waits for each commit that it may have seen. It has seen none unless it says so,
-- or its transaction has used a declared table.
CREATE OR REPLACE FUNCTION fenceline_guard.await_durable(saw_rows boolean) RETURNS boolean
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  wanted oid[];
  flushing oid[];
  in_gap oid[];
  used oid[];
BEGIN
  LOOP
    SELECT array_agg(objid) FILTER (WHERE objsubid = 2 AND classid = 2115829761 AND mode = 'ExclusiveLock'),
        array_agg(objid) FILTER (WHERE CASE WHEN objsubid = 1 AND classid::int8 >> 16 = x'7E1C'::int8 AND pid <> pg_backend_pid()
            AND (fenceline_guard.gap_mark() - classid::int8) & 65535 <= 5 AND fenceline_guard.is_recent_id(objid)
          THEN pg_xact_status(fenceline_guard.whole_id(objid)::text::xid8) = 'committed' END),
        array_agg(relation) FILTER (WHERE locktype = 'relation') INTO flushing, in_gap, used
    FROM pg_locks WHERE locktype = 'advisory' AND (wanted IS NULL OR objid = ANY (wanted))
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      OR locktype = 'relation' AND pid = pg_backend_pid() AND relation >= 16384;
    wanted := flushing || in_gap;
    EXIT WHEN wanted IS NULL OR NOT saw_rows AND NOT EXISTS (SELECT FROM unnest(used) AS part WHERE fenceline_guard.is_declared(part));
    BEGIN
      PERFORM pg_advisory_xact_lock_shared(2115829761, id::int) FROM unnest(flushing) AS id;
      RAISE 'a rollback releases the locks' USING ERRCODE = 'FL103';
    EXCEPTION WHEN SQLSTATE 'FL103' THEN
    END;
    EXIT WHEN in_gap IS NULL;
    wanted := in_gap;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN true;
END $$;

-- Waits up to a second for the guarded commits that are under way now, and says whether all have ended.
-- One that has passed its check of the time and stands still can store its rows at any later time.
CREATE OR REPLACE FUNCTION fenceline_guard.await_commits() RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  give_up timestamptz := clock_timestamp() + interval '1 s';
  ids text[] := ARRAY(SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 1 AND classid::int8 >> 16 = x'7E1C'::int8
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));
BEGIN
  WHILE EXISTS (SELECT FROM pg_locks WHERE transactionid::text = ANY (ids) AND mode = 'ExclusiveLock') LOOP
    IF clock_timestamp() > give_up THEN
      RETURN false;
    END IF;
    PERFORM pg_sleep(0.01);
  END LOOP;
  RETURN true;
END $$;
