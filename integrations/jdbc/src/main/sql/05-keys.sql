----------------------------------------------------------------------------------------------------
-- Clearing revoked rows out of the way of keys and foreign keys.

CREATE OR REPLACE FUNCTION fenceline_guard.is_hidden(tickets text[]) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  ticket text;
BEGIN
  FOREACH ticket IN ARRAY tickets LOOP
    IF strpos(current_setting('fenceline.hidden'), '"' || ticket || '"') > 0 THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- An upsert must replace a revoked row that could not be deleted.
CREATE OR REPLACE FUNCTION fenceline_guard.require_replaced() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('fenceline.unreplaced', true) <> '' THEN
    RAISE 'a revoked row holds this key' USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;

-- For a live row that is being changed. A policy may have hidden it from the search for children.
CREATE OR REPLACE FUNCTION fenceline_guard.require_not_clearing() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('fenceline.clearing', true) = 'on' THEN
    RAISE foreign_key_violation USING MESSAGE = 'live rows refer to a revoked row';
  END IF;
  RETURN true;
END $$;

-- Takes rows that are in the way of a write, as a JSON list of their places and tickets. It deletes
-- the hidden ones, and reports the others as this kind. A hidden row stays if a live one refers to
-- it, or if a trigger would be handed its values.
CREATE OR REPLACE FUNCTION fenceline_guard.clear(places jsonb, kind text, OUT any_live boolean, OUT stuck regclass)
LANGUAGE plpgsql AS $$
DECLARE
  each record;
  before text := coalesce(current_setting('fenceline.clearing', true), '');
BEGIN
  any_live := false;
  FOR each IN SELECT * FROM jsonb_to_recordset(places) AS f(part oid, place tid, tickets text[]) LOOP
    IF NOT fenceline_guard.is_hidden(each.tickets) THEN
      any_live := fenceline_guard.report(kind, each.tickets);
      CONTINUE;
    ELSIF fenceline_guard.watches_deletes(each.part) THEN
      stuck := each.part;
      CONTINUE;
    END IF;
    BEGIN
      PERFORM set_config('fenceline.clearing', 'on', true);
      -- After a wait for the row's lock, some servers go on to its newer version, whatever its place.
      EXECUTE format('DELETE FROM ONLY %s WHERE ctid = $1 AND tickets = $2', each.part::regclass) USING each.place, each.tickets;
      PERFORM set_config('fenceline.clearing', before, true);
    EXCEPTION WHEN foreign_key_violation OR restrict_violation THEN
      stuck := each.part;
    END;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.places_query(stored regclass, condition text) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format($q$SELECT jsonb_agg(jsonb_build_object('part', tableoid, 'place', ctid, 'tickets', tickets)) FROM %s WHERE %s$q$,
    stored, condition) $$;

-- The tables that a table's rows refer to ("up"), or that refer to them, by its foreign keys'
-- triggers. The condition picks the rows that are linked with the row $1.
CREATE OR REPLACE FUNCTION fenceline_guard.links(part regclass, up boolean)
RETURNS TABLE (other regclass, is_protected boolean, condition text) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT tgconstrrelid::regclass,
    EXISTS (SELECT FROM pg_policy WHERE polrelid = tgconstrrelid AND polname = 'fenceline') AND has_table_privilege(tgconstrrelid, 'DELETE'),
    (SELECT string_agg(format(CASE WHEN up THEN '%I OPERATOR(%s.%s) ($1).%I' ELSE '($1).%I OPERATOR(%s.%s) %I' END,
        parent.attname, oprnamespace::regnamespace, oprname, child.attname), ' AND ')
      FROM unnest(confkey, conpfeqop, conkey) AS k(parent_column, operator, child_column) JOIN pg_operator o ON o.oid = operator
        JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (confrelid, parent_column)
        JOIN pg_attribute child ON (child.attrelid, child.attnum) = (conrelid, child_column))
  FROM pg_trigger JOIN pg_constraint c ON c.oid = tgconstraint AND contype = 'f'
  WHERE tgrelid = part AND tgtype & CASE WHEN up THEN 4 ELSE 8 END <> 0;
END $$;

