----------------------------------------------------------------------------------------------------
-- Purging.

-- Says whether components purge a table, with its partitions and children, without being asked.
CREATE OR REPLACE FUNCTION fenceline_guard.purge_by_default(target regclass, purges boolean) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  part regclass;
BEGIN
  target := coalesce((SELECT stored FROM fenceline_guard.tables WHERE shown = target), target);
  IF purges IS NULL OR NOT EXISTS (SELECT FROM pg_class WHERE oid = target AND relkind IN ('r', 'p')) OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target) THEN
    RAISE 'give a table that is no partition or child, and true or false';
  END IF;
  FOR part IN SELECT fenceline_guard.with_children(target) LOOP
    IF purges THEN
      EXECUTE format('DROP TRIGGER IF EXISTS fenceline_purged_on_request ON %1$s; DROP TRIGGER IF EXISTS fenceline_kept_by_choice ON %1$s', part);
    ELSE
      PERFORM fenceline_guard.spare(part, true);
    END IF;
  END LOOP;
END $$;

-- Whether a protected table is of a version before 4. A partition that is detached loses its triggers, and keeps its policy.
CREATE OR REPLACE FUNCTION fenceline_guard.is_outdated(part regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_policy WHERE (polrelid, polname) = (part, 'fenceline')
    AND strpos(polqual::text, ':funcid ' || to_regproc('fenceline_guard.is_vouched')::oid || ' ') = 0) AND NOT EXISTS (
    SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE (tgrelid, tgname) = (part, '~fenceline_insert') AND strpos(prosrc, '-- version 4') > 0) $$;

