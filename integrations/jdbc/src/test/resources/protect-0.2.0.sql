-- Fenceline's functions for one PostgreSQL database, version 1. It is safe to run again.
CREATE SCHEMA IF NOT EXISTS fenceline_guard;
GRANT USAGE ON SCHEMA fenceline_guard TO PUBLIC;

-- Lets this transaction's next statements use these protected tables, and no others.
-- PostgreSQL plans a prepared statement again when the search path differs, so putting this schema
-- on the path keeps a plan that was admitted from serving a statement that is not.
CREATE OR REPLACE FUNCTION fenceline_guard.admit(VARIADIC tables regclass[]) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  RETURN set_config('fenceline.admitted', tables::oid[]::text, true) || set_config('search_path',
    concat_ws(',',
      nullif(replace(replace(current_setting('search_path'), ',fenceline_guard', ''), 'fenceline_guard', ''), ''),
      CASE WHEN cardinality(tables) > 0 THEN 'fenceline_guard' END),
    true);
END $$;

-- Declared immutable so that the planner runs it. A query then fails even if it would match no row,
-- and an admitted one has no condition left that could keep it from using an index.
-- A statement inside a function or trigger is never admitted, since nothing would check its rows.
-- The call stack then has a second line that names SQL, whatever the server's language.
CREATE OR REPLACE FUNCTION fenceline_guard.require_admitted(protected regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF protected::oid = ANY (nullif(current_setting('fenceline.admitted', true), '')::oid[])
      AND stack !~ E'\n.*SQL' THEN
    RETURN true;
  END IF;
  RAISE 'the table % may hold revoked rows, and this statement is not checked', protected
    USING ERRCODE = 'FL003', HINT = 'Use GuardedTable, or name the table and select its tickets through GuardedDataSource.';
END $$;

-- Keeps an updated row under the tickets of all the data in it, old and new. The library describes
-- each statement in the setting fenceline.update; without that, no column counts as replaced.
CREATE OR REPLACE FUNCTION fenceline_guard.keep_tickets() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
  change jsonb := coalesce(nullif(current_setting('fenceline.update', true), ''), '{}');
  old_row jsonb;
  kept name;
BEGIN
  IF NOT NEW.tickets @> OLD.tickets THEN
    old_row := to_jsonb(OLD);
    -- A key is no old data if the statement knew its value, or the server made it up.
    SELECT attname INTO kept FROM pg_attribute
    WHERE attrelid = TG_RELID AND attnum > 0 AND attname <> 'tickets' AND attgenerated = ''
      AND old_row -> attname::text <> 'null' AND NOT coalesce(change -> 'replaced', '[]') ? attname
      AND NOT (EXISTS (SELECT FROM pg_index WHERE indrelid = TG_RELID AND indisprimary AND attnum = ANY (indkey))
               AND (atthasdef OR attidentity <> '' OR coalesce(change -> 'named', '[]') ? attname));
    IF kept IS NOT NULL AND change -> 'upserts' = 'true' THEN
      RAISE 'this upsert would keep the column % of a row of % that has other tickets, which may be revoked; set every column', kept, TG_TABLE_NAME
        USING ERRCODE = 'FL003';
    ELSIF kept IS NOT NULL THEN
      NEW.tickets := NEW.tickets || ARRAY(SELECT unnest(OLD.tickets) EXCEPT SELECT unnest(NEW.tickets));
    END IF;
  END IF;
  IF change -> 'added' <> '[]' THEN
    NEW.tickets := NEW.tickets
      || ARRAY(SELECT jsonb_array_elements_text(change -> 'added') EXCEPT SELECT unnest(NEW.tickets));
  END IF;
  RETURN NEW;
END $$;

-- For the table's owner. It changes no row, and keeps any policies that the table has.
CREATE OR REPLACE FUNCTION fenceline_guard.protect(target regclass) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  part regclass;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'tickets'
                   AND atttypid = 'text[]'::regtype AND attnotnull) THEN
    RAISE 'the table % needs the column "tickets text[] NOT NULL"', target;
  END IF;
  FOR part IN SELECT target UNION SELECT relid FROM pg_partition_tree(target) LOOP
    IF NOT (SELECT relrowsecurity FROM pg_class WHERE oid = part) THEN
      EXECUTE format('DROP POLICY IF EXISTS fenceline_all_rows ON %s', part);
      EXECUTE format('CREATE POLICY fenceline_all_rows ON %s USING (true)', part);
    END IF;
    EXECUTE format('DROP POLICY IF EXISTS fenceline ON %s', part);
    EXECUTE format('CREATE POLICY fenceline ON %s AS RESTRICTIVE USING (fenceline_guard.require_admitted(%L::regclass))'
      ' WITH CHECK (fenceline_guard.require_admitted(%2$L::regclass) AND cardinality(tickets) > 0)', part, part);
    EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY', part);
  END LOOP;
  -- Partitions take it from their parent.
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = 'fenceline') THEN
    EXECUTE format($sql$CREATE TRIGGER fenceline BEFORE UPDATE ON %s FOR EACH ROW
      WHEN (current_setting('fenceline.update', true) IS DISTINCT FROM 'whole row')
      EXECUTE FUNCTION fenceline_guard.keep_tickets()$sql$, target);
  END IF;
  EXECUTE format('ALTER TABLE %s ENABLE TRIGGER fenceline', target);
END $$;

-- For a superuser. The server's log is not guarded, and errors and parameters quote values.
-- It applies to the role's new sessions.
CREATE OR REPLACE FUNCTION fenceline_guard.hide_values(component regrole) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  setting text;
BEGIN
  FOREACH setting IN ARRAY ARRAY[
    'log_min_messages = log', 'log_min_error_statement = panic', 'log_error_verbosity = terse',
    'log_parameter_max_length = 0']
  LOOP
    EXECUTE format('ALTER ROLE %s SET %s', component, setting);
  END LOOP;
END $$;

GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA fenceline_guard TO PUBLIC;
