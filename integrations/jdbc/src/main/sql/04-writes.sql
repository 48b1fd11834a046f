----------------------------------------------------------------------------------------------------
-- What comes before each statement that writes.

-- The name of a setting for the statement that is writing this table. Another that a trigger or a
-- function runs meanwhile has its own.
CREATE OR REPLACE FUNCTION fenceline_guard.slot(kind text, part regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT 'fenceline.' || kind || '_' || coalesce(pg_partition_root(part), part)::oid::text || '_' || pg_trigger_depth()::text $$;

-- The owner's triggers that a delete (8) or an update (16) of this table fires.
CREATE OR REPLACE FUNCTION fenceline_guard.owners_triggers(part regclass, event int) RETURNS SETOF pg_trigger
LANGUAGE sql STABLE AS $$
  SELECT * FROM pg_trigger WHERE tgrelid IN (part, pg_partition_root(part)) AND (tgrelid = part OR tgoldtable IS NOT NULL)
    AND NOT tgisinternal AND tgtype & event <> 0 AND tgenabled IN ('O', 'A') AND tgname !~ '^(~fenceline_|fenceline_(purged_on_request|kept_by_choice)$)' $$;

-- Whether the owner's code would be handed a row that is deleted.
CREATE OR REPLACE FUNCTION fenceline_guard.watches_deletes(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fenceline_guard.owners_triggers(part, 8)) OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = part AND ev_type = '4');
END $$;

-- The same for the old values of a row that is updated. A trigger in PL/pgSQL that never says OLD, as
-- one that sets the time, learns nothing of them.
CREATE OR REPLACE FUNCTION fenceline_guard.reads_old_rows(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fenceline_guard.owners_triggers(part, 16) JOIN pg_proc p ON p.oid = tgfoid
    JOIN pg_language l ON l.oid = prolang WHERE tgoldtable IS NOT NULL OR tgtype & 1 = 1 AND (lanname <> 'plpgsql' OR prosrc ~* '\mold\M'));
END $$;

-- Before each statement that writes. The owner may update and delete in the stored table itself,
-- as foreign keys do. An insert could have come through the view, so it must be part of a migration.
CREATE OR REPLACE FUNCTION fenceline_guard.open_write() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
  stack text;
  source text;
  may_return boolean;
  may_return_old boolean;
  done boolean;
BEGIN
  IF current_setting('fenceline.mode', true) = 'replace' AND pg_trigger_depth() = 1 THEN
    -- The table may have been given one since the client looked.
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = TG_RELID AND tgconstrrelid <> 0 AND tgtype & 4 <> 0) THEN
      RAISE 'this table has a foreign key, so the write must be checked' USING ERRCODE = 'FL003';
    ELSIF fenceline_guard.has_own_policies(TG_RELID) AND fenceline_guard.ignored(TG_RELID) IS NOT NULL THEN
      RAISE 'cannot guard the table %: %', TG_RELID::regclass, fenceline_guard.ignored(TG_RELID) USING ERRCODE = 'FL003';
    END IF;
    done := fenceline_guard.require_undoable();
    RETURN NULL;
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF NOT fenceline_guard.is_checked() THEN
    IF TG_OP = 'INSERT' AND current_setting('fenceline.migrating', true) IS DISTINCT FROM 'on'
        OR NOT pg_has_role((SELECT relowner FROM pg_class WHERE oid = TG_RELID), 'USAGE')
        -- A foreign key acts as the owner, for a caller whose triggers may be handed revoked rows.
        OR NOT pg_has_role(session_user, current_user, 'USAGE') AND EXISTS (SELECT FROM fenceline_guard.with_children(TG_RELID) AS part,
          fenceline_guard.owners_triggers(part, CASE TG_OP WHEN 'DELETE' THEN 8 ELSE 16 END)) THEN
      done := fenceline_guard.unchecked(TG_RELID, stack LIKE E'%\n%SQL%');
    END IF;
    RETURN NULL;
  ELSIF TG_OP <> 'DELETE' AND fenceline_guard.option('refuse') IS NOT NULL THEN
    RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'F';
    RAISE 'this write could not commit' USING ERRCODE = 'FL002';
  ELSIF stack LIKE E'%\n%SQL%' AND current_setting('fenceline.nested_write', true) IS DISTINCT FROM statement_timestamp()::text THEN
    done := fenceline_guard.send('n');
    done := set_config('fenceline.nested_write', statement_timestamp()::text, true) IS NULL;
  END IF;
  IF TG_OP <> 'DELETE' THEN
    done := set_config(fenceline_guard.slot('proposed', TG_RELID), '', true) || set_config('fenceline.updated_' || pg_trigger_depth(), '', true) IS NULL;
  END IF;
  -- An insert, an upsert or a foreign key's action has its rows with no scan of the view.
  done := fenceline_guard.require_undoable();
  IF TG_OP = 'UPDATE' THEN
    done := set_config('fenceline.sets_tickets_' || pg_trigger_depth(), TG_NARGS::text, true) IS NULL;
  END IF;
  IF TG_OP = 'UPDATE' AND TG_NARGS = 0 THEN
    -- An upsert can pass the row that it meets on to another write, unless its text shows no RETURNING.
    -- The stack has the texts of a SQL function's callers, and not its own.
    source := substring(split_part(stack, E'\n', 2) FROM '^SQL function "(.*)"');
    source := lower(CASE WHEN source IS NOT NULL
      THEN (SELECT string_agg(coalesce(pg_get_function_sqlbody(oid), prosrc), ' ') FROM pg_proc WHERE proname = source::name)
      WHEN stack LIKE E'%\n%SQL%' THEN stack ELSE current_query() END);
    may_return := (strpos(source, 'conflict') > 0 AND strpos(source, 'returning') = 0) IS NOT TRUE;
    -- From PostgreSQL 18 on, it can also return the values that it has replaced, if it says OLD.
    may_return_old := current_setting('server_version_num')::int >= 180000 AND (strpos(source, 'conflict') > 0 AND source !~ '\mold\M') IS NOT TRUE;
    done := set_config(fenceline_guard.slot('updating', TG_RELID), statement_timestamp()::text || CASE WHEN NOT may_return THEN ''
      ELSE CASE WHEN may_return_old THEN '#o' ELSE '#' END || CASE WHEN stack LIKE E'%\n%SQL%' THEN 'q' ELSE 'Q' END END, true) IS NULL;
    IF may_return AND current_setting('fenceline.baseline') = '' THEN
      done := set_config('fenceline.baseline', fenceline_guard.plain_writes(), true) IS NULL;
    END IF;
  END IF;
  RETURN NULL;
END $$;

-- The mode "replace" and a short update check nothing, so they may meet only rows whose tickets the commit will check.
CREATE OR REPLACE FUNCTION fenceline_guard.require_same(stored text[], given text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF stored <> given THEN
    RAISE 'this key has a row under other tickets, so the write must be checked' USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;
