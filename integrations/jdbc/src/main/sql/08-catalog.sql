----------------------------------------------------------------------------------------------------
-- Which tables are protected, and which are declared to hold no patient data.

-- Each protected table, and its view unless it has none yet. To replace it would deadlock with its readers.
DO $$ BEGIN IF to_regclass('fenceline_guard.tables') IS NULL THEN
CREATE VIEW fenceline_guard.tables AS
  SELECT polrelid::regclass AS stored, (
    SELECT DISTINCT ev_class::regclass FROM pg_depend on_table
      JOIN pg_depend on_filter USING (classid, objid) JOIN pg_rewrite r ON r.oid = objid
    WHERE classid = 'pg_rewrite'::regclass AND (on_table.refclassid, on_table.refobjid) = ('pg_class'::regclass, polrelid)
      AND (on_filter.refclassid, on_filter.refobjid) = ('pg_proc'::regclass, 'fenceline_guard.open_table'::regproc)) AS shown
  FROM pg_policy WHERE polname = 'fenceline';
END IF; END $$;
GRANT SELECT ON fenceline_guard.tables TO PUBLIC;

-- Which of a result's columns, given by their places and origins, are a protected table's tickets.
CREATE OR REPLACE FUNCTION fenceline_guard.ticket_columns(places int[], relations oid[], numbers int[]) RETURNS SETOF int
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  each record;
BEGIN
  FOR each IN SELECT place, relation, relkind FROM unnest(places, relations, numbers) AS result(place, relation, number)
    JOIN pg_attribute ON (attrelid, attnum, attname) = (relation, number, 'tickets') JOIN pg_class c ON c.oid = relation
  LOOP
    IF EXISTS (SELECT FROM fenceline_guard.tables WHERE each.relation IN (stored, shown)) THEN
      RETURN NEXT each.place;
    ELSIF each.relkind IN ('r', 'p') THEN
      RAISE '% is not protected; see fenceline_guard.protect', each.relation::regclass USING ERRCODE = 'FL003';
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.with_children(target regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tree(id) AS (SELECT target::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
  SELECT id::regclass FROM tree $$;

-- The statistics that have the planner call check_definer for a table, or null.
CREATE OR REPLACE FUNCTION fenceline_guard.definer_check_on(part regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format('%s.%I', stxnamespace::regnamespace, stxname) FROM pg_statistic_ext s
    JOIN pg_depend ON (classid, objid, refclassid) = (s.tableoid, s.oid, 'pg_proc'::regclass)
  WHERE stxrelid = part AND refobjid = 'fenceline_guard.check_definer'::regproc $$;

-- Why the rows of a stored table could be read unchecked, or null.
CREATE OR REPLACE FUNCTION fenceline_guard.bypass(target regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE above(id, filtered) AS (
    SELECT target::oid, false
    UNION SELECT ev_class, filtered OR ev_class IN (SELECT shown FROM fenceline_guard.tables WHERE stored = target AND shown IS NOT NULL)
    FROM above JOIN pg_depend ON (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, id)
      JOIN pg_rewrite r ON r.oid = objid)
  SELECT CASE relkind WHEN 'm' THEN format('the materialized view %s holds a copy of its rows; drop it', id::regclass)
    ELSE format('the view %s or a rule on it shows its rows unchecked; define it over the protected name', id::regclass) END
  FROM above JOIN pg_class c ON c.oid = id
  WHERE id <> target AND (relkind = 'm' OR NOT filtered AND EXISTS (SELECT FROM pg_class t, pg_roles o
    WHERE t.oid = target AND o.oid = c.relowner AND (rolsuper OR rolbypassrls OR NOT t.relforcerowsecurity AND pg_has_role(o.oid, t.relowner, 'USAGE'))))
  UNION ALL SELECT format('the function %s is bound to it, and would read it unchecked; create it again', objid::regprocedure)
  FROM pg_depend WHERE (classid, refclassid, refobjid) = ('pg_proc'::regclass, 'pg_class'::regclass, target)
  UNION ALL SELECT 'nothing keeps definer functions from its rows; call fenceline_guard.protect again'
  WHERE fenceline_guard.definer_check_on(target) IS NULL
  UNION ALL SELECT format('its rows can be read through %s, which is not protected', inhparent::regclass)
  FROM pg_inherits WHERE inhrelid = target AND inhparent NOT IN (SELECT stored FROM fenceline_guard.tables)
  UNION ALL SELECT format('its child %s is not protected; call fenceline_guard.protect again', inhrelid::regclass)
  FROM pg_inherits WHERE inhparent = target AND inhrelid NOT IN (SELECT stored FROM fenceline_guard.tables)
  LIMIT 1 $$;

CREATE OR REPLACE FUNCTION fenceline_guard.is_protected(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = part AND tgname = '~fenceline_tickets');
END $$;

-- A mark is a trigger that never fires, so that it is renamed, dumped and dropped with its table.
CREATE OR REPLACE FUNCTION fenceline_guard.add_mark(part regclass, mark name) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE TRIGGER %2$I AFTER DELETE ON %1$s FOR EACH STATEMENT WHEN (false)'
    ' EXECUTE FUNCTION pg_catalog.suppress_redundant_updates_trigger(); ALTER TABLE ONLY %1$s DISABLE TRIGGER %2$I', part, mark);
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.declare_no_patient_data(VARIADIC targets regclass[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  part regclass;
BEGIN
  FOR part IN SELECT fenceline_guard.with_children(unnest(targets)) LOOP
    IF fenceline_guard.is_protected(part) OR (SELECT relkind NOT IN ('r', 'p', 'f') FROM pg_class WHERE oid = part) THEN
      RAISE '% is protected, or is not a table', part;
    END IF;
    PERFORM fenceline_guard.add_mark(part, 'fenceline_no_patient_data');
    PERFORM fenceline_guard.add_parents_triggers(conrelid) FROM pg_constraint WHERE confrelid = part AND contype = 'f';
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.is_declared(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (part, pg_partition_root(part)) AND tgname = 'fenceline_no_patient_data');
END $$;

-- Whether a table is purged only on request.
CREATE OR REPLACE FUNCTION fenceline_guard.is_spared(part regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$ SELECT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (part, 'fenceline_purged_on_request')) $$;

-- Whether its owner is known to have chosen that. An upgrade spares tables too, and version 5 kept no such mark.
CREATE OR REPLACE FUNCTION fenceline_guard.is_spared_by_choice(part regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$ SELECT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (part, 'fenceline_kept_by_choice')) $$;

CREATE OR REPLACE FUNCTION fenceline_guard.spare(part regclass, is_choice boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fenceline_guard.add_mark(part, 'fenceline_purged_on_request');
  PERFORM fenceline_guard.add_mark(part, 'fenceline_kept_by_choice') WHERE is_choice;
END $$;

-- The tables that can take no write under a ticket, and the components' roles that may write them.
CREATE OR REPLACE VIEW fenceline_guard.undeclared AS
  SELECT c.oid::regclass AS name, ARRAY(SELECT rolname::text FROM pg_roles r WHERE rolconfig @> '{log_parameter_max_length=0}'
    AND (has_any_column_privilege(r.oid, c.oid, 'INSERT, UPDATE') OR has_table_privilege(r.oid, c.oid, 'DELETE')) ORDER BY 1) AS writers
  FROM pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'f') AND NOT relispartition AND relpersistence <> 't'
    AND relnamespace <> (SELECT n.oid FROM pg_namespace n WHERE nspname = 'fenceline_guard')
    AND NOT fenceline_guard.is_protected(c.oid) AND NOT fenceline_guard.is_declared(c.oid);
GRANT SELECT ON fenceline_guard.undeclared TO PUBLIC;

-- Whether this transaction may have stored rows in a relation that it has locked, other than by an
-- INSERT or an UPDATE. The counts are optional, so only locks and sizes can show that it has not.
-- Nothing changes the row of a system column, which so has the id of the transaction that made the table.
CREATE OR REPLACE FUNCTION fenceline_guard.may_have_filled(part oid) RETURNS boolean
LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM pg_class c JOIN pg_attribute a ON (attrelid, attname) = (c.oid, 'ctid') WHERE c.oid = part
    AND CASE WHEN part >= 16384 AND (relkind = 'm' OR relkind = 'r' AND age(a.xmin) BETWEEN -10000000 AND 0) THEN pg_relation_size(part) > 0 END) $$;

-- Before a commit under tickets, and after its deferred triggers. Its locks show what it has written,
-- by whatever SQL. A table that it has made has another lock, and large objects have theirs when read too.
CREATE OR REPLACE FUNCTION fenceline_guard.require_declared() RETURNS boolean
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  written oid[] := ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND (mode = 'RowExclusiveLock' AND relation >= 16384
    OR mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND fenceline_guard.rows_written(relation) > 0
    OR mode = 'RowExclusiveLock' AND relation = 'pg_largeobject'::regclass AND NOT current_setting('track_counts')::boolean
    OR mode = 'AccessExclusiveLock' AND fenceline_guard.may_have_filled(relation)));
  names text := (SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE oid = ANY (written)
    AND CASE WHEN oid >= 16384 AND relkind IN ('r', 'f', 'm') THEN NOT fenceline_guard.is_protected(oid) AND NOT fenceline_guard.is_declared(oid) END);
BEGIN
  IF 'pg_largeobject'::regclass = ANY (written) THEN
    RAISE 'a large object has no tickets, and would outlive a revoke; store the value as bytea or text' USING ERRCODE = 'FL003';
  ELSIF names IS NOT NULL THEN
    RAISE 'this transaction has tickets and writes %, where a copy would outlive a revoke; protect it, or have its owner call fenceline_guard.declare_no_patient_data, or drop a temporary table before the commit',
      names USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;
