----------------------------------------------------------------------------------------------------
-- Functions of a table's row type. The type is renamed with its table, and the view gets one of its own.

-- A relation's row type, and the array of that.
CREATE OR REPLACE FUNCTION fenceline_guard.row_types(part regclass) RETURNS oid[]
LANGUAGE sql STABLE AS $$ SELECT ARRAY[oid, typarray] FROM pg_type WHERE typrelid = part $$;

-- Lets the functions that take a stored table's rows take its view's too. Triggers still give them the table's.
CREATE OR REPLACE FUNCTION fenceline_guard.add_row_cast(shown regclass, stored regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  source regtype := (fenceline_guard.row_types(shown))[1];
  targets oid[] := fenceline_guard.row_types(stored);
BEGIN
  IF EXISTS (SELECT FROM pg_depend JOIN pg_proc p ON (classid, objid) = (p.tableoid, p.oid)
             WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (targets) AND refobjid = ANY (proargtypes))
    AND NOT EXISTS (SELECT FROM pg_cast WHERE (castsource, casttarget) = (source, targets[1])) THEN
    EXECUTE format('CREATE CAST (%s AS %s) WITH INOUT AS IMPLICIT', source, targets[1]::regtype);
  END IF;
END $$;

-- Clears the way for the view to be dropped. No function can be given another type in place.
CREATE OR REPLACE FUNCTION fenceline_guard.release_row_type(shown regclass, stored regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  sources oid[] := fenceline_guard.row_types(shown);
  bound regprocedure := (SELECT objid FROM pg_depend
    WHERE (classid, refclassid) = ('pg_proc'::regclass, 'pg_type'::regclass) AND refobjid = ANY (sources) LIMIT 1);
BEGIN
  IF bound IS NOT NULL THEN
    RAISE 'the function % has the row type of the view %, which a migration replaces; drop it first, and create it again after begin_migration',
      bound, shown USING ERRCODE = 'FL003';
  END IF;
  EXECUTE format('DROP CAST IF EXISTS (%s AS %s)', sources[1]::regtype, (fenceline_guard.row_types(stored))[1]::regtype);
END $$;

-- Definitions spell that cast out, so they must follow when the table gets its own name back. The server wrote
-- them, so they have no comments, and a quote in a constant or a name is doubled.
CREATE OR REPLACE FUNCTION fenceline_guard.with_cast_to(definitions text, stored regclass, former_type text) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT coalesce(string_agg(CASE token[1] WHEN '::' || former_type THEN '::' || (fenceline_guard.row_types(stored))[1]::regtype::text ELSE token[1] END, '' ORDER BY n), '')
  FROM regexp_matches(definitions, '::' || regexp_replace(former_type, '\W', '\\\&', 'g') || $r$(?![\w$".])|'[^']*'|"[^"]*"|[^'":]+|.$r$, 'g')
    WITH ORDINALITY AS found(token, n) $$;
