----------------------------------------------------------------------------------------------------
-- The policies, rules and triggers that an owner attaches to either name of a protected table.
--
-- Protection needs row security on, and forced if a component owns the table. Where the owner had not
-- asked for that, a "pass" makes up for it: the policy fenceline_all_rows, or fenceline_owner. A pass
-- voids the owner's permissive policies, and hides a later ENABLE or FORCE, which leaves no trace but a
-- new version of the table's row in pg_class. So a pass counts only until that or a policy is newer.

CREATE OR REPLACE FUNCTION fenceline_guard.has_own_policies(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN ARRAY(SELECT polname FROM pg_policy WHERE polrelid = part AND polname <> 'fenceline_owner' ORDER BY 1) <> '{fenceline,fenceline_all_rows}';
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.is_pass(policy name) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$ SELECT policy IN ('fenceline_all_rows', 'fenceline_owner') $$;

CREATE OR REPLACE FUNCTION fenceline_guard.add_pass(part regclass, pass name) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('DROP POLICY IF EXISTS %2$I ON %1$s; CREATE POLICY %2$I ON %1$s TO %3$s USING (true); ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY',
    part, pass, (SELECT CASE pass WHEN 'fenceline_owner' THEN relowner::regrole::text ELSE 'PUBLIC' END FROM pg_class WHERE oid = part));
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.renew_passes(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fenceline_guard.add_pass(part, polname) FROM pg_policy WHERE polrelid = part AND fenceline_guard.is_pass(polname);
END $$;

-- After our own last change of the table's row. The numbers of the commands then show a later change in
-- the same transaction. The check changes nothing, and tells such a pass from one of an earlier version.
CREATE OR REPLACE FUNCTION fenceline_guard.date_passes(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE coalesce((SELECT string_agg(format('ALTER POLICY %I ON %s WITH CHECK (true)', polname, part), ';')
    FROM pg_policy WHERE polrelid = part AND fenceline_guard.is_pass(polname)), '');
END $$;

-- What is attached to a table and may be without effect, and only its owner can settle, or null.
CREATE OR REPLACE FUNCTION fenceline_guard.unsettled(part regclass) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN (SELECT format('its policy %I may be meant to apply, and would be ignored; as its owner run SELECT fenceline_guard.enforce_policies(%L, true), or false if they are not to apply', own.polname, part)
    FROM pg_class c JOIN pg_policy pass ON pass.polrelid = c.oid JOIN pg_policy own ON own.polrelid = c.oid
    WHERE c.oid = part AND relrowsecurity AND fenceline_guard.is_pass(pass.polname) AND NOT fenceline_guard.is_pass(own.polname) AND own.polpermissive
      AND (own.oid > pass.oid OR c.xmin <> pass.xmin OR pass.polwithcheck IS NOT NULL AND c.cmin::text::int8 > pass.cmin::text::int8)
    UNION ALL SELECT format('the %s is on its view, which a migration replaces; drop it, and create it on %s', attached, part)
    FROM fenceline_guard.tables, LATERAL (SELECT format('trigger %I', tgname) FROM pg_trigger WHERE tgrelid = shown
      UNION ALL SELECT format('rule %I', rulename) FROM pg_rewrite WHERE ev_class = shown AND rulename <> '_RETURN') AS found(attached)
    WHERE stored = part LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.require_settled(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF fenceline_guard.unsettled(part) IS NOT NULL THEN
    RAISE 'cannot protect %: %', part, fenceline_guard.unsettled(part) USING ERRCODE = 'FL003';
  END IF;
END $$;

-- Why a statement might not get what is attached to a table, or null.
CREATE OR REPLACE FUNCTION fenceline_guard.ignored(part regclass) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN coalesce(fenceline_guard.unsettled(part), (
    SELECT format('its view would ignore its policies; as its owner run SELECT fenceline_guard.protect(%L) again', shown)
    FROM fenceline_guard.tables JOIN pg_class v ON v.oid = shown WHERE stored = part AND CASE
      WHEN NOT EXISTS (SELECT FROM pg_options_to_table(reloptions) WHERE CASE option_name WHEN 'security_invoker' THEN option_value::boolean END)
      THEN fenceline_guard.has_own_policies(part) END));
END $$;

-- Says whether the permissive policies of a table and its children apply, as ENABLE ROW LEVEL SECURITY
-- does in a migration. "Binds owner" is as FORCE, and must be given if a component owns the table.
CREATE OR REPLACE FUNCTION fenceline_guard.enforce_policies(target regclass, enforces boolean, binds_owner boolean DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  parts regclass[];
  part regclass;
BEGIN
  target := coalesce((SELECT stored FROM fenceline_guard.tables WHERE shown = target), target);
  parts := ARRAY(SELECT DISTINCT stored FROM fenceline_guard.tables JOIN pg_policy ON polrelid = stored
    WHERE stored IN (SELECT fenceline_guard.with_children(target)) AND polpermissive AND NOT fenceline_guard.is_pass(polname));
  IF enforces IS NULL OR parts = '{}' THEN
    RAISE 'give a protected table that has a permissive policy, and true or false';
  ELSIF enforces AND binds_owner IS NULL AND EXISTS (SELECT FROM pg_policy WHERE polrelid = ANY (parts) AND polname = 'fenceline_owner') THEN
    RAISE 'a component owns %, so add binds_owner => true if its policies apply to that role too, or else false', target;
  END IF;
  PERFORM fenceline_guard.lock_all(ARRAY(SELECT fenceline_guard.with_children(target)));
  FOREACH part IN ARRAY parts LOOP
    IF enforces THEN
      EXECUTE format('DROP POLICY IF EXISTS fenceline_all_rows ON %1$s; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY', part);
    ELSE
      PERFORM fenceline_guard.add_pass(part, 'fenceline_all_rows');
    END IF;
    IF binds_owner IS NOT NULL THEN
      EXECUTE format('DROP POLICY IF EXISTS fenceline_owner ON %1$s; ALTER TABLE %1$s %2$s FORCE ROW LEVEL SECURITY', part, CASE WHEN NOT binds_owner THEN 'NO' END);
    END IF;
    PERFORM fenceline_guard.renew_passes(part);
  END LOOP;
  PERFORM fenceline_guard.protect(target) FROM fenceline_guard.tables WHERE stored = target AND shown IS NOT NULL;
END $$;
