-- Fenceline's functions for one PostgreSQL database, version 3. It is safe to run again.
-- Run it as one transaction. Components that were made for version 2 work with it too.
--
-- The server does not know which tickets are revoked, and the client does not know which rows a
-- statement uses. So a protected table is a view that hides the tickets that the client lists, and
-- reports those of every other row. The client runs the statement again from a savepoint, with a
-- longer list, until no reported ticket is revoked. The result is then that of a purged table.
--
-- A report is a line in an INFO message of state FL100, which no setting suppresses and no rollback
-- takes back. Reports.java says what each line means, and StatementCheck.java is the client.
CREATE SCHEMA IF NOT EXISTS fenceline_guard;
GRANT USAGE ON SCHEMA fenceline_guard TO PUBLIC;
----------------------------------------------------------------------------------------------------
-- How a statement begins, and reports to its client. Its state is in settings that end with the transaction.

-- The mode is one of:
--   early   report each scanned row before the statement's own conditions see it, and again after
--   late    report only the rows that meet the conditions
--   quiet   report no row, since the client checks each row of the result
--   replace the statement is an upsert of whole rows, and reads nothing
-- The others are the text of arrays: the tickets to hide, the lines that the client has from an
-- earlier run, and the options as names and values in turn. RunSettings.java writes them.
CREATE OR REPLACE FUNCTION fenceline_guard.begin_statement(
  mode text, hidden text DEFAULT '{}', known text DEFAULT '{}', options text DEFAULT '{}') RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN set_config('fenceline.mode', mode, true) || set_config('fenceline.page', 'i0' || E'\n', true)
    || set_config('fenceline.options', jsonb_object(options::text[])::text, true)
    || set_config('fenceline.uses', '', true) || set_config('fenceline.baseline', '', true)
    || set_config('fenceline.keys', '', true) || set_config('fenceline.ordered', '', true)
    || set_config('fenceline.parents', '{}', true) || set_config('fenceline.known', known, true)
    || set_config('fenceline.sent', CASE WHEN 'numbered' = ANY (options::text[]) THEN '0' ELSE '' END, true)
    || set_config('fenceline.hidden', hidden, true) IS NOT NULL;
END $$;

-- The server parses a trigger's condition anew for each statement, so a call is the cheapest one.
CREATE OR REPLACE FUNCTION fenceline_guard.is_checked() RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN current_setting('fenceline.mode', true) IN ('early', 'late', 'quiet') IS TRUE;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.option(name text) RETURNS text
LANGUAGE sql STABLE AS $$ SELECT current_setting('fenceline.options')::jsonb ->> name $$;

-- Numbers the messages of a run, so that the client can tell whether it has read them all. A function
-- that catches an error takes the count back, and so a number may come twice.
CREATE OR REPLACE FUNCTION fenceline_guard.send(message text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  sent text := current_setting('fenceline.sent', true);
BEGIN
  IF sent <> '' THEN
    message := '#' || set_config('fenceline.sent', (sent::int + 1)::text, true) || E'\n' || message;
  END IF;
  RAISE INFO USING ERRCODE = 'FL100', MESSAGE = message;
  RETURN true;
END $$;

-- Takes the last number that the client has read, or -1 if one before it was missing.
CREATE OR REPLACE FUNCTION fenceline_guard.require_seen(seen int) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF seen < current_setting('fenceline.sent')::int THEN
    RAISE 'the reports of this statement were not all read, as when the driver fetches a refcursor; return SETOF rows, and pass on every notice'
      USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.stop_large() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'L';
  RAISE 'this statement meets too many rows to report' USING ERRCODE = 'FL003';
END $$;

-- Reports fill pages, and a line is not repeated within one. The first page is sent line by line
-- ("i"), so that a small statement needs no further round trip. Later pages are sent whole ("b"),
-- up to the number that the client allows: a rollback loses the lines that have not been sent.
-- It gives false if a scan has filled all the pages that it may.
CREATE OR REPLACE FUNCTION fenceline_guard.report(line text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  page text := current_setting('fenceline.page');
  number int;
  batched int;
  done boolean;
BEGIN
  line := line || E'\n';
  IF strpos(page, E'\n' || line) > 0 THEN
    RETURN true;
  ELSIF starts_with(page, 'i') THEN
    done := fenceline_guard.send(line);
  END IF;
  page := page || line;
  IF octet_length(page) > 2000 THEN
    number := substr(split_part(page, E'\n', 1), 2)::int + 1;
    batched := fenceline_guard.option('batched_pages');
    done := fenceline_guard.send(CASE WHEN starts_with(page, 'b') THEN page ELSE '' END
      || CASE WHEN number < batched THEN 'B' ELSE '' END);
    -- The driver keeps every message until the statement ends.
    IF number > least(25000, batched + 1000) THEN
      RETURN fenceline_guard.stop_large();
    ELSIF line ~ '^[SR]' AND number > fenceline_guard.option('scanned_pages')::int THEN
      RETURN false;
    END IF;
    page := CASE WHEN number < batched THEN 'b' ELSE 'i' END || number || E'\n';
  END IF;
  RETURN set_config('fenceline.page', page, true) IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.report(kind text, tickets text[]) RETURNS boolean
LANGUAGE sql AS $$ SELECT fenceline_guard.report(kind || array_to_string(tickets, ',', '?')) $$;

CREATE OR REPLACE FUNCTION fenceline_guard.flush() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fenceline_guard.send(current_setting('fenceline.page'));
END $$;
----------------------------------------------------------------------------------------------------
-- Each use of a table, the filters of its rows, and the end of a statement.

-- How many rows this session has stored where they have no tickets. Large objects count.
CREATE OR REPLACE FUNCTION fenceline_guard.plain_writes() RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT current_setting('track_counts')::boolean THEN
    RAISE 'a write cannot be checked while track_counts is off' USING ERRCODE = 'FL003';
  END IF;
  RETURN (SELECT coalesce(sum(pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid)), 0)
    FROM pg_class c WHERE (c.oid >= 16384 OR c.oid = 'pg_largeobject'::regclass) AND relkind IN ('r', 'm')
      AND pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) > 0
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '~fenceline_tickets'));
END $$;

-- The relations on which this transaction holds one of these locks.
CREATE OR REPLACE FUNCTION fenceline_guard.locked(VARIADIC modes text[]) RETURNS oid[]
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = ANY (modes));
END $$;

