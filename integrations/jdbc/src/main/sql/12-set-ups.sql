----------------------------------------------------------------------------------------------------
-- Unsafe set-ups.

-- For a superuser. The server's log is not guarded, and errors and parameters quote values.
-- It applies to the role's new sessions.
CREATE OR REPLACE FUNCTION fenceline_guard.hide_values(component regrole) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  setting text;
BEGIN
  FOREACH setting IN ARRAY ARRAY[
    'log_min_messages = log', 'log_min_error_statement = panic', 'log_error_verbosity = terse',
    'log_parameter_max_length = 0', 'auto_explain.log_min_duration = -1']
  LOOP
    EXECUTE format('ALTER ROLE %s SET %s', component, setting);
  END LOOP;
  -- A managed server's administrator may have these settings, but not the catalog.
  PERFORM fenceline_guard.watch_enabling() WHERE current_setting('is_superuser')::boolean;
  PERFORM fenceline_guard.protect(stored) FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored
  WHERE shown IS NOT NULL AND NOT relforcerowsecurity AND fenceline_guard.is_owned_by_component(stored);
END $$;

----------------------------------------------------------------------------------------------------
-- Unsafe set-ups.

-- These relations, and all that the views among them read.
CREATE OR REPLACE FUNCTION fenceline_guard.beneath(tops oid[]) RETURNS SETOF oid
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE below(id) AS (SELECT unnest(tops) UNION SELECT refobjid FROM below JOIN pg_rewrite r ON ev_class = id
    JOIN pg_depend ON (classid, objid, refclassid) = ('pg_rewrite'::regclass, r.oid, 'pg_class'::regclass))
  SELECT id FROM below $$;

CREATE OR REPLACE FUNCTION fenceline_guard.has_tickets(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = part AND attname = 'tickets'
    AND ARRAY[atttypid, typbasetype] && '{text[],varchar[],bpchar[]}'::regtype[]::oid[]) AND NOT fenceline_guard.is_declared(part);
END $$;

-- Why this role may not use a table, or null. It is quick, and leaves out what would take a search.
CREATE OR REPLACE FUNCTION fenceline_guard.quick_fault(part regclass) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  policies name[];
  other text;
