----------------------------------------------------------------------------------------------------
-- Grants, and the tables of earlier versions.

-- A component looks for the mark of the version that it was made for.
CREATE OR REPLACE FUNCTION fenceline_guard.serves_version_4() RETURNS boolean LANGUAGE sql AS 'SELECT true';

GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA fenceline_guard TO PUBLIC;

-- Brings the caller's older tables up to date. Their locks also keep a statement from running
-- partly on each version's functions.
DO $$
DECLARE
  parts regclass[] := ARRAY(SELECT stored FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored
    WHERE pg_has_role(relowner, 'USAGE') AND fenceline_guard.is_protected(stored) AND fenceline_guard.is_outdated(stored));
  refusal text;
BEGIN
  PERFORM fenceline_guard.lock_all(parts), fenceline_guard.spare_outdated(parts);
  PERFORM fenceline_guard.add_triggers(stored, CASE WHEN shown IS NULL THEN format('fenceline_guard.is_admitted(%L::regclass)', stored) ELSE 'false' END)
  FROM fenceline_guard.tables WHERE stored = ANY (parts);
  FOR refusal IN SELECT part || ': ' || why FROM unnest(parts) AS part, fenceline_guard.ignored(part) AS why WHERE why IS NOT NULL LOOP
    RAISE WARNING 'components are now refused the table %', refusal;
  END LOOP;
END $$;