-- Refuses a statement that no client checks, unless a superuser runs it. Within a function the
-- state is the one that "WHEN OTHERS" does not catch.
CREATE OR REPLACE FUNCTION fenceline_guard.unchecked(stored regclass, nested boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
    RETURN true;
  END IF;
  RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'U';
  RAISE 'the table % may hold revoked rows, and this statement is not checked', stored
    USING ERRCODE = CASE WHEN nested THEN 'P0004' ELSE 'FL003' END,
      HINT = 'Use GuardedDataSource or GuardedTable. Start a migration with SELECT fenceline_guard.begin_migration().';
END $$;

-- No policy binds a table's owner or a superuser, and so none binds a definer function of theirs.
-- This refuses every scan of a stored table within such a function, by whatever SQL. The planner
-- runs it for each scan that it plans, since it is the expression of one of the table's statistics.
-- It cannot tell whether the scan comes from the view, so that is refused too.
CREATE OR REPLACE FUNCTION fenceline_guard.check_definer(stored regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stack text;
BEGIN
  IF pg_has_role(coalesce(nullif(current_setting('role'), 'none')::name, session_user), current_user, 'USAGE')
      OR row_security_active(stored) OR current_setting('fenceline.making_room', true) = 'on' THEN
    RETURN true;
  END IF;
  -- The server itself acts as the owner in ANALYZE, which has no caller, and in a foreign key's trigger.
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF strpos(stack, E'\n') = 0 OR pg_trigger_depth() > 0 AND NOT EXISTS (
      SELECT FROM pg_proc WHERE oid >= 16384 AND prosecdef AND pg_get_userbyid(proowner) = current_user
        AND array_remove(regexp_split_to_array(proname::text COLLATE "default", '\W+'), '') <@ regexp_split_to_array(stack, '\W+')) THEN
    RETURN true;
  END IF;
  RAISE INFO USING ERRCODE = 'FL100', MESSAGE = E'U\nD';
  RAISE 'a SECURITY DEFINER function of % uses %, which cannot be checked; give the function another owner', current_user, stored
    USING ERRCODE = 'P0004', HINT = 'Row security must apply to that owner. Call the function through GuardedDataSource.';
END $$;

-- The names that a parsed view or function uses. To print its SQL would lock its tables, as if they were read.
CREATE OR REPLACE FUNCTION fenceline_guard.names_in(tree text) RETURNS text
LANGUAGE sql STABLE STRICT AS $$
  SELECT concat(CASE WHEN tree ~ ':commandType [2-5] ' THEN 'insert update delete ' END, string_agg(DISTINCT CASE used[1]
    WHEN 'relid' THEN (SELECT quote_ident(relname) FROM pg_class WHERE oid = used[2]::oid)
    ELSE (SELECT quote_ident(proname) || '()' FROM pg_proc WHERE oid = used[2]::oid) END, ' '))
  FROM regexp_matches(tree, '(relid|funcid) (\d+) ', 'g') AS used $$;

-- A function whose effect no rollback undoes, and that this SQL may call, or null. It follows names
-- through functions, views and the triggers of what is written, in any schema.
CREATE OR REPLACE FUNCTION fenceline_guard.lasting_call(statement text) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  sources text[] := ARRAY[statement];
  followed text[] := '{}';
  words name[];
  calls name[];
  lasting text;
BEGIN
  WHILE sources <> '{}' LOOP
    followed := followed || sources;
    SELECT array_agg(word), array_agg(word) FILTER (WHERE token[3] IS NOT NULL) INTO words, calls
    FROM unnest(sources) AS source, regexp_matches(source COLLATE "C", '(?:"([^"\n]+)"|([^\x01-@[-^`{-~][^\x01-#%-/:-@[-^`{-~]*))(\s*\()?', 'g') AS token,
      CAST(coalesce(token[1], lower(token[2])) AS name) AS word;
    SELECT min(proname) FILTER (WHERE provolatile = 'v' AND (proname = 'setval' OR lanispl AND NOT lanpltrusted OR probin ~ '\m(dblink|http|pg_net|pg_background)\M')),
        array_agg(coalesce(fenceline_guard.names_in(prosqlbody::text), prosrc))
          FILTER (WHERE p.oid >= 16384 AND pronamespace <> 'fenceline_guard'::regnamespace) INTO lasting, sources
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE proname = ANY (calls);
    IF lasting IS NOT NULL THEN
      RETURN lasting;
    END IF;
    sources := ARRAY(SELECT unnest(sources)
      UNION SELECT fenceline_guard.names_in(ev_action::text) FROM pg_class v JOIN pg_rewrite ON ev_class = v.oid WHERE relname = ANY (words) AND relkind = 'v' AND v.oid >= 16384
        AND NOT EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = ((left(v.relname, 56) || '_stored')::name, v.relnamespace) AND relrowsecurity)
      UNION SELECT (SELECT quote_ident(proname) FROM pg_proc p WHERE p.oid = tgfoid) || '()' FROM pg_class c JOIN pg_trigger ON tgrelid = c.oid
      WHERE words && '{insert,update,delete,merge}' AND relname = ANY (words || ARRAY(SELECT (left(unnest(words), 56) || '_stored')::name))
        AND NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT starts_with(tgname, '~fenceline_')
        AND (tgtype & 4 <> 0 AND 'insert' = ANY (words) OR tgtype & 8 <> 0 AND 'delete' = ANY (words) OR tgtype & 16 <> 0 AND 'update' = ANY (words))
      EXCEPT SELECT unnest(followed));
  END LOOP;
  RETURN NULL;
END $$;

-- A first run meets revoked rows, so it must be refused before it can pass one to such a function.
CREATE OR REPLACE FUNCTION fenceline_guard.require_undoable() RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  mark text := hashtextextended(current_query(), 0);
  lasting text;
BEGIN
  IF current_setting('fenceline.sent', true) <> '' AND current_setting('fenceline.undoable', true) IS DISTINCT FROM mark THEN
    lasting := fenceline_guard.lasting_call(current_query());
    IF lasting IS NOT NULL THEN
      RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'E' || lasting;
      RAISE 'no rollback undoes a call of %', lasting USING ERRCODE = 'FL003';
    END IF;
    RETURN set_config('fenceline.undoable', mark, true) IS NOT NULL;
  END IF;
  RETURN true;
END $$;

-- Runs once for each use of a table, before its first row. The route is "view", "policy", or
-- "invoker" for a view that leads on to the policy. A call stack with a second line that names SQL,
-- in any language, shows a use within a function, which the statement's plan would not show.
CREATE OR REPLACE FUNCTION fenceline_guard.open_table(stored regclass, route text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  stack text;
  uses text := current_setting('fenceline.uses', true);
  statement text := statement_timestamp();
  number int := 1;
  done boolean;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF coalesce(current_setting('fenceline.mode', true), '') IN ('', 'replace') THEN
    RETURN route = 'policy' AND current_setting('fenceline.mode', true) = 'replace' AND stack NOT LIKE E'%\n%SQL%'
      OR fenceline_guard.unchecked(stored, stack LIKE E'%\n%SQL%');
  ELSIF fenceline_guard.option('refuse') = 'all' THEN
    RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'F';
    RAISE 'there is no lease' USING ERRCODE = 'FL002';
  ELSIF route = 'invoker' AND row_security_active(stored) THEN
    RETURN true;
  END IF;
  done := uses = 'nested' OR fenceline_guard.require_undoable();
  IF current_setting('fenceline.baseline') = ''
      AND (pg_current_xact_id_if_assigned() IS NOT NULL OR fenceline_guard.option('writes') IS NOT NULL) THEN
    done := set_config('fenceline.baseline', fenceline_guard.plain_writes(), true) IS NULL;
  END IF;
  IF stack LIKE E'%\n%SQL%' THEN
    IF uses <> 'nested' THEN
      done := fenceline_guard.send('N');
    END IF;
    -- The planner runs a function that claims to be immutable, and a cached plan keeps its value.
    IF EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND provolatile = 'i' AND strpos(stack, proname) > 0) THEN
      done := fenceline_guard.send('M');
    END IF;
    RETURN set_config('fenceline.uses', 'nested', true) IS NOT NULL;
  ELSIF uses = 'nested' THEN
    RETURN true;
  END IF;
  -- Each statement of a batch starts at a time of its own.
  IF split_part(uses, '#', 1) = statement THEN
    number := split_part(uses, '#', 2)::int + 1;
  END IF;
  RETURN set_config('fenceline.uses', statement || '#' || number, true) IS NOT NULL
    AND fenceline_guard.report('T' || number);
END $$;

-- For a filter that applies in the present mode: the hidden tickets and the known lines, as the
-- keys of an object. A survey is a run whose result is thrown away. About half of its filters pass
-- only the share of their rows that the empty key gives, so that a limit looks further ahead.
CREATE OR REPLACE FUNCTION fenceline_guard.filter_keys(stage text) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
  keys text[];
BEGIN
  IF current_setting('fenceline.mode', true) IN ('early', stage) IS NOT TRUE THEN
    RETURN NULL;
  ELSIF current_setting('fenceline.hidden') = '{}' AND current_setting('fenceline.known') = '{}' THEN
    RETURN '{}';
  END IF;
  keys := current_setting('fenceline.hidden')::text[] || current_setting('fenceline.known')::text[];
  RETURN jsonb_object(keys || ''::text, array_fill(NULL::text, ARRAY[cardinality(keys)])
    || CASE WHEN random() < 0.5 THEN fenceline_guard.option('survey') END);
END $$;

-- The two filters give false for a row to hide. The planner orders a scan's conditions by cost, so
-- the first comes before any that calls a function, and the second after the ordinary ones. An
-- expression that an error has left is slow until the transaction ends, so the stop has its own.
CREATE OR REPLACE FUNCTION fenceline_guard.filter_early(tickets text[], keys jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT COST 0.000001 AS $$
BEGIN
  IF keys ?| tickets THEN
    RETURN false;
  ELSIF fenceline_guard.report('S', tickets) THEN
    RETURN coalesce(random() < (keys ->> '')::float8, true);
  END IF;
  RETURN fenceline_guard.stop_large();
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.filter_late(tickets text[], keys jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT COST 50 AS $$
BEGIN
  IF keys ? ('R' || array_to_string(tickets, ',', '?')) THEN
    RETURN true;
  ELSIF keys ?| tickets THEN
    RETURN false;
  ELSIF fenceline_guard.report('R', tickets) THEN
    RETURN coalesce(random() < (keys ->> '')::float8, true);
  END IF;
  RETURN fenceline_guard.stop_large();
END $$;

-- The names by which a plan could call something that has side effects, or "*" if it needs none.
CREATE OR REPLACE FUNCTION fenceline_guard.report_volatile() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  RAISE INFO USING ERRCODE = 'FL100', MESSAGE = (
    SELECT string_agg(DISTINCT 'V' || CASE WHEN p.oid IN (SELECT oprcode::oid FROM pg_operator UNION SELECT castfunc FROM pg_cast)
      THEN '*' ELSE quote_ident(proname) END, E'\n')
    FROM pg_proc p WHERE provolatile = 'v' AND prorettype <> 'trigger'::regtype
      AND pronamespace <> 'fenceline_guard'::regnamespace);
END $$;

-- Reports each advisory lock that the session holds, and how many times, which only unlocking shows.
-- The transaction holds the lock meanwhile, so the caller must then roll back to its savepoint.
-- Given the lines from before a run was repeated, as JSON, it takes back what both runs added.
CREATE OR REPLACE FUNCTION fenceline_guard.count_locks(before text DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET client_min_messages = error AS $$
DECLARE
  call text;
  held int;
  earlier int;
  done boolean;
BEGIN
  FOR call IN SELECT CASE mode WHEN 'ShareLock' THEN '_shared' ELSE '' END || CASE objsubid
      WHEN 1 THEN format('(%L::int8)', classid::int8 << 32 | objid::int8) ELSE format('(%L::int, %L::int)', classid::int, objid::int) END
    FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()
  LOOP
    EXECUTE 'SELECT pg_advisory_xact_lock' || call;
    held := 0;
    LOOP
      EXECUTE 'SELECT pg_advisory_unlock' || call INTO done;
      EXIT WHEN NOT done;
      held := held + 1;
    END LOOP;
    earlier := CASE WHEN before IS NULL THEN held ELSE coalesce((before::jsonb ->> call)::int, 0) END;
    EXECUTE format('SELECT pg_advisory_lock%s FROM generate_series(1, %s)', call, 2 * earlier - held);
    IF held > 0 THEN
      RAISE INFO USING ERRCODE = 'FL100', MESSAGE = format('A"%s": %s', call, held);
    END IF;
  END LOOP;
END $$;

-- "Used" says that the statement used a protected table, and "copies" that it read rows from one
-- and so must have written no table without tickets.
CREATE OR REPLACE FUNCTION fenceline_guard.end_statement(used boolean, copies boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF used THEN
    -- The driver's own cursors are called C_1 and so on.
    IF EXISTS (SELECT FROM pg_cursor() WHERE is_holdable AND name NOT LIKE 'fenceline\_%'
                 OR NOT is_holdable AND name !~ '^(C_[0-9]+)?$') THEN
      RAISE 'a cursor in SQL cannot be checked; close it, and use setFetchSize' USING ERRCODE = 'FL003';
    END IF;
    used := fenceline_guard.require_replaced();
  END IF;
  -- A write to another server is in no count of this one, and takes no transaction id.
  IF copies AND EXISTS (SELECT FROM pg_foreign_table WHERE ftrelid = ANY ((SELECT fenceline_guard.locked('RowExclusiveLock'))::oid[])) THEN
    RAISE 'this statement reads protected rows in a transaction that writes a foreign table, where a copy would outlive a revoke' USING ERRCODE = 'FL003';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    IF copies AND current_setting('fenceline.baseline') = '' THEN
      RAISE 'run it again, as a statement that writes' USING ERRCODE = 'FL101';
    ELSIF copies AND current_setting('fenceline.baseline') <> fenceline_guard.plain_writes() THEN
      RAISE 'it wrote a table without tickets' USING ERRCODE = 'FL102';
    END IF;
    RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'X';
  END IF;
  RETURN set_config('fenceline.mode', '', true) IS NOT NULL;
END $$;
----------------------------------------------------------------------------------------------------
-- What comes before each statement that writes.

-- The name of a setting for the statement that is writing this table. Another that a trigger or a
-- function runs meanwhile has its own.
CREATE OR REPLACE FUNCTION fenceline_guard.slot(kind text, part regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT 'fenceline.' || kind || '_' || coalesce(pg_partition_root(part), part)::oid::text || '_' || pg_trigger_depth()::text $$;

-- The owner's triggers that a delete (8) or an update (16) of this table fires.
CREATE OR REPLACE FUNCTION fenceline_guard.owners_triggers(part regclass, event int) RETURNS SETOF pg_trigger
LANGUAGE sql STABLE AS $$
  SELECT * FROM pg_trigger WHERE tgrelid IN (part, pg_partition_root(part)) AND (tgrelid = part OR tgoldtable IS NOT NULL)
    AND NOT tgisinternal AND tgtype & event <> 0 AND tgenabled IN ('O', 'A') AND tgname !~ '^~fenceline_' $$;

-- Whether the owner's code would be handed a row that is deleted.
CREATE OR REPLACE FUNCTION fenceline_guard.watches_deletes(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fenceline_guard.owners_triggers(part, 8)) OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = part AND ev_type = '4');
END $$;

-- The same for the old values of a row that is updated. A trigger in PL/pgSQL that never says OLD, as
-- one that sets the time, learns nothing of them.
CREATE OR REPLACE FUNCTION fenceline_guard.reads_old_rows(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fenceline_guard.owners_triggers(part, 16) JOIN pg_proc p ON p.oid = tgfoid
    JOIN pg_language l ON l.oid = prolang WHERE tgoldtable IS NOT NULL OR tgtype & 1 = 1 AND (lanname <> 'plpgsql' OR prosrc ~* '\mold\M'));
END $$;

-- Before each statement that writes. The owner may update and delete in the stored table itself,
-- as foreign keys do. An insert could have come through the view, so it must be part of a migration.
CREATE OR REPLACE FUNCTION fenceline_guard.open_write() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
  stack text;
  source text;
  may_return boolean;
  done boolean;
BEGIN
  IF current_setting('fenceline.mode', true) = 'replace' AND pg_trigger_depth() = 1 THEN
    RETURN NULL;
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  IF NOT fenceline_guard.is_checked() THEN
    IF TG_OP = 'INSERT' AND current_setting('fenceline.migrating', true) IS DISTINCT FROM 'on'
        OR NOT pg_has_role((SELECT relowner FROM pg_class WHERE oid = TG_RELID), 'USAGE')
        -- A foreign key acts as the owner, for a caller whose triggers may be handed revoked rows.
        OR NOT pg_has_role(session_user, current_user, 'USAGE') AND EXISTS (SELECT FROM fenceline_guard.with_children(TG_RELID) AS part,
          fenceline_guard.owners_triggers(part, CASE TG_OP WHEN 'DELETE' THEN 8 ELSE 16 END)) THEN
      done := fenceline_guard.unchecked(TG_RELID, stack LIKE E'%\n%SQL%');
    END IF;
    RETURN NULL;
  ELSIF TG_OP <> 'DELETE' AND fenceline_guard.option('refuse') IS NOT NULL THEN
    RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'F';
    RAISE 'this write could not commit' USING ERRCODE = 'FL002';
  ELSIF stack LIKE E'%\n%SQL%' AND current_setting('fenceline.nested_write', true) IS DISTINCT FROM statement_timestamp()::text THEN
    done := fenceline_guard.send('n');
    done := set_config('fenceline.nested_write', statement_timestamp()::text, true) IS NULL;
  END IF;
  IF TG_OP <> 'DELETE' THEN
    done := set_config(fenceline_guard.slot('proposed', TG_RELID), '', true) || set_config('fenceline.updated_' || pg_trigger_depth(), '', true) IS NULL;
  END IF;
  -- An upsert or a foreign key's action reaches stored rows with no scan of the view.
  done := TG_OP = 'INSERT' OR fenceline_guard.require_undoable();
  IF TG_OP = 'UPDATE' THEN
    done := set_config('fenceline.sets_tickets_' || pg_trigger_depth(), TG_NARGS::text, true) IS NULL;
  END IF;
  IF TG_OP = 'UPDATE' AND TG_NARGS = 0 THEN
    -- An upsert can pass the row that it meets on to another write, unless its text shows no RETURNING.
    source := lower(CASE WHEN stack LIKE E'%\n%SQL%' THEN stack ELSE current_query() END);
    may_return := (strpos(source, 'conflict') > 0 AND strpos(source, 'returning') = 0) IS NOT TRUE;
    done := set_config(fenceline_guard.slot('updating', TG_RELID),
      statement_timestamp()::text || CASE WHEN NOT may_return THEN '' WHEN stack LIKE E'%\n%SQL%' THEN '#q' ELSE '#Q' END, true) IS NULL;
    IF may_return AND current_setting('fenceline.baseline') = '' THEN
      done := set_config('fenceline.baseline', fenceline_guard.plain_writes(), true) IS NULL;
    END IF;
  END IF;
  RETURN NULL;
END $$;

-- The mode "replace" checks nothing, so it may meet only a row whose tickets its commit will check.
CREATE OR REPLACE FUNCTION fenceline_guard.require_same(stored text[], given text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF stored <> given THEN
    RAISE 'this key has a row under other tickets, so the write must be checked' USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;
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
      needed := true;
    END IF;
    IF needed AND fenceline_guard.is_hidden(tickets) THEN
      RAISE foreign_key_violation USING MESSAGE = 'live rows refer to a revoked row';
    END IF;
  END LOOP;
END $$;
----------------------------------------------------------------------------------------------------
-- Which tickets a written row gets.

-- The columns that hold data: not the tickets, nor what the server computes or makes up as a key.
CREATE OR REPLACE FUNCTION fenceline_guard.data_columns(stored regclass, OUT name name, OUT is_key boolean)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT attname, indrelid IS NOT NULL FROM pg_attribute
    LEFT JOIN pg_index ON indrelid = attrelid AND indisprimary AND attnum = ANY (indkey[0:indnkeyatts - 1])
  WHERE attrelid = stored AND attnum > 0 AND NOT attisdropped AND attname <> 'tickets' AND attgenerated = ''
    AND NOT (indrelid IS NOT NULL AND (attidentity <> '' OR EXISTS (
      SELECT FROM pg_attrdef d WHERE (adrelid, adnum) = (attrelid, attnum)
        AND (pg_get_expr(adbin, adrelid) ~ '\m(nextval|random|gen_random_uuid|uuidv[47])"?\(' OR EXISTS (
          SELECT FROM pg_depend JOIN pg_proc p ON (refclassid, refobjid) = (p.tableoid, p.oid)
          WHERE (classid, objid) = (d.tableoid, d.oid) AND provolatile = 'v'))))) $$;

-- What an expression from a plan gives as this type. It is null if the expression needs a column or
-- a subquery, or calls something that may have side effects.
CREATE OR REPLACE FUNCTION fenceline_guard.value_of(expression text, type text, OUT value text)
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  source regtype;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_proc WHERE provolatile = 'v' AND proname = ANY (ARRAY(
      SELECT called[1]::name FROM regexp_matches(regexp_replace(expression, '''[^'']*''', '', 'g'), '([\w$]+)"?\(', 'g') AS called))) THEN
    -- A plan shows a text that is yet to be read as its type, such as an enum's, by a cast that SQL lacks.
    expression := regexp_replace(expression, '(''[^'']*'')(::"?cstring"?)?', '\1', 'g');
    EXECUTE format('SELECT concat(%1$s), pg_typeof(%1$s)', expression) INTO value, source;
    -- No assignment turns a value into one of another kind, such as a number into a boolean.
    IF source = 'unknown'::regtype OR (SELECT count(DISTINCT typcategory) = 1 FROM pg_type WHERE oid IN (source, type::regtype)) THEN
      EXECUTE format('SELECT concat((%s)::%s)', expression, type) INTO value;
    END IF;
  END IF;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception OR integrity_constraint_violation OR feature_not_supported THEN
  value := NULL;
END $$;

-- Whether the statement itself gave every value of an updated row, by the expressions in its plan.
-- Each one that it assigns accounts for one column, and a key may be a constant that it looked for.
CREATE OR REPLACE FUNCTION fenceline_guard.is_given(stored regclass, updated anyelement) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  -- A client of version 2 sends the values of constants.
  assigned text[] := coalesce(fenceline_guard.option('expressions')::text[], ARRAY(SELECT quote_literal(unnest(fenceline_guard.option('assigned')::text[])) || '::text'));
  sought text[] := fenceline_guard.option('sought');
  each record;
  value text;
BEGIN
  <<columns>>
  FOR each IN SELECT name, is_key, atttypid, format_type(atttypid, atttypmod) AS type
    FROM fenceline_guard.data_columns(stored) JOIN pg_attribute ON (attrelid, attname) = (stored, name)
    -- A time takes its now() first, or another column could be put down to that, and the time to a trigger.
    ORDER BY is_key, atttypid NOT IN ('timestamp'::regtype, 'timestamptz'::regtype), attnum
  LOOP
    EXECUTE format('SELECT CASE WHEN num_nonnulls(($1).%1$I) = 1 THEN concat(($1).%1$I) END', each.name) INTO value USING updated;
    CONTINUE WHEN value IS NULL OR each.is_key AND value = ANY (sought);
    FOR place IN 1 .. cardinality(assigned) LOOP
      IF fenceline_guard.value_of(assigned[place], each.type) = value THEN
        assigned := assigned[:place - 1] || assigned[place + 1:];
        CONTINUE columns;
      END IF;
    END LOOP;
    -- A trigger may have set the time. A key may have been sought in another spelling, unless it has only one.
    CONTINUE WHEN value IN (now()::text, localtimestamp::text)
      OR each.atttypid IN ('timestamp'::regtype, 'timestamptz'::regtype) AND value = fenceline_guard.value_of('now()', each.type);
    IF NOT each.is_key OR each.atttypid = ANY ('{int2,int4,int8,text,varchar}'::regtype[])
        OR NOT EXISTS (SELECT FROM unnest(sought) AS constant WHERE fenceline_guard.value_of(quote_literal(constant), each.type) = value) THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
END $$;

-- The row that an upsert proposed, if this update is for that row's conflict. The row that is updated
-- was among the holders of its keys, unless another transaction has only just stored it. The last
-- argument is only a variable of the row's type.
CREATE OR REPLACE FUNCTION fenceline_guard.take_proposed(part regclass, met anyelement, place tid, proposed anyelement) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
  slot text := fenceline_guard.slot('proposed', part);
  noted jsonb := nullif(current_setting(slot, true), '');
  collides boolean;
BEGIN
  IF noted IS NULL OR set_config(slot, '', true) IS NULL OR (noted ->> 'part')::oid <> part THEN
    RETURN NULL;
  END IF;
  proposed := noted ->> 'row';
  collides := noted -> 'holders' @> jsonb_build_array(jsonb_build_object('place', place));
  IF collides IS NOT TRUE THEN
    EXECUTE format('SELECT %s FROM (SELECT ($2).*) AS met', fenceline_guard.collision(part, '$1'))
      INTO collides USING proposed, met;
  END IF;
  RETURN CASE WHEN collides THEN to_jsonb(proposed) END;
END $$;

-- What a row gains by a foreign key's action, or null if this update is none. A null or a default
-- is nobody's data, and nor is a key of a table without tickets. Any other key is the work's data.
CREATE OR REPLACE FUNCTION fenceline_guard.tickets_of_action(part regclass, earlier anyelement, updated anyelement) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
  stack text;
  action text;
  link record;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  action := split_part(stack, E'\n', 3);
  IF action !~ 'UPDATE (ONLY )?".+"\.".+" SET ".+" = (NULL|DEFAULT|\$1).* WHERE \$\d\S* OPERATOR\(' THEN
    RETURN NULL;
  ELSIF action !~ '" = \$1' THEN
    RETURN '{}';
  END IF;
  FOR link IN SELECT * FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND confupdtype = 'c' AND fenceline_guard.is_protected(confrelid)
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = part AND attnum = ANY (conkey) AND to_jsonb(earlier) -> attname::text <> to_jsonb(updated) -> attname::text) LOOP
    IF fenceline_guard.option('work') IS NULL OR fenceline_guard.option('may_be_readers') IS NOT NULL AND NOT earlier.tickets @> fenceline_guard.option('work')::text[] THEN
      RAISE 'the foreign key % would give rows of % a new key without its tickets; insert the row with the new key, move these rows to it with SET tickets = tickets || ?, and delete the old one',
        quote_ident(link.conname), part USING ERRCODE = 'FL003';
    END IF;
    RETURN fenceline_guard.option('work');
  END LOOP;
  RETURN '{}';
END $$;

-- Keeps a row under the tickets of all the data in it, old and new, and reports them.
CREATE OR REPLACE FUNCTION fenceline_guard.write_tickets() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
  updating text := current_setting(fenceline_guard.slot('updating', TG_RELID), true);
  may_upsert boolean := starts_with(updating, statement_timestamp()::text);
  proposed jsonb;
  stack text;
  replaced boolean := false;
  added text[] := '{}';
  from_key text[];
  ticket text;
  done boolean;
BEGIN
  -- Triggers fire in the order of their names, and "~" comes after every letter and digit of ASCII.
  IF current_setting('fenceline.ordered') <> TG_RELID::text THEN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = TG_RELID AND tgtype & 3 = 3 AND tgname > '~fenceline' AND tgname !~ '^~fenceline_') THEN
      RAISE 'a trigger on % would change rows after their tickets are settled; give it an earlier name', TG_TABLE_NAME USING ERRCODE = 'FL003';
    END IF;
    done := set_config('fenceline.ordered', TG_RELID::text, true) IS NULL;
  END IF;
  IF NEW.tickets IS NULL THEN
    RAISE 'this write gives a row of % no tickets; set its column "tickets" to those that its data came under', TG_TABLE_NAME USING ERRCODE = 'FL003';
  ELSIF TG_OP = 'INSERT' THEN
    -- An update that moves a row to another partition ends as an insert of that same row.
    IF (TG_NARGS > 0 AND current_setting('fenceline.updated_' || pg_trigger_depth(), true) = to_jsonb(NEW)::text) IS NOT TRUE THEN
      done := fenceline_guard.report('I', NEW.tickets) AND pg_trigger_depth() > 1 AND fenceline_guard.report('t', NEW.tickets);
      IF may_upsert THEN
        done := set_config(fenceline_guard.slot('proposed', TG_RELID), jsonb_build_object('part', TG_RELID, 'row', NEW::text,
          'holders', nullif(current_setting('fenceline.holders', true), '')::jsonb)::text, true) IS NULL;
      END IF;
    END IF;
    done := set_config('fenceline.holders', '', true) IS NULL;
    RETURN NEW;
  END IF;
  proposed := CASE WHEN may_upsert THEN fenceline_guard.take_proposed(TG_RELID, OLD, OLD.ctid, OLD) END;
  IF proposed IS NOT NULL THEN
    -- An upsert keeps nothing old if it leaves the very row that it would have inserted.
    added := ARRAY(SELECT jsonb_array_elements_text(proposed -> 'tickets'));
    replaced := NEW.tickets = added AND (OLD.tickets = added
      OR NOT EXISTS (SELECT FROM fenceline_guard.data_columns(TG_RELID), to_jsonb(NEW) AS given
                     WHERE given -> name::text <> proposed -> name::text));
  END IF;
  IF fenceline_guard.is_hidden(OLD.tickets) THEN
    IF NOT replaced OR fenceline_guard.reads_old_rows(TG_RELID) THEN
      -- A foreign key's action can reach a revoked row, which stays revoked.
      done := fenceline_guard.require_replaced();
      IF pg_trigger_depth() = 1 OR proposed IS NOT NULL THEN
        done := fenceline_guard.report('C', OLD.tickets);
      ELSIF EXISTS (SELECT FROM fenceline_guard.owners_triggers(TG_RELID, 16)) THEN
        RAISE 'a foreign key would hand a revoked row of % to a trigger; purge that table first', TG_TABLE_NAME USING ERRCODE = 'FL003';
      END IF;
      NEW.tickets := OLD.tickets;
      RETURN NEW;
    END IF;
    done := set_config('fenceline.unreplaced', '', true) IS NULL OR fenceline_guard.report('H');
  ELSE
    done := fenceline_guard.require_not_clearing() AND fenceline_guard.report('C', OLD.tickets);
    IF proposed IS NOT NULL AND (NOT replaced OR OLD.tickets = added) AND strpos(updating, '#') > 0 THEN
      done := fenceline_guard.report(right(updating, 1), OLD.tickets);
    END IF;
    IF proposed IS NOT NULL AND NOT added @> OLD.tickets THEN
      done := fenceline_guard.reads_old_rows(TG_RELID) AND fenceline_guard.report('o', OLD.tickets);
    END IF;
  END IF;
  from_key := CASE WHEN proposed IS NULL AND pg_trigger_depth() > 1 AND NEW.tickets = OLD.tickets
    THEN fenceline_guard.tickets_of_action(TG_RELID, OLD, NEW) END;
  IF from_key IS NOT NULL THEN
    added := from_key;
  ELSIF proposed IS NULL AND NEW.tickets = OLD.tickets
      AND (current_setting('fenceline.sets_tickets_' || pg_trigger_depth(), true) = '1' AND fenceline_guard.option('bound') IS NOT NULL) IS NOT TRUE THEN
    -- Too few tickets would let the new values outlive their grant, and a reader's would end the row.
    added := fenceline_guard.option('work');
    IF added IS NULL OR fenceline_guard.option('may_be_readers') IS NOT NULL AND NOT OLD.tickets @> added THEN
      RAISE 'this update of % needs a ticket for its new values; add SET tickets = tickets || ?, or SET tickets = ''{}'' to add none, as for a reader',
        TG_TABLE_NAME USING ERRCODE = 'FL003';
    END IF;
  ELSIF proposed IS NULL AND NOT NEW.tickets @> OLD.tickets AND NEW.tickets <> '{}' THEN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF current_setting('fenceline.sent', true) <> '' AND (stack LIKE E'%\n%SQL%' OR fenceline_guard.option('has_no_plan') IS NOT NULL) THEN
      RAISE 'nothing shows whether this update of % keeps any old value; keep the old tickets with SET tickets = tickets || ?, or replace the row by an upsert, or by an UPDATE that is sent alone',
        TG_TABLE_NAME USING ERRCODE = 'FL003';
    END IF;
    replaced := CASE WHEN fenceline_guard.option('sought') IS NULL THEN NOT fenceline_guard.report('K')
      ELSE fenceline_guard.is_given(TG_RELID, NEW) END;
  END IF;
  IF NOT replaced THEN
    added := NEW.tickets || added;
    NEW.tickets := OLD.tickets;
    FOREACH ticket IN ARRAY added LOOP
      NEW.tickets := CASE WHEN ticket = ANY (NEW.tickets) THEN NEW.tickets ELSE NEW.tickets || ticket END;
    END LOOP;
  END IF;
  IF TG_NARGS > 0 THEN
    done := set_config('fenceline.updated_' || pg_trigger_depth(), to_jsonb(NEW)::text, true) IS NULL;
  END IF;
  done := fenceline_guard.report('W', NEW.tickets) AND pg_trigger_depth() > 1 AND from_key IS NULL AND fenceline_guard.report('t', NEW.tickets);
  RETURN NEW;
END $$;
----------------------------------------------------------------------------------------------------
-- Finding the rows that hold a new row's keys.

-- The condition for a row that a new one collides with, on any unique index or exclusion constraint.
CREATE OR REPLACE FUNCTION fenceline_guard.collision(stored regclass, new_row text) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog AS $$
  WITH source AS (
    -- A trigger's row lacks its generated columns.
    SELECT format('(SELECT %s FROM (SELECT (%s).*) AS n) AS n', string_agg(format('%s AS %I',
      CASE WHEN attgenerated = '' THEN quote_ident(attname)
        ELSE format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)) END, attname), ', '), new_row) AS sql
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = stored AND attnum > 0 AND NOT attisdropped),
  keys AS (
    SELECT format('(%s AND %s)', predicate, string_agg(format(
      CASE WHEN indnullsnotdistinct THEN '((%1$s) %2$s %3$s (SELECT %1$s FROM %4$s WHERE %5$s)'
          ' OR (%1$s) IS NULL AND (SELECT (%1$s) IS NULL FROM %4$s WHERE %5$s))'
        ELSE '(%1$s) %2$s %3$s (SELECT %1$s FROM %4$s WHERE %5$s)' END,
      pg_get_indexdef(indexrelid, k, true), 'COLLATE ' || nullif(indcollation[k - 1], 0)::regcollation,
      format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname), source.sql, predicate), ' AND ')) AS sql
    FROM source, pg_index
      CROSS JOIN coalesce(pg_get_expr(indpred, indrelid), 'true') AS predicate
      CROSS JOIN generate_series(1, indnkeyatts) AS k
      JOIN pg_opclass class ON class.oid = indclass[k - 1]
      JOIN pg_operator operator ON operator.oid = coalesce(
        (SELECT conexclop[k] FROM pg_constraint WHERE conindid = indexrelid AND conrelid = indrelid AND conexclop IS NOT NULL),
        (SELECT amopopr FROM pg_amop WHERE (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)))
    WHERE indrelid = stored AND (indisunique OR indisexclusion)
    GROUP BY indexrelid, predicate)
  SELECT coalesce(string_agg(sql, ' OR '), 'false') FROM keys $$;