BEGIN
  IF NOT fenceline_guard.has_tickets(part) THEN
    RETURN (SELECT format('it has no tickets, and its foreign key %I would find revoked rows of %s; protect it, or drop that key', conname, confrelid::regclass)
      FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND fenceline_guard.is_protected(confrelid)
        AND has_any_column_privilege(part, 'INSERT, UPDATE') LIMIT 1);
  ELSIF EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND (rolsuper OR rolbypassrls) OR rolname = session_user AND rolsuper) THEN
    RETURN format('the role %I is a superuser or has BYPASSRLS, so nothing stops its unchecked queries', session_user);
  END IF;
  policies := ARRAY(SELECT polname FROM pg_policy JOIN pg_class c ON c.oid = polrelid WHERE polrelid = part AND relrowsecurity AND polname <> 'fenceline_owner' ORDER BY 1);
  IF NOT fenceline_guard.is_protected(part) OR 'fenceline' <> ALL (policies)
      OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = part AND starts_with(tgname, '~fenceline_') AND tgenabled IN ('D', 'R')) THEN
    RETURN format('it is not protected, so a plain SELECT can read its revoked rows; give it "tickets text[] NOT NULL", run this release''s protect.sql once, and then as its owner: SELECT fenceline_guard.protect(%L)',
      coalesce((SELECT shown FROM fenceline_guard.tables WHERE stored = part), part));
  ELSIF current_setting('log_min_messages') NOT IN ('log', 'fatal', 'panic') OR current_setting('log_parameter_max_length') <> '0'
      OR current_setting('auto_explain.log_min_duration', true) NOT IN ('-1', '') THEN
    RETURN format('the server would log its values; as a superuser run SELECT fenceline_guard.hide_values(%L), and reconnect', quote_ident(session_user));
  ELSIF current_setting('session_replication_role') = 'replica' THEN
    RETURN 'session_replication_role is replica, so the triggers that keep its tickets would not fire';
  ELSIF NOT row_security_active(part) THEN
    RETURN format('this role has its owner''s rights, so nothing checks its use of %s; give the component a role of its own, or run SELECT fenceline_guard.protect(%L) again',
      part, coalesce((SELECT shown FROM fenceline_guard.tables WHERE stored = part), part));
  END IF;
  other := (SELECT attname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid = part AND attnum > 0 AND 'oid'::regtype IN (atttypid, typbasetype, typelem) LIMIT 1);
  RETURN coalesce('its column ' || quote_ident(other) || ' is for large objects, which have no tickets; make it bytea or text',
    CASE WHEN policies <> '{fenceline,fenceline_all_rows}' THEN fenceline_guard.ignored(part) END);
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.fault(part regclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  named regclass := coalesce((SELECT shown FROM fenceline_guard.tables WHERE stored = part), part);
BEGIN
  IF NOT fenceline_guard.has_tickets(part) THEN
    RETURN fenceline_guard.quick_fault(part);
  ELSIF has_any_column_privilege('public', named, 'SELECT, INSERT, UPDATE') THEN
    RETURN 'PUBLIC may use it, and so bypass the guard';
  END IF;
  RETURN coalesce(fenceline_guard.quick_fault(part), fenceline_guard.bypass(part), fenceline_guard.unsettled(part));
END $$;

-- The tables that this role can reach and that have tickets or a fault. "Is usable" is false for one
-- that it reaches only through the owner's views.
CREATE OR REPLACE FUNCTION fenceline_guard.catalog()
RETURNS TABLE (stored oid, shown oid, schema name, name name, stored_name name, is_usable boolean, fault text)
LANGUAGE sql STABLE SET jit = off AS $$
  WITH granted AS MATERIALIZED (
    SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND has_any_column_privilege(oid, 'SELECT, INSERT, UPDATE')),
  reached AS MATERIALIZED (
    SELECT c.oid, relname FROM pg_class c WHERE c.oid IN (SELECT fenceline_guard.beneath(ARRAY(TABLE granted))) AND relkind IN ('r', 'p', 'f')),
  judged AS MATERIALIZED (SELECT *, fenceline_guard.fault(oid) AS fault FROM reached)
  SELECT c.oid, v.oid, nspname, v.relname, c.relname, c.oid IN (TABLE granted) OR v.oid IN (TABLE granted), fault
  FROM judged c LEFT JOIN fenceline_guard.tables t ON t.stored = c.oid
    JOIN pg_class v ON v.oid = coalesce(t.shown, c.oid) JOIN pg_namespace n ON n.oid = v.relnamespace
  WHERE fault IS NOT NULL OR t.stored IS NOT NULL $$;

-- Refuses the use of these relations if one leads to an unsafe table. The search is made only for a
-- relation that a quick look cannot clear.
CREATE OR REPLACE FUNCTION fenceline_guard.require_safe_use(used oid[], written oid[]) RETURNS boolean
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  doubtful oid[];
  part regclass;
  fault text;
BEGIN
  doubtful := ARRAY(SELECT c.oid FROM pg_class c WHERE c.oid = ANY (used) AND CASE
    WHEN relkind = 'm' THEN true
    WHEN relkind = 'v' THEN (SELECT bool_or(refclassid = 'pg_class'::regclass AND fenceline_guard.is_protected(refobjid))
        AND (NOT bool_or((refclassid, refobjid) = ('pg_proc'::regclass, 'fenceline_guard.open_table'::regproc))
          OR relhastriggers OR bool_or(rulename <> '_RETURN') OR has_any_column_privilege('public', c.oid, 'SELECT, INSERT, UPDATE'))
      FROM (SELECT DISTINCT rulename, refclassid, refobjid FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = ('pg_rewrite'::regclass, r.oid) WHERE ev_class = c.oid) AS needed)
    WHEN relkind IN ('r', 'p', 'f') THEN fenceline_guard.quick_fault(c.oid) IS NOT NULL
      OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND fenceline_guard.is_protected(inhrelid) AND NOT fenceline_guard.is_protected(inhparent)) END);
  IF doubtful <> '{}' THEN
    FOR part IN SELECT oid FROM pg_class WHERE oid IN (SELECT fenceline_guard.beneath(doubtful)) AND relkind IN ('r', 'p', 'f') LOOP
      fault := fenceline_guard.fault(part);
      IF fault IS NOT NULL THEN
        RAISE 'cannot guard the table %: %', part, fault USING ERRCODE = 'FL003';
      END IF;
    END LOOP;
  END IF;
  PERFORM fenceline_guard.require_defaults(oid) FROM pg_class WHERE oid = ANY (written) AND relkind = 'v';
  RETURN true;
END $$;

-- After each checked statement: the same for all that its transaction has used, other than to change its schema.
CREATE OR REPLACE FUNCTION fenceline_guard.require_safe() RETURNS boolean
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  used oid[];
  written oid[];
BEGIN
  SELECT array_agg(relation), array_agg(relation) FILTER (WHERE writes) INTO used, written FROM (
    SELECT relation, bool_or(mode = 'RowExclusiveLock') AS writes FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384
    GROUP BY relation HAVING bool_and(mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock'))) AS locked;
  RETURN fenceline_guard.require_safe_use(used, written);
END $$;
