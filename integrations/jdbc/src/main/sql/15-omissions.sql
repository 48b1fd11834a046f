----------------------------------------------------------------------------------------------------
-- What only the check at start-up refuses, since it makes no statement unsafe.

CREATE OR REPLACE FUNCTION fenceline_guard.omissions() RETURNS TABLE (name text, why text)
LANGUAGE sql STABLE SET jit = off AS $$
  SELECT shown::text, why FROM fenceline_guard.tables, LATERAL (
    SELECT 'its updates cannot be checked while track_counts is off; turn that setting on'
    WHERE NOT current_setting('track_counts')::boolean AND (has_any_column_privilege(shown, 'UPDATE') OR has_table_privilege(shown, 'DELETE'))
    UNION ALL SELECT format('its revoked rows would hold back changes of %s; %s', parent, remedy)
    FROM fenceline_guard.uncleared_keys(stored), coalesce((SELECT t.shown FROM fenceline_guard.tables t WHERE t.stored = parent), parent) AS named
    WHERE has_any_column_privilege(named, 'UPDATE') OR has_table_privilege(named, 'DELETE')
    UNION ALL SELECT format('no component may purge it, so dumps and replicas would keep its revoked rows; grant SELECT and DELETE to a component''s role'
      ' that has fenceline.purge on, or as its owner run SELECT fenceline_guard.purge_by_default(%L, false)', shown)
    WHERE has_any_column_privilege(shown, 'SELECT, INSERT, UPDATE') AND fenceline_guard.lacks_purger(stored, shown)) AS found(why)
  WHERE shown IS NOT NULL $$;