CREATE OR REPLACE FUNCTION fenceline_guard.holders_query(stored regclass, new_row text) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog AS $$
  SELECT fenceline_guard.places_query(stored, fenceline_guard.collision(stored, new_row)) $$;

-- Differs once a table has other keys than its trigger was written for.
CREATE OR REPLACE FUNCTION fenceline_guard.keys_of(stored regclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT split_part(pg_get_indexdef(indexrelid), ' USING ', 2) FROM pg_index
    WHERE indrelid = stored AND (indisunique OR indisexclusion) ORDER BY 1);
END $$;

-- Looks up a table's links once for a run of its rows, and says whether its keys are still these.
CREATE OR REPLACE FUNCTION fenceline_guard.look_up_keys(part regclass, known text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN set_config('fenceline.parents', ARRAY(SELECT fenceline_guard.places_query(other, condition)
      FROM fenceline_guard.links(part, true) WHERE is_protected)::text, true) IS NOT NULL
    AND set_config('fenceline.keys', CASE WHEN fenceline_guard.keys_of(part) = known THEN part::oid::text ELSE '' END, true) <> '';
END $$;
----------------------------------------------------------------------------------------------------
-- Which tables are protected, and which are declared to hold no patient data.

-- Each protected table, and its view unless it has none yet. To replace it would deadlock with its readers.
DO $$ BEGIN IF to_regclass('fenceline_guard.tables') IS NULL THEN
CREATE VIEW fenceline_guard.tables AS
  SELECT polrelid::regclass AS stored, (
    SELECT DISTINCT ev_class::regclass FROM pg_depend on_table
      JOIN pg_depend on_filter USING (classid, objid) JOIN pg_rewrite r ON r.oid = objid
    WHERE classid = 'pg_rewrite'::regclass AND (on_table.refclassid, on_table.refobjid) = ('pg_class'::regclass, polrelid)
      AND (on_filter.refclassid, on_filter.refobjid) = ('pg_proc'::regclass, 'fenceline_guard.open_table'::regproc)) AS shown
  FROM pg_policy WHERE polname = 'fenceline';
END IF; END $$;
GRANT SELECT ON fenceline_guard.tables TO PUBLIC;

-- Which of a result's columns, given by their places and origins, are a protected table's tickets.
CREATE OR REPLACE FUNCTION fenceline_guard.ticket_columns(places int[], relations oid[], numbers int[]) RETURNS SETOF int
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  each record;
BEGIN
  FOR each IN SELECT place, relation, relkind FROM unnest(places, relations, numbers) AS result(place, relation, number)
    JOIN pg_attribute ON (attrelid, attnum, attname) = (relation, number, 'tickets') JOIN pg_class c ON c.oid = relation
  LOOP
    IF EXISTS (SELECT FROM fenceline_guard.tables WHERE each.relation IN (stored, shown)) THEN
      RETURN NEXT each.place;
    ELSIF each.relkind IN ('r', 'p') THEN
      RAISE '% is not protected; see fenceline_guard.protect', each.relation::regclass USING ERRCODE = 'FL003';
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.with_children(target regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tree(id) AS (SELECT target::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
  SELECT id::regclass FROM tree $$;

-- The statistics that have the planner call check_definer for a table, or null.
CREATE OR REPLACE FUNCTION fenceline_guard.definer_check_on(part regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format('%s.%I', stxnamespace::regnamespace, stxname) FROM pg_statistic_ext s
    JOIN pg_depend ON (classid, objid, refclassid) = (s.tableoid, s.oid, 'pg_proc'::regclass)
  WHERE stxrelid = part AND refobjid = 'fenceline_guard.check_definer'::regproc $$;

-- Why the rows of a stored table could be read unchecked, or null.
CREATE OR REPLACE FUNCTION fenceline_guard.bypass(target regclass) RETURNS text
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE above(id, filtered) AS (
    SELECT target::oid, false
    UNION SELECT ev_class, filtered OR ev_class IN (SELECT shown FROM fenceline_guard.tables WHERE stored = target AND shown IS NOT NULL)
    FROM above JOIN pg_depend ON (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, id)
      JOIN pg_rewrite r ON r.oid = objid)
  SELECT CASE relkind WHEN 'm' THEN format('the materialized view %s holds a copy of its rows; drop it', id::regclass)
    ELSE format('the view %s or a rule on it shows its rows unchecked; define it over the protected name', id::regclass) END
  FROM above JOIN pg_class c ON c.oid = id
  WHERE id <> target AND (relkind = 'm' OR NOT filtered AND EXISTS (SELECT FROM pg_class t, pg_roles o
    WHERE t.oid = target AND o.oid = c.relowner AND (rolsuper OR rolbypassrls OR NOT t.relforcerowsecurity AND pg_has_role(o.oid, t.relowner, 'USAGE'))))
  UNION ALL SELECT format('the function %s is bound to it, and would read it unchecked; create it again', objid::regprocedure)
  FROM pg_depend WHERE (classid, refclassid, refobjid) = ('pg_proc'::regclass, 'pg_class'::regclass, target)
  UNION ALL SELECT 'nothing keeps definer functions from its rows; call fenceline_guard.protect again'
  WHERE fenceline_guard.definer_check_on(target) IS NULL
  UNION ALL SELECT format('its rows can be read through %s, which is not protected', inhparent::regclass)
  FROM pg_inherits WHERE inhrelid = target AND inhparent NOT IN (SELECT stored FROM fenceline_guard.tables)
  UNION ALL SELECT format('its child %s is not protected; call fenceline_guard.protect again', inhrelid::regclass)
  FROM pg_inherits WHERE inhparent = target AND inhrelid NOT IN (SELECT stored FROM fenceline_guard.tables)
  LIMIT 1 $$;

CREATE OR REPLACE FUNCTION fenceline_guard.is_protected(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = part AND tgname = '~fenceline_tickets');
END $$;

-- A declaration is a trigger that never fires, so that it is renamed, dumped and dropped with its table.
CREATE OR REPLACE FUNCTION fenceline_guard.declare_no_patient_data(VARIADIC targets regclass[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  part regclass;
BEGIN
  FOR part IN SELECT fenceline_guard.with_children(unnest(targets)) LOOP
    IF fenceline_guard.is_protected(part) OR (SELECT relkind NOT IN ('r', 'p', 'f') FROM pg_class WHERE oid = part) THEN
      RAISE '% is protected, or is not a table', part;
    END IF;
    EXECUTE format('CREATE OR REPLACE TRIGGER fenceline_no_patient_data AFTER DELETE ON %1$s FOR EACH STATEMENT WHEN (false)'
      ' EXECUTE FUNCTION pg_catalog.suppress_redundant_updates_trigger(); ALTER TABLE ONLY %1$s DISABLE TRIGGER fenceline_no_patient_data', part);
    PERFORM fenceline_guard.add_parents_triggers(conrelid) FROM pg_constraint WHERE confrelid = part AND contype = 'f';
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.is_declared(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (part, pg_partition_root(part)) AND tgname = 'fenceline_no_patient_data');
END $$;

-- The tables that can take no write under a ticket, and the components' roles that may write them.
CREATE OR REPLACE VIEW fenceline_guard.undeclared AS
  SELECT c.oid::regclass AS name, ARRAY(SELECT rolname::text FROM pg_roles r WHERE rolconfig @> '{log_parameter_max_length=0}'
    AND (has_any_column_privilege(r.oid, c.oid, 'INSERT, UPDATE') OR has_table_privilege(r.oid, c.oid, 'DELETE')) ORDER BY 1) AS writers
  FROM pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'f') AND NOT relispartition AND relpersistence <> 't'
    AND relnamespace <> (SELECT n.oid FROM pg_namespace n WHERE nspname = 'fenceline_guard')
    AND NOT fenceline_guard.is_protected(c.oid) AND NOT fenceline_guard.is_declared(c.oid);
GRANT SELECT ON fenceline_guard.undeclared TO PUBLIC;

-- Before a commit under tickets, and after its deferred triggers. Its locks show what it has written,
-- by whatever SQL. A table that it has made has another lock, and large objects have theirs when read too.
CREATE OR REPLACE FUNCTION fenceline_guard.require_declared() RETURNS boolean
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  written oid[] := ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND (mode = 'RowExclusiveLock' AND relation >= 16384
    OR mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND fenceline_guard.rows_written(relation) > 0));
  names text := (SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE oid = ANY (written)
    AND CASE WHEN oid >= 16384 AND relkind IN ('r', 'f', 'm') THEN NOT fenceline_guard.is_protected(oid) AND NOT fenceline_guard.is_declared(oid) END);
BEGIN
  IF 'pg_largeobject'::regclass = ANY (written) THEN
    RAISE 'a large object has no tickets, and would outlive a revoke; store the value as bytea or text' USING ERRCODE = 'FL003';
  ELSIF names IS NOT NULL THEN
    RAISE 'this transaction has tickets and writes %, where a copy would outlive a revoke; protect it, or have its owner call fenceline_guard.declare_no_patient_data, or drop a temporary table before the commit',
      names USING ERRCODE = 'FL003';
  END IF;
  RETURN true;
END $$;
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

-- Views and SQL functions are bound to a relation, and not to its name. Running these after another
-- relation has taken the name binds them to that one.
CREATE OR REPLACE FUNCTION fenceline_guard.definitions_on(target regclass) RETURNS text[]
LANGUAGE sql STABLE AS $$
  SELECT ARRAY(
    SELECT format('CREATE OR REPLACE VIEW %s %s AS %s', ev_class::regclass,
      'WITH (' || array_to_string(reloptions, ',') || ')', pg_get_viewdef(ev_class))
    FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class AND relkind = 'v'
    WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, target) AND ev_class <> target
    UNION SELECT pg_get_functiondef(objid) FROM pg_depend
    WHERE (classid, refclassid, refobjid) = ('pg_proc'::regclass, 'pg_class'::regclass, target)) $$;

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
  IF NOT (SELECT relrowsecurity FROM pg_class WHERE oid = part) THEN
    EXECUTE format('DROP POLICY IF EXISTS fenceline_all_rows ON %1$s; CREATE POLICY fenceline_all_rows ON %1$s USING (true);'
      ' ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY', part);
  END IF;
  -- A row that is being written has no place yet, and the triggers see to it.
  EXECUTE format($p$DROP POLICY IF EXISTS fenceline ON %1$s; CREATE POLICY fenceline ON %1$s AS RESTRICTIVE
    USING (CASE WHEN ctid = '(4294967295,0)' OR current_setting('fenceline.making_room', true) = 'on' OR %3$s THEN true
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
  checked text := 'fenceline_guard.is_checked()';
  handler text;
  owner regrole;
  key_changed text;
BEGIN
  EXECUTE format($t$CREATE OR REPLACE TRIGGER "~fenceline_open" BEFORE INSERT OR UPDATE OR DELETE ON %1$s
      FOR EACH STATEMENT %3$s EXECUTE FUNCTION fenceline_guard.open_write();
    CREATE OR REPLACE TRIGGER "~fenceline_sets" BEFORE UPDATE OF tickets ON %1$s
      FOR EACH STATEMENT WHEN (%2$s) EXECUTE FUNCTION fenceline_guard.open_write('tickets')$t$,
    part, checked, 'WHEN (NOT ' || nullif(exempt, 'false') || ')');
  -- A partition takes its row triggers from its parent.
  SELECT format('%s.%I', relnamespace::regnamespace, left(relname, 50) || '_make_room'), relowner INTO handler, owner
  FROM pg_class WHERE oid = part AND NOT relispartition;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  EXECUTE format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER'
    ' SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS %L', handler, format($b$
    #variable_conflict use_column
    DECLARE
      holders jsonb;
      before text := coalesce(current_setting('fenceline.making_room', true), '');
      done text;
    BEGIN
      -- A foreign key's action can reach a revoked row, which needs no room.
      IF TG_OP = 'UPDATE' THEN
        IF fenceline_guard.is_hidden(OLD.tickets) THEN
          RETURN NEW;
        END IF;
      END IF;
      done := set_config('fenceline.making_room', 'on', true);
      IF TG_NARGS > 0 THEN
        -- A parent that has been protected since has a trigger of its own, which knows its tickets.
        PERFORM fenceline_guard.release(TG_RELID, OLD, OLD.ctid, '{}') WHERE NOT fenceline_guard.is_protected(TG_RELID);
      ELSIF TG_OP = 'DELETE' THEN
        PERFORM fenceline_guard.release(TG_RELID, OLD, OLD.ctid, OLD.tickets);
      ELSIF current_setting('fenceline.keys') = TG_RELID::text OR fenceline_guard.look_up_keys(TG_RELID, %L) THEN
        holders := (%s);
      ELSE
        EXECUTE fenceline_guard.holders_query(TG_RELID, '$1') INTO holders USING NEW;
      END IF;
      IF TG_OP <> 'DELETE' AND (holders IS NOT NULL OR current_setting('fenceline.parents') <> '{}') THEN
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
      FOR EACH ROW WHEN (%2$s AND (%4$s)) EXECUTE FUNCTION %3$s()$t$, part, checked, handler, coalesce(key_changed, 'false'),
    (SELECT '''partitioned''' FROM pg_class WHERE oid = part AND relkind = 'p'));
  PERFORM fenceline_guard.add_parents_triggers(part);
END $$;

-- The tables without tickets whose rows this table's can hold back, if the caller may give them triggers.
CREATE OR REPLACE FUNCTION fenceline_guard.plain_parents(part regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  SELECT DISTINCT confrelid::regclass FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND conparentid = 0 AND confdeltype IN ('a', 'r')
    AND NOT fenceline_guard.is_protected(confrelid) AND has_table_privilege(confrelid, 'TRIGGER') $$;

-- Has each delete from those tables first clear this one's revoked rows out of its way. The triggers
-- go with this table's function, when a migration drops that.
CREATE OR REPLACE FUNCTION fenceline_guard.add_parents_triggers(part regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE coalesce((SELECT string_agg(format($t$CREATE OR REPLACE TRIGGER %I BEFORE DELETE ON %s FOR EACH ROW
      WHEN (current_setting('fenceline.mode', true) IN ('early', 'late')) EXECUTE FUNCTION %s('parent')$t$,
      '~fenceline_for_' || left(md5(format('%s.%s', relnamespace::regnamespace, relname)), 8), parent, tgfoid::regproc), ';')
    FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid, fenceline_guard.plain_parents(part) AS parent
    WHERE (tgrelid, tgname) = (part, '~fenceline_insert') AND has_function_privilege(tgfoid, 'EXECUTE')), '');
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.has_own_policies(part regclass) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT polname::text FROM pg_policy WHERE polrelid = part AND polname <> 'fenceline_owner' ORDER BY 1) <> '{fenceline,fenceline_all_rows}' $$;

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
    ' WHERE (SELECT fenceline_guard.open_table(%3$L, %L)) AND %s AND %s; ALTER VIEW %1$s OWNER TO %7$s',
    shown, invoker::text, part, CASE WHEN invoker THEN 'invoker' ELSE 'view' END,
    fenceline_guard.filter_sql('early'), fenceline_guard.filter_sql('late'), own.relowner::regrole);
  -- Without these, SET x = DEFAULT would give null.
  EXECUTE coalesce((SELECT string_agg(format('ALTER VIEW %s ALTER %I %s', shown, attname,
      coalesce('SET DEFAULT ' || pg_get_expr(adbin, adrelid), 'DROP DEFAULT')), ';')
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) AND attgenerated = ''
    WHERE attrelid = part AND attnum > 0 AND NOT attisdropped), '');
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
    EXECUTE format('DROP POLICY IF EXISTS fenceline_owner ON %1$s; CREATE POLICY fenceline_owner ON %1$s TO %2$s USING (true);'
      ' ALTER TABLE %1$s FORCE ROW LEVEL SECURITY', part, own.relowner::regrole);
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

-- Locks these tables, their plain parents and the caller's views, outermost first. A component that waited for
-- one while it held another would fail as a deadlock, so this lets go in time, and starts again.
CREATE OR REPLACE FUNCTION fenceline_guard.lock_all(parts regclass[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  callers text := current_setting('lock_timeout');
  give_up timestamptz := clock_timestamp() + nullif(callers::interval, '0');
  let_go timestamptz;
  command text;
BEGIN
  LOOP
    BEGIN
      let_go := clock_timestamp() + current_setting('deadlock_timeout')::interval / 2;
      -- LOCK would go on to every table that a view reads. This takes the same lock, and changes nothing.
      FOR command IN WITH RECURSIVE above(id, depth) AS (
          SELECT unnest(parts || ARRAY(SELECT fenceline_guard.plain_parents(unnest(parts))))::oid, 0 UNION SELECT ev_class, depth + 1 FROM above
            JOIN pg_depend ON (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, id)
            JOIN pg_rewrite r ON r.oid = objid AND ev_class <> id AND depth < 2)
        SELECT format('ALTER TABLE %s OWNER TO %s', id::regclass, relowner::regrole) FROM above JOIN pg_class c ON c.oid = id
        WHERE pg_has_role(relowner, 'USAGE') ORDER BY depth DESC, relispartition
      LOOP
        PERFORM set_config('lock_timeout', greatest(1, extract(epoch FROM let_go - clock_timestamp()) * 1000)::int::text, true);
        EXECUTE command;
      END LOOP;
      EXIT WHEN set_config('lock_timeout', callers, true) IS NOT NULL;
    EXCEPTION WHEN lock_not_available THEN
      IF clock_timestamp() > give_up THEN
        RAISE;
      END IF;
      PERFORM pg_sleep(0.1);
    END;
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
  PERFORM fenceline_guard.lock_all(ARRAY(SELECT fenceline_guard.with_children(target)));
  IF rolling THEN
    EXECUTE format($t$CREATE OR REPLACE TRIGGER fenceline BEFORE UPDATE ON %s FOR EACH ROW
      WHEN (current_setting('fenceline.update', true) IS DISTINCT FROM 'whole row' AND coalesce(current_setting('fenceline.mode', true), '') = '')
      EXECUTE FUNCTION fenceline_guard.keep_tickets()$t$, target);
  ELSE
    EXECUTE format('DROP TRIGGER IF EXISTS fenceline ON %s', target);
  END IF;
  FOR part IN SELECT fenceline_guard.with_children(target) LOOP
    EXECUTE format('DROP TRIGGER IF EXISTS fenceline_no_patient_data ON %s', part);
    PERFORM fenceline_guard.add_policy(part, format(exempt, part));
    IF NOT rolling THEN
      PERFORM fenceline_guard.add_view(part);
    END IF;
  END LOOP;
  FOR part IN SELECT fenceline_guard.with_children(target) LOOP
    PERFORM fenceline_guard.add_triggers(part, format(exempt, part)), fenceline_guard.add_definer_check(part);
    fault := fenceline_guard.bypass(part);
    IF fault IS NOT NULL THEN
      RAISE 'cannot protect %: %', part, fault USING ERRCODE = 'FL003';
    END IF;
  END LOOP;
END $$;
----------------------------------------------------------------------------------------------------
-- Migrations.

CREATE OR REPLACE FUNCTION fenceline_guard.rows_written(part oid) RETURNS int8
LANGUAGE sql AS $$ SELECT pg_stat_get_xact_tuples_inserted(part) + pg_stat_get_xact_tuples_updated(part) $$;

-- Differs once this session has changed a table's rows, or has emptied it.
CREATE OR REPLACE FUNCTION fenceline_guard.change_mark(part oid) RETURNS text
LANGUAGE sql AS $$
  SELECT concat(fenceline_guard.rows_written(part) + pg_stat_get_xact_tuples_deleted(part), pg_relation_size(part) > 0) $$;

-- What a migration's end compares with: each table's writes, the scans of each protected table that
-- has rows, and the names and the grants of those that it opens. The counts include earlier transactions'.
CREATE OR REPLACE FUNCTION fenceline_guard.before_migration(parts regclass[]) RETURNS jsonb
LANGUAGE sql AS $$
  SELECT jsonb_build_object(
    'writes', (SELECT jsonb_object_agg(oid, fenceline_guard.rows_written(oid)) FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm')),
    'scans', (SELECT coalesce(jsonb_object_agg(id, pg_stat_get_xact_numscans(id)), '{}') FROM fenceline_guard.tables,
      LATERAL (SELECT stored::oid UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid = stored) AS scanned(id) WHERE pg_relation_size(stored) > 0),
    'published', (SELECT coalesce(jsonb_object_agg(part::oid, fenceline_guard.change_mark(part)), '{}') FROM unnest(parts) AS part
      WHERE EXISTS (SELECT FROM pg_publication_tables WHERE to_regclass(format('%I.%I', schemaname, tablename)) IN (part, pg_partition_root(part)))),
    'names', ARRAY(SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM fenceline_guard.tables JOIN pg_class c ON c.oid = shown WHERE stored = ANY (parts)),
    'grants', ARRAY(SELECT jsonb_build_object('part', c.oid, 'grantee', grantee, 'privilege', privilege_type, 'was_shown', has_table_privilege(grantee, shown, privilege_type))
      FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored, aclexplode(relacl) WHERE stored = ANY (parts) AND grantee NOT IN (0, relowner))) $$;

-- Makes these protected tables, or all of the caller's, plain tables under their own names until
-- the transaction commits. It holds their locks, so no other session sees them like that.
CREATE OR REPLACE FUNCTION fenceline_guard.begin_migration(VARIADIC targets regclass[] DEFAULT '{}') RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  each record;
  definitions text[];
  command text;
  parts regclass[] := ARRAY(SELECT stored FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored
    WHERE shown IS NOT NULL AND CASE WHEN targets = '{}' THEN pg_has_role(relowner, 'USAGE') ELSE stored IN (
      SELECT fenceline_guard.with_children(stored) FROM fenceline_guard.tables WHERE shown = ANY (targets)) END);
BEGIN
  PERFORM fenceline_guard.lock_all(parts), set_config('fenceline.migrating', 'on', true), fenceline_guard.end_at_commit();
  INSERT INTO fenceline_guard.migrating VALUES (2, fenceline_guard.before_migration(parts));
  FOR each IN
    SELECT t.*, v.relname, ARRAY(SELECT polname::text FROM pg_policy WHERE polrelid = stored) AS policies, fenceline_guard.purger_of(stored) AS purger,
      coalesce(pg_partition_root(stored), stored) = stored AS is_root
    FROM fenceline_guard.tables t JOIN pg_class v ON v.oid = shown WHERE stored = ANY (parts) ORDER BY stored
  LOOP
    PERFORM fenceline_guard.keep_defaults(each.stored);
    definitions := fenceline_guard.definitions_on(each.shown);
    EXECUTE format('ALTER VIEW %s RENAME TO fenceline_leaving', each.shown);
    EXECUTE format('ALTER TABLE %s RENAME TO %I', each.stored, each.relname);
    EXECUTE array_to_string(definitions, ';');
    PERFORM fenceline_guard.copy_grants(each.shown, each.stored);
    EXECUTE format('DROP VIEW %s; DROP POLICY fenceline ON %s', each.shown, each.stored);
    EXECUTE coalesce('DROP STATISTICS ' || fenceline_guard.definer_check_on(each.stored), '');
    -- Each of these policies stands for a setting that the table lacked before it was protected.
    IF 'fenceline_all_rows' = ANY (each.policies) THEN
      EXECUTE format('DROP POLICY fenceline_all_rows ON %1$s; ALTER TABLE %1$s DISABLE ROW LEVEL SECURITY', each.stored);
    END IF;
    IF 'fenceline_owner' = ANY (each.policies) THEN
      EXECUTE format('DROP POLICY fenceline_owner ON %1$s; ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY', each.stored);
    END IF;
    IF each.is_root THEN
      EXECUTE format('DROP FUNCTION IF EXISTS %s(regclass, jsonb)', each.purger);
    END IF;
    FOR command IN SELECT CASE tgname WHEN '~fenceline_insert' THEN format('DROP FUNCTION %s CASCADE', tgfoid::regprocedure)
        ELSE format('DROP TRIGGER IF EXISTS %I ON %s', tgname, each.stored) END
      FROM pg_trigger WHERE tgrelid = each.stored AND tgname ~ '^~fenceline_' AND tgparentid = 0
    LOOP
      EXECUTE command;
    END LOOP;
    INSERT INTO fenceline_guard.migrating VALUES (each.stored);
  END LOOP;
END $$;

-- The tables that a migration has made with tickets, or has given the name of one that it opened.
CREATE OR REPLACE FUNCTION fenceline_guard.made_by_migration(before jsonb) RETURNS SETOF oid
LANGUAGE sql AS $$
  SELECT c.oid FROM pg_class c
  WHERE c.oid = ANY ((SELECT fenceline_guard.locked('AccessExclusiveLock'))::oid[]) AND relkind IN ('r', 'p') AND relpersistence <> 't'
    AND NOT fenceline_guard.is_protected(c.oid) AND NOT fenceline_guard.is_declared(c.oid)
    AND (before -> 'names' ? format('%s.%I', relnamespace::regnamespace, relname)
      OR NOT before -> 'writes' ? c.oid::text
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'tickets' AND atttypid = 'text[]'::regtype AND attnotnull)
        AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND before -> 'writes' ? inhparent::text AND NOT fenceline_guard.is_protected(inhparent))) $$;

-- Refuses a migration that may have copied protected rows, and gives back the grants on stored tables.
CREATE OR REPLACE FUNCTION fenceline_guard.after_migration(before jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  names text;
BEGIN
  IF EXISTS (SELECT FROM jsonb_each_text(before -> 'scans') WHERE pg_stat_get_xact_numscans(key::oid) <> value::int8) THEN
    names := (SELECT string_agg(oid::regclass::text, ', ') FROM pg_class
      WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence <> 't' AND oid <> 'fenceline_guard.migrating'::regclass
        AND CASE WHEN fenceline_guard.rows_written(oid) <> coalesce((before -> 'writes' ->> oid::text)::int8, 0)
          THEN NOT fenceline_guard.is_protected(oid) AND NOT fenceline_guard.is_declared(oid) END);
  END IF;
  IF names IS NOT NULL THEN
    RAISE 'this migration reads protected rows and writes %, where a copy would outlive a revoke; give it "tickets text[] NOT NULL" and protect it, or call fenceline_guard.declare_no_patient_data',
      names USING ERRCODE = 'FL003';
  END IF;
  names := (SELECT string_agg(stored::text, ', ') FROM jsonb_each_text(before -> 'published') JOIN fenceline_guard.tables ON stored = key::oid
    WHERE fenceline_guard.change_mark(stored) <> value);
  IF names IS NOT NULL THEN
    RAISE 'this migration changes rows of the published table %, which would go out under another name and stop the subscribers; change them under that name, outside begin_migration',
      names USING ERRCODE = 'FL003';
  END IF;
  EXECUTE coalesce((SELECT string_agg(format('GRANT %s ON %s TO %I', privilege, stored, rolname), ';')
    FROM jsonb_to_recordset(before -> 'grants') AS g(part oid, grantee oid, privilege text, was_shown boolean)
      JOIN fenceline_guard.tables ON stored = part JOIN pg_roles r ON r.oid = grantee
    WHERE NOT was_shown OR has_table_privilege(grantee, shown, privilege)), '');
END $$;

-- A table cannot be altered while its deferred triggers wait, so step 0 only queues step 1 behind them.
-- If that runs at once, this is no commit but SET CONSTRAINTS, and the migration goes on.
CREATE OR REPLACE FUNCTION fenceline_guard.end_migration() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
  befores jsonb[];
  targets oid[];
BEGIN
  IF NEW.target = 0 THEN
    DELETE FROM fenceline_guard.migrating WHERE target = 0;
    INSERT INTO fenceline_guard.migrating VALUES (1);
  ELSIF NEW.target = 1 AND pg_trigger_depth() > 1 THEN
    PERFORM fenceline_guard.end_at_commit();
  ELSIF NEW.target = 1 THEN
    befores := ARRAY(SELECT m.found FROM fenceline_guard.migrating m WHERE target = 2);
    targets := ARRAY(SELECT target FROM fenceline_guard.migrating UNION SELECT fenceline_guard.made_by_migration(unnest(befores)));
    PERFORM set_config('fenceline.migrating', '', true);
    DELETE FROM fenceline_guard.migrating;
    -- A table may have been dropped meanwhile, and a parent's protection covers its children.
    PERFORM fenceline_guard.protect(c.oid) FROM pg_class c WHERE c.oid = ANY (targets)
      AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND inhparent = ANY (targets));
    PERFORM fenceline_guard.after_migration(unnest(befores));
  END IF;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'fenceline_guard.migrating'::regclass) THEN
    CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON fenceline_guard.migrating INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION fenceline_guard.end_migration();
  END IF;
END $$;
-- Or a migration that sets session_replication_role would leave its tables open.
ALTER TABLE fenceline_guard.migrating ENABLE ALWAYS TRIGGER at_commit;
----------------------------------------------------------------------------------------------------
-- Unsafe set-ups.

-- For a superuser. The server's log is not guarded, and errors and parameters quote values.
-- It applies to the role's new sessions.
CREATE OR REPLACE FUNCTION fenceline_guard.hide_values(component regrole) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  setting text;
BEGIN
  FOREACH setting IN ARRAY ARRAY[
    'log_min_messages = log', 'log_min_error_statement = panic', 'log_error_verbosity = terse',
    'log_parameter_max_length = 0', 'auto_explain.log_min_duration = -1']
  LOOP
    EXECUTE format('ALTER ROLE %s SET %s', component, setting);
  END LOOP;
  PERFORM fenceline_guard.protect(stored) FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored
  WHERE shown IS NOT NULL AND NOT relforcerowsecurity AND fenceline_guard.is_owned_by_component(stored);
END $$;

----------------------------------------------------------------------------------------------------
-- Unsafe set-ups.

-- These relations, and all that the views among them read.
CREATE OR REPLACE FUNCTION fenceline_guard.beneath(tops oid[]) RETURNS SETOF oid
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE below(id) AS (SELECT unnest(tops) UNION SELECT refobjid FROM below JOIN pg_rewrite r ON ev_class = id
    JOIN pg_depend ON (classid, objid, refclassid) = ('pg_rewrite'::regclass, r.oid, 'pg_class'::regclass))
  SELECT id FROM below $$;

CREATE OR REPLACE FUNCTION fenceline_guard.has_tickets(part regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = part AND attname = 'tickets'
    AND ARRAY[atttypid, typbasetype] && '{text[],varchar[],bpchar[]}'::regtype[]::oid[]) AND NOT fenceline_guard.is_declared(part);
END $$;

-- Why this role may not use a table, or null. It is quick, and leaves out what would take a search.
CREATE OR REPLACE FUNCTION fenceline_guard.quick_fault(part regclass) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  other text;
BEGIN
  IF NOT fenceline_guard.has_tickets(part) THEN
    RETURN (SELECT format('it has no tickets, and its foreign key %I would find revoked rows of %s; protect it, or drop that key', conname, confrelid::regclass)
      FROM pg_constraint WHERE conrelid = part AND contype = 'f' AND fenceline_guard.is_protected(confrelid)
        AND has_any_column_privilege(part, 'INSERT, UPDATE') LIMIT 1);
  ELSIF EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND (rolsuper OR rolbypassrls) OR rolname = session_user AND rolsuper) THEN
    RETURN format('the role %I is a superuser or has BYPASSRLS, so nothing stops its unchecked queries', session_user);
  ELSIF NOT fenceline_guard.is_protected(part) OR NOT EXISTS (SELECT FROM pg_policy JOIN pg_class c ON c.oid = polrelid WHERE polrelid = part AND polname = 'fenceline' AND relrowsecurity)
      OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = part AND starts_with(tgname, '~fenceline_') AND tgenabled IN ('D', 'R')) THEN
    RETURN format('it is not protected, so a plain SELECT can read its revoked rows; give it "tickets text[] NOT NULL", run this release''s protect.sql once, and then as its owner: SELECT fenceline_guard.protect(%L)',
      coalesce((SELECT shown FROM fenceline_guard.tables WHERE stored = part), part));
  ELSIF current_setting('log_min_messages') NOT IN ('log', 'fatal', 'panic') OR current_setting('log_parameter_max_length') <> '0'
      OR current_setting('auto_explain.log_min_duration', true) NOT IN ('-1', '') THEN
    RETURN format('the server would log its values; as a superuser run SELECT fenceline_guard.hide_values(%L), and reconnect', quote_ident(session_user));
  ELSIF current_setting('session_replication_role') = 'replica' THEN
    RETURN 'session_replication_role is replica, so the triggers that keep its tickets would not fire';
  ELSIF NOT row_security_active(part) THEN
    RETURN format('this role has its owner''s rights, so nothing checks its use of %s; give the component a role of its own, or run SELECT fenceline_guard.protect(%L) again',
      part, coalesce((SELECT shown FROM fenceline_guard.tables WHERE stored = part), part));
  END IF;
  other := (SELECT attname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid = part AND attnum > 0 AND 'oid'::regtype IN (atttypid, typbasetype, typelem) LIMIT 1);
  RETURN 'its column ' || quote_ident(other) || ' is for large objects, which have no tickets; make it bytea or text';
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.fault(part regclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
  named regclass := coalesce((SELECT shown FROM fenceline_guard.tables WHERE stored = part), part);
BEGIN
  IF NOT fenceline_guard.has_tickets(part) THEN
    RETURN fenceline_guard.quick_fault(part);
  ELSIF has_any_column_privilege('public', named, 'SELECT, INSERT, UPDATE') THEN
    RETURN 'PUBLIC may use it, and so bypass the guard';
  END IF;
  RETURN coalesce(fenceline_guard.quick_fault(part), fenceline_guard.bypass(part));
END $$;

-- The tables that this role can reach and that have tickets or a fault. "Is usable" is false for one
-- that it reaches only through the owner's views.
CREATE OR REPLACE FUNCTION fenceline_guard.catalog()
RETURNS TABLE (stored oid, shown oid, schema name, name name, stored_name name, is_usable boolean, fault text)
LANGUAGE sql STABLE SET jit = off AS $$
  WITH granted AS MATERIALIZED (
    SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND has_any_column_privilege(oid, 'SELECT, INSERT, UPDATE')),
  reached AS MATERIALIZED (
    SELECT c.oid, relname FROM pg_class c WHERE c.oid IN (SELECT fenceline_guard.beneath(ARRAY(TABLE granted))) AND relkind IN ('r', 'p', 'f')),
  judged AS MATERIALIZED (SELECT *, fenceline_guard.fault(oid) AS fault FROM reached)
  SELECT c.oid, v.oid, nspname, v.relname, c.relname, c.oid IN (TABLE granted) OR v.oid IN (TABLE granted), fault
  FROM judged c LEFT JOIN fenceline_guard.tables t ON t.stored = c.oid
    JOIN pg_class v ON v.oid = coalesce(t.shown, c.oid) JOIN pg_namespace n ON n.oid = v.relnamespace
  WHERE fault IS NOT NULL OR t.stored IS NOT NULL $$;

-- After each checked statement: refuses a transaction that has used an unsafe table, other than to
-- change its schema. The search is made only for a relation that a quick look cannot clear.
CREATE OR REPLACE FUNCTION fenceline_guard.require_safe() RETURNS boolean
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  used oid[];
  written oid[];
  doubtful oid[];
  part regclass;
  fault text;
BEGIN
  SELECT array_agg(relation), array_agg(relation) FILTER (WHERE writes) INTO used, written FROM (
    SELECT relation, bool_or(mode = 'RowExclusiveLock') AS writes FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384
    GROUP BY relation HAVING bool_and(mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock'))) AS locked;
  doubtful := ARRAY(SELECT c.oid FROM pg_class c WHERE c.oid = ANY (used) AND CASE
    WHEN relkind = 'm' THEN true
    WHEN relkind = 'v' THEN (SELECT bool_or(refclassid = 'pg_class'::regclass AND fenceline_guard.is_protected(refobjid))
        AND (NOT bool_or((refclassid, refobjid) = ('pg_proc'::regclass, 'fenceline_guard.open_table'::regproc))
          OR has_any_column_privilege('public', c.oid, 'SELECT, INSERT, UPDATE'))
      FROM (SELECT DISTINCT refclassid, refobjid FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = ('pg_rewrite'::regclass, r.oid) WHERE ev_class = c.oid) AS needed)
    WHEN relkind IN ('r', 'p', 'f') THEN fenceline_guard.quick_fault(c.oid) IS NOT NULL
      OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND fenceline_guard.is_protected(inhrelid) AND NOT fenceline_guard.is_protected(inhparent)) END);
  IF doubtful <> '{}' THEN
    FOR part IN SELECT oid FROM pg_class WHERE oid IN (SELECT fenceline_guard.beneath(doubtful)) AND relkind IN ('r', 'p', 'f') LOOP
      fault := fenceline_guard.fault(part);
      IF fault IS NOT NULL THEN
        RAISE 'cannot guard the table %: %', part, fault USING ERRCODE = 'FL003';
      END IF;
    END LOOP;
  END IF;
  PERFORM fenceline_guard.require_defaults(oid) FROM pg_class WHERE oid = ANY (written) AND relkind = 'v';
  RETURN true;
END $$;
----------------------------------------------------------------------------------------------------
-- Purging.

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
    EXECUTE (SELECT string_agg(format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', tgrelid::regclass, tgname), ';') FROM unnest(watchers));
  END IF;
  SELECT format($q$WITH locked AS MATERIALIZED (
        SELECT t.tableoid AS part, t.ctid AS place, t.tickets FROM %s t JOIN jsonb_to_recordset($1) AS k(%s) ON %s
        WHERE t.tickets && $2 FOR UPDATE OF t SKIP LOCKED)
      SELECT part::regclass, array_agg(place) AS places, array_agg(to_jsonb(locked.*)) AS found FROM locked GROUP BY 1$q$,
    target, string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', '),
    string_agg(format('t.%1$I OPERATOR(%2$s.%3$s) k.%1$I', attname, oprnamespace::regnamespace, oprname), ' AND ')) INTO query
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
