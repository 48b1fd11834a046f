----------------------------------------------------------------------------------------------------
-- Grants, and the tables of earlier versions.

-- A component looks for the mark of the version that it was made for.
CREATE OR REPLACE FUNCTION fenceline_guard.serves_version_5() RETURNS boolean LANGUAGE sql AS 'SELECT true';
CREATE OR REPLACE FUNCTION fenceline_guard.serves_version_6() RETURNS boolean LANGUAGE sql AS 'SELECT true';

GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA fenceline_guard TO PUBLIC;

-- Brings the caller's older tables up to date. Their locks also keep a statement from running
-- partly on each version's functions.
DO $$
DECLARE
  parts regclass[] := ARRAY(SELECT stored FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored
    WHERE pg_has_role(relowner, 'USAGE') AND fenceline_guard.is_protected(stored) AND fenceline_guard.is_outdated(stored));
  -- Before version 5, no statement could do without the filters and the triggers.
  filtered regclass[] := ARRAY(SELECT polrelid FROM pg_policy p JOIN pg_class c ON c.oid = polrelid
    WHERE polname = 'fenceline' AND pg_has_role(relowner, 'USAGE') AND fenceline_guard.is_protected(polrelid) AND NOT EXISTS (
      SELECT FROM pg_depend WHERE (classid, objid, refclassid, refobjid) = (p.tableoid, p.oid, 'pg_proc'::regclass, 'fenceline_guard.is_vouched'::regproc)));
  -- Version 5 gave this name to two functions, and a statement that is under way may be about to call this one.
  overload regprocedure := to_regprocedure('fenceline_guard.require_safe(oid[], oid[])');
  refusal text;
BEGIN
  PERFORM fenceline_guard.lock_all(parts || filtered || ARRAY(SELECT stored FROM fenceline_guard.tables WHERE overload IS NOT NULL)), fenceline_guard.spare_outdated(parts);
  EXECUTE coalesce('DROP FUNCTION ' || overload, '');
  EXECUTE coalesce((SELECT string_agg(format('ALTER POLICY fenceline ON %s USING (fenceline_guard.is_vouched() OR %s)', polrelid::regclass, pg_get_expr(polqual, polrelid)), ';')
    FROM pg_policy WHERE polrelid = ANY (filtered) AND polname = 'fenceline'), '');
  EXECUTE coalesce((SELECT string_agg(format('CREATE OR REPLACE VIEW %s %s AS %s', shown, 'WITH (' || array_to_string(reloptions, ',') || ')',
      regexp_replace(pg_get_viewdef(shown), '\n  WHERE ', ' WHERE fenceline_guard.is_vouched() OR ')), ';')
    FROM fenceline_guard.tables JOIN pg_class v ON v.oid = shown WHERE stored = ANY (filtered) AND pg_has_role(relowner, 'USAGE')), '');
  PERFORM fenceline_guard.add_triggers(stored, CASE WHEN shown IS NULL THEN format('fenceline_guard.is_admitted(%L::regclass)', stored) ELSE 'false' END)
  FROM fenceline_guard.tables WHERE stored = ANY (parts || filtered);
  FOR refusal IN SELECT part || ': ' || why FROM unnest(parts) AS part, fenceline_guard.ignored(part) AS why WHERE why IS NOT NULL LOOP
    RAISE WARNING 'components are now refused the table %', refusal;
  END LOOP;
  FOR refusal IN SELECT shown FROM fenceline_guard.tables WHERE shown IS NOT NULL AND fenceline_guard.is_undecided(stored) LOOP
    RAISE WARNING 'verify() refuses % until its owner has run SELECT fenceline_guard.purge_by_default(%, true), or false', refusal, quote_literal(refusal);
  END LOOP;
END $$;