-- Before a row is written: no revoked row may hold its keys, or stand as the row that it refers to.
CREATE OR REPLACE FUNCTION fenceline_guard.make_room(holders jsonb, written anyelement, is_insert boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  query text;
  parents jsonb;
  done boolean := fenceline_guard.require_replaced();
BEGIN
  FOREACH query IN ARRAY current_setting('fenceline.parents')::text[] LOOP
    EXECUTE query INTO parents USING written;
    IF (fenceline_guard.clear(parents, 'P')).stuck IS NOT NULL THEN
      RAISE foreign_key_violation USING MESSAGE = 'this row refers to a revoked row';
    END IF;
  END LOOP;
  IF holders IS NOT NULL THEN
    done := set_config('fenceline.unreplaced', coalesce((fenceline_guard.clear(holders, 'C')).stuck::text, ''), true)
      || set_config('fenceline.holders', CASE WHEN is_insert THEN holders::text ELSE '' END, true) IS NULL;
    IF current_setting('fenceline.unreplaced') <> '' THEN
      done := fenceline_guard.send('O');
    END IF;
  END IF;
END $$;

-- The foreign keys of another table that would not at once stop the deletion of a row that a live one
-- refers to. A key that only refuses does so, and a protected table's triggers do it for any action.
CREATE OR REPLACE FUNCTION fenceline_guard.silent_keys(part regclass, other regclass) RETURNS SETOF name
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT conname FROM pg_trigger JOIN pg_constraint c ON c.oid = tgconstraint WHERE (tgrelid, tgconstrrelid) = (part, other) AND tgtype & 8 <> 0
    AND (tgenabled = 'D' OR CASE WHEN confdeltype IN ('a', 'r') THEN tgdeferrable ELSE EXISTS (
      SELECT FROM fenceline_guard.with_children(other) AS child WHERE (SELECT count(*) < 2 FROM pg_trigger
        WHERE tgrelid = child AND tgname IN ('~fenceline_delete', '~fenceline_tickets') AND tgenabled IN ('O', 'A'))) END);
END $$;

-- Before a row is deleted: no revoked row may hold it back, and no live row may go with a revoked one.
CREATE OR REPLACE FUNCTION fenceline_guard.release(part regclass, deleted anyelement, place tid, tickets text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  link record;
  children jsonb;
  needed boolean;
  blocked boolean;
  done boolean;
BEGIN
  -- A foreign key's action reaches rows that no filter has reported. A row that a trigger is handed
  -- ("G") may be copied, so the commit needs its tickets.
  IF NOT fenceline_guard.is_hidden(tickets) THEN
    done := NOT fenceline_guard.is_protected(part) OR fenceline_guard.require_not_clearing() AND (pg_trigger_depth() = 1 OR fenceline_guard.report('P', tickets))
      AND (NOT fenceline_guard.watches_deletes(part) OR fenceline_guard.report('G', tickets));
  ELSIF fenceline_guard.watches_deletes(part) THEN
    RAISE 'a foreign key would hand a revoked row of % to a trigger; purge that table first', part USING ERRCODE = 'FL003';
  END IF;
  FOR link IN SELECT * FROM fenceline_guard.links(part, false) LOOP
    IF link.is_protected THEN
      EXECUTE fenceline_guard.places_query(link.other, link.condition || ' AND NOT (tableoid = $2 AND ctid = $3)')
        INTO children USING deleted, part, place;
      children := (SELECT jsonb_agg(child) FROM jsonb_array_elements(children) AS child
        WHERE ((child ->> 'place')::tid = ANY (nullif(current_setting('fenceline.purging_' || (child ->> 'part'), true), '')::tid[])) IS NOT TRUE);
      SELECT any_live OR stuck IS NOT NULL, stuck IS NOT NULL INTO needed, blocked FROM fenceline_guard.clear(children, 'P');
      IF blocked AND NOT fenceline_guard.is_hidden(tickets) THEN
        RAISE 'a revoked row of % refers to this one, and cannot be deleted here; purge that table first', link.other
          USING ERRCODE = 'FL003';
      END IF;
    ELSIF NOT fenceline_guard.is_hidden(tickets) THEN
      CONTINUE;
    ELSIF has_table_privilege(link.other, 'SELECT') AND NOT row_security_active(link.other) THEN
      EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE %s)', link.other, link.condition) INTO needed USING deleted;
    ELSE
      needed := EXISTS (SELECT FROM fenceline_guard.silent_keys(part, link.other));
    END IF;
    IF needed AND fenceline_guard.is_hidden(tickets) THEN
      RAISE foreign_key_violation USING MESSAGE = 'live rows refer to a revoked row';
    END IF;
  END LOOP;
END $$;

-- Before a row is updated: no revoked row may hold back a change of the key that it refers to.
CREATE OR REPLACE FUNCTION fenceline_guard.release_keys(part regclass, earlier anyelement, updated anyelement) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  link record;
  children jsonb;
BEGIN
  IF EXISTS (SELECT FROM pg_trigger JOIN pg_constraint c ON c.oid = tgconstraint AND confupdtype IN ('a', 'r')
        JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
      WHERE tgrelid = part AND tgtype & 8 <> 0 AND fenceline_guard.comparable(earlier) -> attname::text <> fenceline_guard.comparable(updated) -> attname::text) THEN
    FOR link IN SELECT * FROM fenceline_guard.links(part, false) WHERE is_protected LOOP
      EXECUTE fenceline_guard.places_query(link.other, format('%s AND (%s) IS NOT TRUE', link.condition, replace(link.condition, '($1)', '($2)')))
        INTO children USING earlier, updated;
      PERFORM fenceline_guard.clear(children, 'P');
    END LOOP;
  END IF;
END $$;
