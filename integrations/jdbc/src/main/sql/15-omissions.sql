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
    UNION ALL SELECT format('nothing purges it since it was detached outside a migration; as its owner run SELECT fenceline_guard.protect(%L), or drop it', shown)
    WHERE NOT fenceline_guard.is_protected(stored) AND NOT fenceline_guard.is_spared(stored)
    UNION ALL SELECT format('dumps and replicas would keep its revoked rows, since %s, or as its owner run SELECT fenceline_guard.purge_by_default(%L, false)', cause, shown) FROM (
      SELECT 'no component may purge it; grant SELECT and DELETE on both its names to a component''s role that has fenceline.purge on'
        || CASE WHEN fenceline_guard.has_own_policies(stored) THEN ' and a policy USING (true), such as one for "fenceline purge"' ELSE '' END
      WHERE fenceline_guard.lacks_purger(stored, shown)
      UNION ALL SELECT fenceline_guard.purge_obstacles(stored) WHERE fenceline_guard.is_purged_by_default(stored, shown)) AS causes(cause)
    WHERE has_any_column_privilege(shown, 'SELECT, INSERT, UPDATE') OR fenceline_guard.is_abandoned(stored, shown)) AS found(why)
  WHERE shown IS NOT NULL $$;
