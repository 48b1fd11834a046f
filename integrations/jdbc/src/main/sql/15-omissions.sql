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

-- The tables of this role's that nothing purges, although a role may. "Can purge" says whether the
-- caller has a connection to spare for that. A purger of another role has a day to turn up, from when
-- it is first missed. A component that purges waits for no other, or two could keep each other from starting.
CREATE OR REPLACE FUNCTION fenceline_guard.unpurged(can_purge boolean) RETURNS TABLE (name text, why text)
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  each record;
  purges boolean := can_purge AND EXISTS (SELECT FROM fenceline_guard.tables WHERE fenceline_guard.is_purged_by_default(stored, shown));
  is_own boolean;
  last fenceline_guard.sweeps;
BEGIN
  FOR each IN SELECT * FROM fenceline_guard.tables WHERE fenceline_guard.is_purging_on() AND has_any_column_privilege(shown, 'SELECT, INSERT, UPDATE') LOOP
    name := each.shown;
    is_own := fenceline_guard.is_purged_by_default(each.stored, each.shown);
    IF fenceline_guard.is_undecided(each.stored) THEN
      why := format('an earlier release left its revoked rows in dumps and replicas; as its owner run SELECT fenceline_guard.purge_by_default(%L, true), or false to keep them', name);
      RETURN NEXT;
    ELSIF fenceline_guard.expects_purge(each.stored) AND NOT purges AND NOT current_setting('transaction_read_only')::boolean THEN
      SELECT * INTO last FROM fenceline_guard.sweeps WHERE part = each.stored ORDER BY since DESC;
      IF NOT FOUND OR last.is_swept AND last.since <= now() - interval '1 day' THEN
        INSERT INTO fenceline_guard.sweeps VALUES (each.stored, now(), false) RETURNING * INTO last;
      END IF;
      CONTINUE WHEN last.since > now() - interval '1 day' AND (last.is_swept OR NOT is_own);
      why := format('dumps and replicas would keep its revoked rows, since %sno purger has swept it within a day; start one, such as "fenceline purge", or as its owner run SELECT fenceline_guard.purge_by_default(%L, false)',
        CASE WHEN is_own THEN 'this data source has only one connection and ' END, name);
      RETURN NEXT;
    END IF;
  END LOOP;
END $$;
