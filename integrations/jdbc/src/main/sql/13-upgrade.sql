----------------------------------------------------------------------------------------------------
-- Grants, and the tables of earlier versions.

GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA fenceline_guard TO PUBLIC;

-- Brings the caller's tables of version 2 up to date. Their locks also keep a statement from running
-- partly on each version's functions.
DO $$
DECLARE
  parts regclass[] := ARRAY(SELECT stored FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored
    WHERE pg_has_role(relowner, 'USAGE') AND fenceline_guard.is_protected(stored) AND to_regproc(fenceline_guard.purger_of(stored)) IS NULL);
BEGIN
  PERFORM fenceline_guard.lock_all(parts);
  PERFORM fenceline_guard.add_triggers(stored, CASE WHEN shown IS NULL THEN format('fenceline_guard.is_admitted(%L::regclass)', stored) ELSE 'false' END)
  FROM fenceline_guard.tables WHERE stored = ANY (parts);
END $$;