-- An upgrade must delete nothing. Earlier versions could give a valid row another patient's ticket,
-- and its owner can bring such a row back only while it is stored.
CREATE OR REPLACE FUNCTION fenceline_guard.spare_outdated(parts regclass[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  part regclass;
BEGIN
  FOREACH part IN ARRAY parts LOOP
    CONTINUE WHEN NOT fenceline_guard.is_outdated(part) OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = part);
    PERFORM fenceline_guard.spare(fenceline_guard.with_children(part), false);
    RAISE WARNING 'the revoked rows of % stay unless a purger is started; to have components delete them, run SELECT fenceline_guard.purge_by_default(%, true)',
      part, quote_literal(part);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.may_purge(role name, stored regclass, shown regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT has_table_privilege(role, shown, 'DELETE') AND has_table_privilege(role, shown, 'SELECT')
    AND (has_table_privilege(role, stored, 'DELETE') AND has_table_privilege(role, stored, 'SELECT')
      OR NOT EXISTS (SELECT FROM pg_class, pg_options_to_table(reloptions)
        WHERE oid = shown AND CASE option_name WHEN 'security_invoker' THEN option_value::boolean END))
    AND has_schema_privilege(role, (SELECT relnamespace FROM pg_class WHERE oid = shown), 'USAGE') $$;

-- Whether the table's own policies plainly leave a role every row for each of these commands, as pg_policy writes them.
CREATE OR REPLACE FUNCTION fenceline_guard.gets_every_row(role name, part regclass, commands "char"[]) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT rolsuper OR rolbypassrls OR NOT relforcerowsecurity AND pg_has_role(role, relowner, 'USAGE') OR true = ALL (
    SELECT (SELECT bool_or(polpermissive AND passes) AND bool_and(polpermissive OR passes) FROM pg_policy,
        LATERAL (SELECT CASE WHEN starts_with(polqual::text, '{CONST') THEN pg_get_expr(polqual, 0) = 'true' ELSE false END) AS condition(passes)
      WHERE polrelid = part AND polname <> 'fenceline' AND polcmd IN ('*', command) AND polqual IS NOT NULL
        AND EXISTS (SELECT FROM unnest(polroles) AS bound WHERE CASE bound WHEN 0 THEN true ELSE pg_has_role(role, bound, 'USAGE') END)) IS TRUE
    FROM unnest(commands) AS command)
  FROM pg_roles, pg_class c WHERE rolname = role AND c.oid = part $$;

-- What keeps every purge from some of a table's revoked rows, since it deletes them as the owner.
CREATE OR REPLACE FUNCTION fenceline_guard.purge_obstacles(stored regclass) RETURNS SETOF text
LANGUAGE sql STABLE AS $$
  SELECT format('its policies hide rows from its owner, as whom a purge deletes; give %s a policy USING (true)', relowner::regrole)
  FROM pg_class WHERE oid = stored AND NOT fenceline_guard.gets_every_row(pg_get_userbyid(relowner), stored, '{r,w,d}')
  UNION SELECT format('%1$s is published and has no replica identity, so no row of it can be deleted; give it a primary key, or run ALTER TABLE %1$s REPLICA IDENTITY FULL', part)
  FROM fenceline_guard.with_children(stored) AS part JOIN pg_class c ON c.oid = part
  WHERE relkind = 'r' AND relreplident <> 'f' AND EXISTS (SELECT FROM pg_publication JOIN pg_publication_tables USING (pubname)
      JOIN pg_class p ON (p.relname, p.relnamespace) = (tablename, quote_ident(schemaname)::regnamespace)
      WHERE pubdelete AND (p.oid = part OR p.oid IN (SELECT pg_partition_ancestors(part))))
    AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = part AND (indisreplident OR relreplident = 'd' AND indisprimary AND indimmediate))
  UNION SELECT format('a purge cannot tell which of its rows %s refers to; %s', other, format(CASE WHEN fenceline_guard.is_protected(other)
    THEN 'grant %s SELECT and DELETE on that table' ELSE 'let %s read that table without row security' END, relowner::regrole))
  FROM fenceline_guard.with_children(stored) AS part JOIN pg_class c ON c.oid = part, fenceline_guard.links(part, false), fenceline_guard.silent_keys(part, other)
  WHERE NOT has_table_privilege(relowner, other, 'SELECT') OR CASE WHEN fenceline_guard.is_protected(other) THEN NOT has_table_privilege(relowner, other, 'DELETE')
    ELSE (SELECT relrowsecurity AND (relforcerowsecurity OR NOT pg_has_role(c.relowner, o.relowner, 'USAGE')) FROM pg_class o WHERE o.oid = other)
      AND NOT (SELECT rolsuper OR rolbypassrls FROM pg_roles r WHERE r.oid = relowner) END $$;

-- Whether a protected table's owner has left it to be purged by default. A child goes with its parent.
CREATE OR REPLACE FUNCTION fenceline_guard.expects_purge(stored regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = stored) AND NOT fenceline_guard.is_outdated(stored)
    AND NOT EXISTS (SELECT FROM fenceline_guard.with_children(stored) AS part WHERE fenceline_guard.is_spared(part)) $$;

-- Whether nothing is to purge a table, although its owner is not known to have chosen that.
CREATE OR REPLACE FUNCTION fenceline_guard.is_undecided(stored regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = stored)
    AND (SELECT bool_or(fenceline_guard.is_spared(part)) AND NOT bool_or(fenceline_guard.is_spared_by_choice(part)) FROM fenceline_guard.with_children(stored) AS part) $$;

-- A role that has the setting off leaves the purging to the others. If it is off by any other means, nothing is to be purged.
CREATE OR REPLACE FUNCTION fenceline_guard.is_purging_on() RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT nullif(current_setting('fenceline.purge', true), '')::boolean IS NOT FALSE OR EXISTS (SELECT FROM pg_roles, pg_options_to_table(rolconfig)
    WHERE rolname = session_user AND CASE option_name WHEN 'fenceline.purge' THEN NOT nullif(option_value, '')::boolean END) $$;

-- Whether this session's role is to purge a protected table without being asked.
CREATE OR REPLACE FUNCTION fenceline_guard.is_purged_by_default(stored regclass, shown regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT coalesce(nullif(current_setting('fenceline.purge', true), '')::boolean, true)
    AND NOT pg_is_in_recovery() AND NOT current_setting('default_transaction_read_only')::boolean
    AND fenceline_guard.may_purge(current_user, stored, shown) AND fenceline_guard.expects_purge(stored) $$;

-- Whether a table that is to be purged by default has rows, and no component's role may use it, as
-- with a partition that has been detached.
CREATE OR REPLACE FUNCTION fenceline_guard.is_abandoned(stored regclass, shown regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT fenceline_guard.expects_purge(stored)
    AND NOT EXISTS (SELECT FROM pg_roles login JOIN pg_roles taken ON pg_has_role(login.oid, taken.oid, 'MEMBER')
      WHERE login.rolcanlogin AND NOT login.rolsuper AND login.rolconfig @> '{log_parameter_max_length=0}'
        AND has_any_column_privilege(taken.oid, shown, 'SELECT, INSERT, UPDATE'))
    AND EXISTS (SELECT FROM fenceline_guard.with_children(stored) AS part WHERE pg_relation_size(part) > 0) $$;

-- Whether a table is to be purged by default, and no component's role may purge all of it.
CREATE OR REPLACE FUNCTION fenceline_guard.lacks_purger(stored regclass, shown regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  WITH components AS (
    SELECT rolname, (SELECT nullif(option_value, '')::boolean FROM pg_options_to_table(rolconfig) WHERE option_name = 'fenceline.purge') AS purges
    FROM pg_roles WHERE rolname = session_user OR rolcanlogin AND NOT rolsuper AND rolconfig @> '{log_parameter_max_length=0}')
  SELECT fenceline_guard.expects_purge(stored)
    AND NOT (fenceline_guard.is_purged_by_default(stored, shown) AND fenceline_guard.gets_every_row(current_user, stored, '{r}'))
    AND fenceline_guard.is_purging_on()
    AND NOT EXISTS (SELECT FROM components WHERE purges IS NOT FALSE AND fenceline_guard.may_purge(rolname, stored, shown)
      AND fenceline_guard.gets_every_row(rolname, stored, '{r}')) $$;

-- Deletes a hidden row and all that refer to it, in one statement, since rows that refer to each other
-- can go only together. It deletes none, and gives false, if one of them must stay.
CREATE OR REPLACE FUNCTION fenceline_guard.purge_with_referrers(first jsonb) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  rows jsonb := jsonb_build_array(first);
  next int := 0;
  part regclass;
  link record;
  referrers jsonb;
  deletes text;
BEGIN
  WHILE next < jsonb_array_length(rows) LOOP
    part := (rows -> next ->> 'part')::oid;
    IF fenceline_guard.watches_deletes(part) THEN
      RETURN false;
    END IF;
    FOR link IN SELECT * FROM fenceline_guard.links(part, false) WHERE is_protected LOOP
      EXECUTE fenceline_guard.places_query(link.other, replace(link.condition, '($1)', format('(SELECT referred FROM ONLY %s AS referred WHERE ctid = $1)', part)))
        INTO referrers USING (rows -> next ->> 'place')::tid;
      -- The client may find that these are revoked too, and try again.
      PERFORM fenceline_guard.report('P', tickets) FROM jsonb_to_recordset(referrers) AS f(tickets text[]) WHERE NOT fenceline_guard.is_hidden(tickets);
      IF FOUND THEN
        RETURN false;
      END IF;
      rows := rows || coalesce((SELECT jsonb_agg(referrer) FROM jsonb_array_elements(referrers) AS referrer WHERE NOT rows @> jsonb_build_array(referrer)), '[]');
    END LOOP;
    next := next + 1;
  END LOOP;
  SELECT string_agg(format('%I AS (DELETE FROM ONLY %s WHERE ctid = ANY (%L) AND tickets && $1)', id, id::regclass, places), ', ') INTO deletes
  FROM (SELECT f.part AS id, set_config('fenceline.purging_' || f.part, array_agg(place)::text, true) AS places
        FROM jsonb_to_recordset(rows) AS f(part oid, place tid) GROUP BY 1) AS by_table;
  PERFORM set_config('fenceline.clearing', 'on', true);
  EXECUTE 'WITH ' || deletes || ' SELECT' USING current_setting('fenceline.hidden')::text[];
  PERFORM set_config('fenceline.clearing', '', true), set_config('fenceline.purging_' || f.part, '', true) FROM jsonb_to_recordset(rows) AS f(part oid);
  RETURN true;
END $$;

-- Deletes the hidden rows that have these keys, and gives how many it deleted and how many it had to
-- leave. It passes over locked rows. The owner's triggers are off meanwhile, as they could copy a row.
-- A table without a primary key is scanned for the hidden tickets, up to 100,000 rows.
CREATE OR REPLACE FUNCTION fenceline_guard.purge_as_owner(target regclass, keys jsonb) RETURNS int[]
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
DECLARE
  caller name := coalesce(nullif(current_setting('role'), 'none')::name, session_user);
  watchers pg_trigger[] := ARRAY(SELECT DISTINCT ON (t.oid) t FROM fenceline_guard.with_children(target) AS part, fenceline_guard.owners_triggers(part, 8) t);
  query text;
  each record;
  place jsonb;
  deleted int := 0;
  stuck int := 0;
BEGIN
  IF NOT EXISTS (SELECT FROM fenceline_guard.tables WHERE stored = target
      AND (has_table_privilege(caller, stored, 'DELETE') OR has_table_privilege(caller, shown, 'DELETE'))) THEN
    RAISE insufficient_privilege USING MESSAGE = format('the role %I may not delete from %s', caller, target);
  END IF;
  IF watchers <> '{}' THEN
    SET CONSTRAINTS ALL IMMEDIATE;
    PERFORM set_config('lock_timeout', (setting::int8 + 5000)::text, true) FROM pg_settings WHERE name = 'deadlock_timeout';
    PERFORM fenceline_guard.stop_autovacuum(ARRAY(SELECT tgrelid FROM unnest(watchers)));
    SET LOCAL lock_timeout = '500ms';
    EXECUTE (SELECT string_agg(format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', tgrelid::regclass, tgname), ';') FROM unnest(watchers));
  END IF;
  -- The owner may have said no since the sweep began. This lock keeps that from changing now.
  EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', target);
  IF fenceline_guard.option('unasked')::boolean AND EXISTS (SELECT FROM fenceline_guard.with_children(target) AS part WHERE fenceline_guard.is_spared(part)) THEN
    keys := '[]';
  END IF;
  SELECT format($q$WITH locked AS MATERIALIZED (
        SELECT t.tableoid AS part, t.ctid AS place, t.tickets FROM %s t %s FOR UPDATE OF t SKIP LOCKED)
      SELECT part::regclass, array_agg(place) AS places, array_agg(to_jsonb(numbered.*) - 'n') AS found
      FROM (SELECT *, row_number() OVER () - 1 AS n FROM locked) AS numbered GROUP BY 1, n / 1000$q$,
    target, CASE WHEN count(*) = 0 THEN $q$WHERE $1 <> '[]' AND (SELECT jsonb_object($2, $2)) ?| t.tickets LIMIT 100000$q$
      ELSE format('JOIN jsonb_to_recordset($1) AS k(%s) ON %s WHERE t.tickets && $2', string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', '),
        string_agg(format('t.%1$I OPERATOR(%2$s.%3$s) k.%1$I', attname, oprnamespace::regnamespace, oprname), ' AND ')) END) INTO query
  FROM pg_index CROSS JOIN generate_series(0, indnkeyatts - 1) AS n JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[n])
    JOIN pg_opclass class ON class.oid = indclass[n]
    JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
    JOIN pg_operator o ON o.oid = amopopr WHERE indrelid = target AND indisprimary;
  PERFORM set_config('fenceline.making_room', 'on', true);
  FOR each IN EXECUTE query USING keys, current_setting('fenceline.hidden')::text[] LOOP
    IF NOT EXISTS (SELECT FROM fenceline_guard.links(each.part, false)) AND NOT fenceline_guard.watches_deletes(each.part) THEN
      PERFORM set_config('fenceline.mode', 'quiet', true);
      EXECUTE format('DELETE FROM ONLY %s WHERE ctid = ANY ($1)', each.part) USING each.places;
      deleted := deleted + cardinality(each.places);
      CONTINUE;
    END IF;
    PERFORM set_config('fenceline.mode', 'early', true);
    BEGIN
      IF NOT fenceline_guard.watches_deletes(each.part) THEN
        PERFORM set_config('fenceline.clearing', 'on', true), set_config('fenceline.purging_' || each.part::oid, each.places::text, true);
        EXECUTE format('DELETE FROM ONLY %s WHERE ctid = ANY ($1)', each.part) USING each.places;
        PERFORM set_config('fenceline.clearing', '', true), set_config('fenceline.purging_' || each.part::oid, '', true);
        deleted := deleted + cardinality(each.places);
        CONTINUE;
      END IF;
    EXCEPTION WHEN OTHERS THEN
      -- One of them must stay, or is in a cycle with another table's, so each is tried apart.
    END;
    FOREACH place IN ARRAY each.found LOOP
      BEGIN
        IF fenceline_guard.purge_with_referrers(place) THEN
          deleted := deleted + 1;
        ELSE
          stuck := stuck + 1;
        END IF;
      EXCEPTION WHEN OTHERS THEN
        stuck := stuck + 1;
      END;
    END LOOP;
  END LOOP;
  PERFORM set_config('fenceline.making_room', '', true);
  EXECUTE coalesce((SELECT string_agg(format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I', tgrelid::regclass,
    CASE tgenabled WHEN 'A' THEN 'ALWAYS' END, tgname), ';') FROM unnest(watchers)), '');
  RETURN ARRAY[deleted, stuck];
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.purge(target regclass, keys jsonb, OUT deleted int, OUT stuck int)
LANGUAGE plpgsql AS $$
DECLARE
  purger text := fenceline_guard.purger_of(target);
BEGIN
  IF to_regproc(purger) IS NULL THEN
    RAISE 'the table % cannot be purged until its owner calls fenceline_guard.protect again', target USING ERRCODE = 'FL003';
  END IF;
  EXECUTE format('SELECT counts[1], counts[2] FROM %s($1, $2) AS counts', purger) INTO deleted, stuck USING target, keys;
END $$;
