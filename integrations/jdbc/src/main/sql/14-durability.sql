----------------------------------------------------------------------------------------------------
-- Keeping readers from rows that are not yet durable.
--
-- A guarded commit shows its rows at once, since nothing could end its wait for a disk or a standby.
-- A second transaction then makes it durable, and whoever may have seen the rows waits for that one.
-- It holds the advisory lock (2115829761, the first one's id). A session's lock spans the gap between
-- the two. A failure can leave that behind, so its key says when it was taken, and it counts for 5 s.
-- Throughout, each commit also shares one lock with all others, so a reader can see at once that there is none.

CREATE OR REPLACE FUNCTION fenceline_guard.commits_key() RETURNS int8 LANGUAGE sql IMMUTABLE AS 'SELECT 2115829761::int8 << 32';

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

-- Before the commit. Once in a second, it first lets go of what earlier ones have left.
CREATE OR REPLACE FUNCTION fenceline_guard.hold_readers() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  key int8 := fenceline_guard.gap_mark() << 32 | pg_current_xact_id_if_assigned()::text::int8 % 4294967296;
  done text;
BEGIN
  IF (nullif(current_setting('fenceline.gap', true), '')::int8 >> 32 = key >> 32) IS NOT TRUE THEN
    LOOP
      EXIT WHEN (SELECT bool_or(CASE mode WHEN 'ShareLock' THEN pg_advisory_unlock_shared(held) ELSE pg_advisory_unlock(held) END)
        FROM pg_locks, CAST(classid::int8 << 32 | objid::int8 AS int8) AS held WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND objsubid = 1
          AND (classid::int8 >> 16 = x'7E1C'::int8 AND fenceline_guard.is_recent_id(objid) OR held = fenceline_guard.commits_key())) IS NOT TRUE;
    END LOOP;
  END IF;
  done := concat(pg_advisory_lock(key), set_config('fenceline.gap', concat(key), false));
END $$;

-- Last before the commit, which must come by that time on this clock. It gives the limit for locks, which
-- CommitWindow.commit explains. The first look at the clock spares a late commit the session's locks.
CREATE OR REPLACE FUNCTION fenceline_guard.close_window(last_millis int8, window_millis int) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  rest int8 := last_millis - (date_part('epoch', clock_timestamp()) * 1000)::int8;
  done text;
BEGIN
  IF rest BETWEEN 0 AND window_millis THEN
    done := concat(fenceline_guard.hold_readers(), pg_advisory_lock_shared(fenceline_guard.commits_key()), set_config('synchronous_commit', 'off', true));
    rest := last_millis - (date_part('epoch', clock_timestamp()) * 1000)::int8;
  END IF;
  RETURN CASE WHEN rest > window_millis THEN '-1' ELSE (rest | 1)::text END;
END $$;

-- The second transaction, which writes to the WAL alone. A cancelled wait for a standby shows only as a warning.
CREATE OR REPLACE FUNCTION fenceline_guard.make_durable(durability text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  key int8 := nullif(current_setting('fenceline.gap'), '')::int8;
  done text;
BEGIN
  done := concat(pg_advisory_xact_lock(2115829761, key::bit(32)::int), pg_advisory_xact_lock_shared(fenceline_guard.commits_key()),
    pg_advisory_unlock(key), pg_advisory_unlock_shared(fenceline_guard.commits_key()),
    set_config('synchronous_commit', durability, true), set_config('client_min_messages', 'warning', true),
    pg_logical_emit_message(true, 'fenceline', ''::text));
END $$;

-- Whether no guarded commit is under way in this database. Another reader's look can make it say no.
CREATE OR REPLACE FUNCTION fenceline_guard.is_all_durable() RETURNS boolean
LANGUAGE sql AS $$
  SELECT CASE WHEN pg_try_advisory_lock(fenceline_guard.commits_key()) THEN pg_advisory_unlock(fenceline_guard.commits_key()) ELSE false END $$;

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
  WHILE NOT fenceline_guard.is_all_durable() LOOP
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
-- The purgers of components that were made for version 5 call it.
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
