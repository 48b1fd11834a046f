----------------------------------------------------------------------------------------------------
-- Protecting a table.

-- The columns whose defaults differ between a stored table and its view, with the one that was set later.
CREATE OR REPLACE FUNCTION fenceline_guard.changed_defaults(stored regclass, shown regclass) RETURNS TABLE (name name, expression text, is_of_view boolean)
LANGUAGE sql STABLE AS $$
  WITH sides AS (
    SELECT attname, attrelid = shown AS is_of_view, attgenerated, pg_get_expr(adbin, adrelid) AS expression, abs(age(coalesce(d.xmin, a.xmin))::int8) AS age
    FROM pg_attribute a LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid IN (stored, shown) AND attnum > 0 AND NOT attisdropped)
  SELECT attname, CASE WHEN v.age < t.age THEN v.expression ELSE t.expression END, v.age < t.age FROM sides v JOIN sides t USING (attname)
  WHERE v.is_of_view AND NOT t.is_of_view AND t.attgenerated = '' AND v.expression IS DISTINCT FROM t.expression $$;

-- Refuses a write through a protected table's view that has not got the table's latest defaults.
CREATE OR REPLACE FUNCTION fenceline_guard.require_defaults(shown regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  needed oid[] := ARRAY(SELECT refobjid FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND refobjid <> shown
    AND objid = (SELECT r.oid FROM pg_rewrite r WHERE (ev_class, rulename) = (shown, '_RETURN')));
  ignored name;
BEGIN
  IF 'fenceline_guard.open_table'::regproc = ANY (needed) THEN
    ignored := (SELECT name FROM pg_class c, fenceline_guard.changed_defaults(c.oid, shown)
      WHERE c.oid = ANY (needed) AND (NOT is_of_view OR expression IS NULL) LIMIT 1);
  END IF;
  IF ignored IS NOT NULL THEN
    RAISE 'the default of %.% was changed outside a migration, and would be ignored; as its owner run SELECT fenceline_guard.protect(%) again',
      shown, quote_ident(ignored), quote_literal(shown) USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;

-- Gives a stored table the defaults that were set on its view, before the view is made again.
CREATE OR REPLACE FUNCTION fenceline_guard.keep_defaults(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE coalesce((SELECT string_agg(format('ALTER TABLE ONLY %s ALTER %I %s', part, name, coalesce('SET DEFAULT ' || expression, 'DROP DEFAULT')), ';')
    FROM fenceline_guard.tables, fenceline_guard.changed_defaults(stored, shown) WHERE stored = part AND is_of_view), '');
END $$;

-- Views, policies and SQL functions are bound to a relation, and not to its name. Running these after another
-- relation has taken the name binds them to that one.
CREATE OR REPLACE FUNCTION fenceline_guard.definitions_on(target regclass) RETURNS text[]
LANGUAGE sql STABLE AS $$
  SELECT ARRAY(
    SELECT format('CREATE OR REPLACE VIEW %s %s AS %s', ev_class::regclass,
      'WITH (' || array_to_string(reloptions, ',') || ')', pg_get_viewdef(ev_class))
    FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class AND relkind = 'v'
    WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, target) AND ev_class <> target
    UNION SELECT pg_get_functiondef(objid) FROM pg_depend
    WHERE (classid, refclassid, refobjid) = ('pg_proc'::regclass, 'pg_class'::regclass, target)
    UNION SELECT format('ALTER POLICY %I ON %s %s %s', polname, polrelid::regclass,
      'USING (' || pg_get_expr(polqual, polrelid) || ')', 'WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
    FROM pg_depend JOIN pg_policy p ON p.oid = objid JOIN pg_class c ON c.oid = polrelid AND pg_has_role(relowner, 'USAGE')
    WHERE (classid, refclassid, refobjid) = ('pg_policy'::regclass, 'pg_class'::regclass, target) AND polrelid <> target) $$;

-- Only its table's owner can bind a policy anew.
CREATE OR REPLACE FUNCTION fenceline_guard.require_own_policies_on(target regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  policy text := (SELECT format('%I on %s', polname, polrelid::regclass)
    FROM pg_depend JOIN pg_policy p ON p.oid = objid JOIN pg_class c ON c.oid = polrelid AND NOT pg_has_role(relowner, 'USAGE')
    WHERE (classid, refclassid, refobjid) = ('pg_policy'::regclass, 'pg_class'::regclass, target) LIMIT 1);
BEGIN
  IF policy IS NOT NULL THEN
    RAISE 'the policy % reads %, and must be changed with it; run this as a role that owns both tables, or as a superuser', policy, target USING ERRCODE = 'FL003';
  END IF;
END $$;

-- Gives one relation the grants of another and no others, or none at all.
CREATE OR REPLACE FUNCTION fenceline_guard.copy_grants(source regclass, target regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  command text;
BEGIN
  FOR command IN
    SELECT CASE WHEN c.oid = target THEN format('REVOKE ALL ON %s FROM %s CASCADE', target, role)
      ELSE format('GRANT %s %s ON %s TO %s %s', privilege_type, columns, target, role, CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END) END
    FROM pg_class c,
      LATERAL (SELECT relacl, '' UNION ALL SELECT attacl, format('(%I)', attname) FROM pg_attribute
               WHERE attrelid = c.oid AND NOT attisdropped) AS granted(acl, columns),
      aclexplode(acl), coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') AS role
    WHERE c.oid IN (source, target) AND grantee <> relowner ORDER BY c.oid <> target
  LOOP
    EXECUTE command;
  END LOOP;
END $$;

-- The planner expects nearly every row to pass a test for null, and only half to pass another.
-- An operator here, or NULLIF, would add to the cost, and put a condition of one call ahead of it.
CREATE OR REPLACE FUNCTION fenceline_guard.filter_sql(stage text) RETURNS text
LANGUAGE sql IMMUTABLE AS $$
  SELECT format($f$CASE WHEN fenceline_guard.filter_%s(tickets, (SELECT fenceline_guard.filter_keys(%1$L))) IS NOT FALSE THEN true END IS NOT NULL$f$,
    stage) $$;

-- Adds the policy, which filters a statement that names the stored table. Conditions that are not
-- leakproof can use no index under a policy, which is why the table also gets a view.
CREATE OR REPLACE FUNCTION fenceline_guard.add_policy(part regclass, exempt text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fenceline_guard.add_pass(part, 'fenceline_all_rows') FROM pg_class WHERE oid = part AND NOT relrowsecurity;
  PERFORM fenceline_guard.renew_passes(part);
  -- A row that is being written has no place yet, and the triggers see to it.
  EXECUTE format($p$DROP POLICY IF EXISTS fenceline ON %1$s; CREATE POLICY fenceline ON %1$s AS RESTRICTIVE
    USING (fenceline_guard.is_vouched() OR CASE WHEN ctid = '(4294967295,0)' OR current_setting('fenceline.making_room', true) = 'on' OR %3$s THEN true
      WHEN (SELECT fenceline_guard.open_table(%1$L, 'policy')) THEN %2$s END) WITH CHECK (true)$p$,
    part, fenceline_guard.filter_sql('late'), exempt);
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.add_definer_check(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  own pg_class := (SELECT c FROM pg_class c WHERE oid = part);
BEGIN
  EXECUTE coalesce('DROP STATISTICS ' || fenceline_guard.definer_check_on(part), '');
  EXECUTE format('CREATE STATISTICS %1$s.%2$I ON (fenceline_guard.check_definer(%3$L) AND tickets IS NULL) FROM %3$s;'
    ' ALTER STATISTICS %1$s.%2$I SET STATISTICS 0; ALTER STATISTICS %1$s.%2$I OWNER TO %4$s',
    own.relnamespace::regnamespace, 'fenceline_' || md5(own.relname), part, own.relowner::regrole);
END $$;

-- The name of the function that purges a table with its owner's rights.
CREATE OR REPLACE FUNCTION fenceline_guard.purger_of(part regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format('%s.%I', relnamespace::regnamespace, left(relname, 50) || '_purge') FROM pg_class WHERE oid = coalesce(pg_partition_root(part), part) $$;

CREATE OR REPLACE FUNCTION fenceline_guard.add_triggers(part regclass, exempt text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  -- These conditions call none of our functions, since a short write would spend most of its time in them.
  checked text := $c$current_setting('fenceline.mode', true) = ANY ('{early,late,quiet}')$c$;
  vouched text := $c$starts_with(current_query(), nullif(current_setting('fenceline.vouched', true), ''))$c$;
  handler text;
  owner regrole;
  key_changed text;
BEGIN
  EXECUTE format($t$CREATE OR REPLACE TRIGGER "~fenceline_open" BEFORE INSERT OR UPDATE OR DELETE ON %1$s
      FOR EACH STATEMENT WHEN (%3$s) EXECUTE FUNCTION fenceline_guard.open_write();
    CREATE OR REPLACE TRIGGER "~fenceline_sets" BEFORE UPDATE OF tickets ON %1$s
      FOR EACH STATEMENT WHEN (%2$s) EXECUTE FUNCTION fenceline_guard.open_write('tickets')$t$,
    part, checked, concat(vouched, ' IS NOT TRUE', ' AND NOT ' || nullif(exempt, 'false')));
  -- A partition takes its row triggers from its parent.
  SELECT format('%s.%I', relnamespace::regnamespace, left(relname, 50) || '_make_room'), relowner INTO handler, owner
  FROM pg_class WHERE oid = part AND NOT relispartition;
  IF NOT FOUND THEN
    PERFORM fenceline_guard.add_parents_triggers(part);
    RETURN;
  END IF;
  EXECUTE format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER'
    ' SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS %L', handler, format($b$
    #variable_conflict use_column
    -- version 4
    DECLARE
      holders jsonb;
      before text := coalesce(current_setting('fenceline.making_room', true), '');
      done text;
    BEGIN
      -- A short update must not give a row another parent, which may be revoked.
      IF TG_OP = 'UPDATE' AND NOT fenceline_guard.is_checked() THEN
        done := fenceline_guard.refuse_verdict();
      END IF;
      -- A foreign key's action can reach a revoked row, which needs no room. A protected parent's own
      -- trigger sees to its revoked rows.
      IF TG_OP = 'UPDATE' AND TG_NARGS = 0 OR TG_NARGS > 0 AND fenceline_guard.is_protected(TG_RELID) THEN
        IF fenceline_guard.is_hidden(OLD.tickets) THEN
          RETURN coalesce(NEW, OLD);
        END IF;
      END IF;
      done := set_config('fenceline.making_room', 'on', true);
      IF TG_OP = 'UPDATE' THEN
        PERFORM fenceline_guard.release_keys(TG_RELID, OLD, NEW);
      END IF;
      IF TG_OP = 'DELETE' AND TG_NARGS > 0 AND NOT fenceline_guard.is_protected(TG_RELID) THEN
        PERFORM fenceline_guard.release(TG_RELID, OLD, OLD.ctid, '{}');
      ELSIF TG_OP = 'DELETE' THEN
        PERFORM fenceline_guard.release(TG_RELID, OLD, OLD.ctid, OLD.tickets);
      ELSIF TG_NARGS > 0 THEN
        NULL;
      ELSIF current_setting('fenceline.keys') = TG_RELID::text OR fenceline_guard.look_up_keys(TG_RELID, %L) THEN
        holders := (%s);
      ELSE
        EXECUTE fenceline_guard.holders_query(TG_RELID, '$1') INTO holders USING NEW;
      END IF;
      IF TG_OP <> 'DELETE' AND TG_NARGS = 0 AND (holders IS NOT NULL OR current_setting('fenceline.parents') <> '{}') THEN
        PERFORM fenceline_guard.make_room(holders, NEW, TG_OP = 'INSERT');
      END IF;
      done := set_config('fenceline.making_room', before, true);
      -- A survey goes on past a row that would end it.
      RETURN CASE WHEN holders IS NULL OR fenceline_guard.option('survey') IS NULL THEN coalesce(NEW, OLD) END;
    END$b$, fenceline_guard.keys_of(part), fenceline_guard.holders_query(part, 'NEW')));
  EXECUTE format('ALTER FUNCTION %1$s() OWNER TO %2$s; REVOKE ALL ON FUNCTION %1$s() FROM PUBLIC', handler, owner);
  EXECUTE format('CREATE OR REPLACE FUNCTION %1$s(regclass, jsonb) RETURNS int[] LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp'
    ' AS ''SELECT fenceline_guard.purge_as_owner($1, $2)''; ALTER FUNCTION %1$s OWNER TO %2$s; GRANT EXECUTE ON FUNCTION %1$s TO PUBLIC',
    fenceline_guard.purger_of(part), owner);
  -- Column 0 stands for a key whose changes the columns alone do not show.
  SELECT CASE WHEN bool_or(attname IS NULL OR attgenerated <> '') THEN 'true'
    ELSE string_agg(format('OLD.%1$I::text IS DISTINCT FROM NEW.%1$I::text', coalesce(attname, '')), ' OR ') END INTO key_changed
  FROM (SELECT unnest(CASE WHEN indpred IS NULL THEN indkey[0:indnkeyatts - 1] ELSE '{0}' END)
        FROM pg_index WHERE indrelid = part AND (indisunique OR indisexclusion)
        UNION SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = part AND contype = 'f') AS keys(k)
    LEFT JOIN pg_attribute ON (attrelid, attnum) = (part, k);
  EXECUTE format($t$CREATE OR REPLACE TRIGGER "~fenceline_insert" BEFORE INSERT ON %1$s
      FOR EACH ROW WHEN (%2$s) EXECUTE FUNCTION %3$s();
    CREATE OR REPLACE TRIGGER "~fenceline_delete" BEFORE DELETE ON %1$s
      FOR EACH ROW WHEN (current_setting('fenceline.mode', true) IN ('early', 'late')) EXECUTE FUNCTION %3$s();
    CREATE OR REPLACE TRIGGER "~fenceline_tickets" BEFORE INSERT OR UPDATE ON %1$s
      FOR EACH ROW WHEN (%2$s) EXECUTE FUNCTION fenceline_guard.write_tickets(%5$s);
    CREATE OR REPLACE TRIGGER "~fenceline_update" BEFORE UPDATE ON %1$s
      FOR EACH ROW WHEN ((%2$s%6$s) AND (%4$s)) EXECUTE FUNCTION %3$s()$t$, part, checked, handler, coalesce(key_changed, 'false'),
    (SELECT '''partitioned''' FROM pg_class WHERE oid = part AND relkind = 'p'),
    (SELECT ' OR ' || vouched FROM pg_constraint WHERE conrelid = part AND contype = 'f' LIMIT 1));
  PERFORM fenceline_guard.add_parents_triggers(part);
END $$;

-- The tables whose rows this table's can hold back, and that have no trigger of their own with its
-- owner's rights, if the caller may give them triggers.
CREATE OR REPLACE FUNCTION fenceline_guard.plain_parents(part regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  SELECT DISTINCT confrelid::regclass FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND conparentid = 0
    AND (confdeltype IN ('a', 'r') OR confupdtype IN ('a', 'r')) AND has_table_privilege(confrelid, 'TRIGGER')
    AND (NOT fenceline_guard.is_protected(confrelid) OR (SELECT count(DISTINCT relowner) > 1 FROM pg_class WHERE oid IN (conrelid, confrelid))) $$;

-- Has each change of those tables first clear this one's revoked rows out of its way. The triggers
-- go with this table's function, when a migration drops that.
CREATE OR REPLACE FUNCTION fenceline_guard.add_parents_triggers(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE coalesce((SELECT string_agg(format($t$CREATE OR REPLACE TRIGGER %I BEFORE %s ON %s FOR EACH ROW
      WHEN (current_setting('fenceline.mode', true) IN ('early', 'late')) EXECUTE FUNCTION %s('parent')$t$,
      '~fenceline_for_' || left(md5(format('%s.%s', relnamespace::regnamespace, relname)), 8),
      (SELECT concat_ws(' OR ', max('DELETE'::text) FILTER (WHERE confdeltype IN ('a', 'r')), max('UPDATE'::text) FILTER (WHERE confupdtype IN ('a', 'r')))
        FROM pg_constraint WHERE (conrelid, confrelid) = (part, parent)), parent, tgfoid::regproc), ';')
    FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid, fenceline_guard.plain_parents(part) AS parent
    WHERE (tgrelid, tgname) = (part, '~fenceline_insert') AND has_function_privilege(tgfoid, 'EXECUTE')), '');
END $$;

-- The foreign keys by which a protected table's revoked rows can hold back a change of a parent, since
-- that has no trigger which clears them out of its way.
CREATE OR REPLACE FUNCTION fenceline_guard.uncleared_keys(part regclass) RETURNS TABLE (name name, parent regclass, remedy text)
LANGUAGE sql STABLE AS $$
  SELECT conname, confrelid::regclass, format('grant %s TRIGGER on %s and have it call fenceline_guard.protect again', c.relowner::regrole, confrelid::regclass)
  FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_class p ON p.oid = confrelid
    JOIN pg_trigger own ON (own.tgrelid, own.tgname) = (conrelid, '~fenceline_insert')
  WHERE (conrelid, contype) = (part, 'f') AND (confdeltype IN ('a', 'r') OR confupdtype IN ('a', 'r'))
    AND (p.relowner <> c.relowner OR NOT fenceline_guard.is_protected(confrelid))
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgfoid) = (confrelid, own.tgfoid)) $$;

-- After a foreign key has held a change back: raises the remedy if a revoked row may be the cause.
CREATE OR REPLACE FUNCTION fenceline_guard.require_cleared(schema text, child text, key text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  link record;
BEGIN
  FOR link IN SELECT c.oid::regclass AS child, remedy FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, fenceline_guard.uncleared_keys(c.oid)
    WHERE (nspname, relname, name) = (schema, child, key)
  LOOP
    RAISE 'the row of % that refers to it may be revoked; purge that table, or %', link.child, link.remedy USING ERRCODE = 'FL003';
  END LOOP;
END $$;

-- Whether a component's role, which is one that hide_values has set up, has the owner's rights.
CREATE OR REPLACE FUNCTION fenceline_guard.is_owned_by_component(part regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_roles r, pg_class c WHERE c.oid = part AND NOT rolsuper
    AND rolconfig @> '{log_parameter_max_length=0, log_min_error_statement=panic}' AND pg_has_role(r.oid, relowner, 'USAGE')) $$;

-- Renames the table, and gives its name and its grants to a view. The view reads as the owner, to
-- whom no policy applies. Where one must, the view acts as its caller, and the table keeps its grants.
CREATE OR REPLACE FUNCTION fenceline_guard.add_view(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  binds_owner boolean := fenceline_guard.is_owned_by_component(part);
  invoker boolean := binds_owner OR fenceline_guard.has_own_policies(part);
  definitions text[] := fenceline_guard.definitions_on(part);
  shown text := (SELECT t.shown FROM fenceline_guard.tables t WHERE stored = part);
  is_new boolean := shown IS NULL;
  own pg_class := (SELECT c FROM pg_class c WHERE oid = part);
BEGIN
  PERFORM fenceline_guard.keep_defaults(part);
  IF is_new THEN
    shown := format('%s.%I', own.relnamespace::regnamespace, own.relname);
    EXECUTE format('ALTER TABLE %s RENAME TO %I', part, left(own.relname, 56) || '_stored');
  END IF;
  EXECUTE format('CREATE OR REPLACE VIEW %s WITH (security_invoker = %L) AS SELECT * FROM %s'
    ' WHERE fenceline_guard.is_vouched() OR (SELECT fenceline_guard.open_table(%3$L, %L)) AND %s AND %s; ALTER VIEW %1$s OWNER TO %7$s',
    shown, invoker::text, part, CASE WHEN invoker THEN 'invoker' ELSE 'view' END,
    fenceline_guard.filter_sql('early'), fenceline_guard.filter_sql('late'), own.relowner::regrole);
  -- Without these, SET x = DEFAULT would give null.
  EXECUTE coalesce((SELECT string_agg(format('ALTER VIEW %s ALTER %I %s', shown, attname,
      coalesce('SET DEFAULT ' || pg_get_expr(adbin, adrelid), 'DROP DEFAULT')), ';')
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) AND attgenerated = ''
    WHERE attrelid = part AND attnum > 0 AND NOT attisdropped), '');
  PERFORM fenceline_guard.add_row_cast(shown::regclass, part);
  IF is_new THEN
    PERFORM fenceline_guard.copy_grants(part, shown::regclass);
    EXECUTE format('COMMENT ON VIEW %s IS %L', shown, format('A dump of this view has no rows. Fenceline keeps them in %s, so dump that too.', part));
    EXECUTE array_to_string(definitions, ';');
    IF pg_trigger_depth() = 0 AND NOT own.relispartition THEN
      RAISE WARNING 'the rows of % are now in %; pg_dump --table, pg_get_serial_sequence and replication need that name', shown, part;
    END IF;
  END IF;
  -- The table's own policies did not apply to its owner, and must hide no row from it now.
  IF binds_owner AND NOT own.relforcerowsecurity THEN
    PERFORM fenceline_guard.add_pass(part, 'fenceline_owner');
    EXECUTE format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', part);
  END IF;
  IF invoker THEN
    PERFORM fenceline_guard.copy_grants(shown::regclass, part);
  ELSE
    EXECUTE format('DROP POLICY IF EXISTS fenceline_owner ON %1$s; ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY', part);
    IF is_new THEN
      PERFORM fenceline_guard.copy_grants(NULL, part);
    END IF;
  END IF;
END $$;

-- The tables that the open transactions' migrations have yet to protect. The targets 0 and 1 are the
-- two steps of end_migration, and 2 has what begin_migration found.
CREATE TABLE IF NOT EXISTS fenceline_guard.migrating (target oid NOT NULL);
ALTER TABLE fenceline_guard.migrating REPLICA IDENTITY FULL, ADD IF NOT EXISTS found jsonb;
GRANT SELECT, INSERT, DELETE ON fenceline_guard.migrating TO PUBLIC;

CREATE OR REPLACE FUNCTION fenceline_guard.end_at_commit() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS fenceline_guard.at_commit DEFERRED;
  INSERT INTO fenceline_guard.migrating SELECT 0 WHERE NOT EXISTS (SELECT FROM fenceline_guard.migrating WHERE target = 0);
END $$;

-- Whether a component of version 1 has checked this statement. The planner runs it, as that version
-- expects: it changes the search path to have a statement planned again.
CREATE OR REPLACE FUNCTION fenceline_guard.is_admitted(stored regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RETURN (stored::oid = ANY (nullif(current_setting('fenceline.admitted', true), '')::oid[]) AND stack NOT LIKE E'%\n%SQL%') IS TRUE;
END $$;

-- The other transactions that hold a lock on one of these relations.
CREATE OR REPLACE FUNCTION fenceline_guard.holders_of(relations oid[]) RETURNS TABLE (id text, pid int)
LANGUAGE sql AS $$
  SELECT DISTINCT virtualtransaction, pid FROM pg_locks WHERE relation = ANY (relations) AND granted AND mode <> 'SIReadLock'
    AND pid IS DISTINCT FROM pg_backend_pid() AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) $$;

-- Waits until these have let go. A request for their lock would hold up every later statement meanwhile.
CREATE OR REPLACE FUNCTION fenceline_guard.await_holders(relations oid[], holders text[], give_up timestamptz) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  pids int[];
  is_told boolean := false;
BEGIN
  LOOP
    pids := ARRAY(SELECT pid FROM fenceline_guard.holders_of(relations) WHERE id = ANY (holders));
    EXIT WHEN pids = '{}' OR clock_timestamp() > give_up;
    IF EXISTS (SELECT FROM unnest(pids) AS pid WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))) THEN
      RAISE deadlock_detected USING MESSAGE = format('one of the processes %s holds a table, and waits for this transaction; run it again', pids);
    ELSIF NOT is_told THEN
      RAISE WARNING 'waiting for the transactions of the processes % to end, since they use these tables', pids;
      is_told := true;
    END IF;
    PERFORM pg_sleep(0.1);
  END LOOP;
END $$;

-- The server cancels an autovacuum only for a wait of a whole deadlock_timeout. This one holds up no statement.
CREATE OR REPLACE FUNCTION fenceline_guard.stop_autovacuum(parts regclass[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE coalesce((SELECT string_agg(format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', oid::regclass), ';' ORDER BY oid) FROM pg_class
    WHERE oid = ANY (parts) AND relkind = 'r' AND pg_has_role(relowner, 'USAGE')), '');
END $$;

-- Locks these tables, their plain parents, the tables whose policies read them and the caller's views, outermost first.
-- A component that waited for one while it held another would fail as a deadlock, so this lets go in time, and starts again.
CREATE OR REPLACE FUNCTION fenceline_guard.lock_all(parts regclass[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  callers text := current_setting('lock_timeout');
  give_up timestamptz := clock_timestamp() + nullif(callers::interval, '0');
  let_go timestamptz;
  command text;
  relations oid[];
  holders text[];
  pause float8 := 0.1;
  policed regclass[] := ARRAY(SELECT DISTINCT polrelid FROM pg_depend JOIN pg_policy p ON (classid, objid) = (p.tableoid, p.oid)
    WHERE refclassid = 'pg_class'::regclass AND polrelid <> refobjid
      AND refobjid = ANY (parts || ARRAY(SELECT shown FROM fenceline_guard.tables WHERE stored = ANY (parts))));
BEGIN
  PERFORM fenceline_guard.stop_autovacuum(policed || parts || ARRAY(SELECT fenceline_guard.plain_parents(unnest(parts))));
  LOOP
    relations := ARRAY(WITH RECURSIVE above(id, depth) AS (
        SELECT unnest(parts || ARRAY(SELECT fenceline_guard.plain_parents(unnest(parts))))::oid, 0 UNION SELECT unnest(policed)::oid, 3
        UNION SELECT ev_class, depth + 1 FROM above
          JOIN pg_depend ON (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, id)
          JOIN pg_rewrite r ON r.oid = objid AND ev_class <> id AND depth % 3 < 2)
      SELECT id FROM above JOIN pg_class c ON c.oid = id WHERE pg_has_role(relowner, 'USAGE') ORDER BY depth DESC, relispartition);
    holders := ARRAY(SELECT id FROM fenceline_guard.holders_of(relations));
    BEGIN
      let_go := clock_timestamp() + current_setting('deadlock_timeout')::interval / 2;
      -- LOCK would go on to every table that a view reads. This takes the same lock, and changes nothing.
      FOR command IN SELECT format('ALTER TABLE %s OWNER TO %s', id::regclass, relowner::regrole)
        FROM unnest(relations) WITH ORDINALITY AS listed(id, place) JOIN pg_class c ON c.oid = id ORDER BY place
      LOOP
        PERFORM set_config('lock_timeout', greatest(1, extract(epoch FROM let_go - clock_timestamp()) * 1000)::int::text, true);
        EXECUTE command;
      END LOOP;
      EXIT WHEN set_config('lock_timeout', callers, true) IS NOT NULL;
    EXCEPTION WHEN lock_not_available THEN
      IF clock_timestamp() > give_up THEN
        RAISE;
      END IF;
    END;
    -- See may_sweep.
    PERFORM pg_advisory_xact_lock_shared(2115829762, coalesce(pg_partition_root(part), part)::oid::int) FROM unnest(policed || parts) AS part;
    PERFORM pg_sleep(least(pause, extract(epoch FROM give_up - clock_timestamp()))), fenceline_guard.await_holders(relations, holders, give_up);
    pause := least(2 * pause, 2);
  END LOOP;
END $$;

-- It changes no row. With "rolling", a table that version 1 protected stays open to its components.
-- That spares an upgrade an outage. It is off because those components check less, and only leakproof
-- conditions then use the indexes. Use it while both releases run. See journal/protected-tables.md.
DROP FUNCTION IF EXISTS fenceline_guard.protect(regclass);
CREATE OR REPLACE FUNCTION fenceline_guard.protect(target regclass, rolling boolean DEFAULT false) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  part regclass;
  fault text;
  exempt text := CASE WHEN rolling THEN 'fenceline_guard.is_admitted(%L::regclass)' ELSE 'false' END;
BEGIN
  target := coalesce((SELECT stored FROM fenceline_guard.tables WHERE shown = target), target);
  -- A table that keeps its grants, as add_view decides, can still be read by a policy that stays bound to it.
  PERFORM fenceline_guard.require_own_policies_on(child) FROM fenceline_guard.with_children(target) AS child
  WHERE NOT fenceline_guard.is_owned_by_component(child) AND NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = child);
  IF NOT EXISTS (SELECT FROM pg_attribute JOIN pg_class c ON c.oid = attrelid AND relkind IN ('r', 'p')
                 WHERE attrelid = target AND attname = 'tickets' AND atttypid = 'text[]'::regtype AND attnotnull) THEN
    RAISE 'the table % needs the column "tickets text[] NOT NULL"', target;
  ELSIF rolling AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = 'fenceline') THEN
    RAISE 'the table % was not protected by version 1, so call protect without "rolling"', target;
  ELSIF current_setting('fenceline.migrating', true) = 'on' AND NOT rolling THEN
    PERFORM fenceline_guard.end_at_commit();
    INSERT INTO fenceline_guard.migrating VALUES (target);
    RETURN;
  END IF;
  PERFORM fenceline_guard.lock_all(ARRAY(SELECT fenceline_guard.with_children(target))), fenceline_guard.spare_outdated(ARRAY[target]);
  PERFORM fenceline_guard.require_settled(fenceline_guard.with_children(target));
  IF rolling THEN
    EXECUTE format($t$CREATE OR REPLACE TRIGGER fenceline BEFORE UPDATE ON %s FOR EACH ROW
      WHEN (current_setting('fenceline.update', true) IS DISTINCT FROM 'whole row' AND coalesce(current_setting('fenceline.mode', true), '') = '')
      EXECUTE FUNCTION fenceline_guard.keep_tickets()$t$, target);
  ELSE
    EXECUTE format('DROP TRIGGER IF EXISTS fenceline ON %s', target);
  END IF;
  FOR part IN SELECT fenceline_guard.with_children(target) LOOP
    EXECUTE format('DROP TRIGGER IF EXISTS fenceline_no_patient_data ON %s', part);
    -- A new partition keeps its table's choice if it is ever detached.
    PERFORM fenceline_guard.spare(part, fenceline_guard.is_spared_by_choice(inhparent)) FROM pg_inherits
    WHERE inhrelid = part AND fenceline_guard.is_spared(inhparent) AND NOT fenceline_guard.is_spared(part);
    PERFORM fenceline_guard.add_policy(part, format(exempt, part));
    IF NOT rolling THEN
      PERFORM fenceline_guard.add_view(part);
    END IF;
  END LOOP;
  FOR part IN SELECT fenceline_guard.with_children(target) LOOP
    PERFORM fenceline_guard.add_triggers(part, format(exempt, part)), fenceline_guard.add_definer_check(part), fenceline_guard.date_passes(part);
    fault := coalesce(fenceline_guard.bypass(part),
      (SELECT format('its revoked rows would hold back changes of %s; %s', parent, remedy) FROM fenceline_guard.uncleared_keys(part) LIMIT 1));
    IF fault IS NOT NULL THEN
      RAISE 'cannot protect %: %', part, fault USING ERRCODE = 'FL003';
    END IF;
  END LOOP;
END $$;
