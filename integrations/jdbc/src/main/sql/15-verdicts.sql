----------------------------------------------------------------------------------------------------
-- Verdicts that a client remembers, and how the server vouches for one at each use.
--
-- A verdict on a statement's text rests on a "footing": the relations and functions that its words can
-- name. The client sends a vouching query ahead of the statement. That query locks those relations, and
-- calls vouch, which claims to be immutable and so runs only when the query is planned. The server plans
-- it again whenever one of the relations, the role or the search path has changed, as it does the
-- statement itself. So a footing is looked up once for each change, and never outlives one.

-- Whether the client checks this very statement by itself. Vouching sets the comment that its text starts with.
-- The planner runs this, and so leaves the filters out of such a statement's plan. No other text has that plan.
CREATE OR REPLACE FUNCTION fenceline_guard.is_vouched() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RETURN starts_with(current_query(), nullif(current_setting('fenceline.vouched', true), '')) IS TRUE AND stack NOT LIKE E'%\n%SQL%';
END $$;

-- Whether a function runs no SQL, and has no effect. With "may draw", it may make up a key or read the clock.
CREATE OR REPLACE FUNCTION fenceline_guard.is_harmless(p pg_proc, may_draw boolean) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN p.provolatile = 'v' THEN may_draw AND p.prolang IN (12, 13) AND p.prokind = 'f'
      AND p.proname IN ('nextval', 'random', 'clock_timestamp', 'gen_random_uuid', 'uuid_generate_v4', 'uuidv4', 'uuidv7')
    WHEN p.oid < 16384 THEN strpos(p.proname, '_to_xml') = 0
    ELSE p.provolatile = 'i' AND p.prolang IN (12, 13) AND p.prokind = 'f' END $$;

-- The relations that these words can name.
CREATE OR REPLACE FUNCTION fenceline_guard.nameable(words name[]) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT c.oid FROM pg_class c WHERE relname = ANY (words)
    AND (pg_table_is_visible(c.oid) OR (SELECT nspname = ANY (words) FROM pg_namespace n WHERE n.oid = relnamespace)) ORDER BY 1);
END $$;

-- These relations, with all that their views read, and their partitions and children.
CREATE OR REPLACE FUNCTION fenceline_guard.reached_by(named oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(WITH RECURSIVE below(id) AS (SELECT unnest(named) UNION SELECT unnest(ARRAY(
      SELECT refobjid FROM pg_depend WHERE (classid, refclassid) = ('pg_rewrite'::regclass, 'pg_class'::regclass)
        AND objid = (SELECT r.oid FROM pg_rewrite r WHERE (ev_class, rulename) = (id, '_RETURN'))
      UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM below)
    SELECT id FROM below ORDER BY 1);
END $$;

-- The footing of a text with these words and operators' symbols, which uses the named relations and writes some of
-- them. The digest is null unless the statement can run no code but harmless functions, leaves nothing for
-- its commit to do, and writes either protected tables alone, or declared ones while it reads no protected row.
-- It is volatile, so that it sees the catalog as it is after the wait for the locks.
CREATE OR REPLACE FUNCTION fenceline_guard.footing(words name[], symbols text, named oid[], written oid[],
  OUT digest text, OUT parts oid[], OUT targets oid[], OUT draws boolean)
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  trees text;
  harmless boolean;
BEGIN
  targets := fenceline_guard.reached_by(written);
  parts := fenceline_guard.reached_by(named || ARRAY(SELECT confrelid FROM pg_constraint WHERE conrelid = ANY (targets) AND contype = 'f'));
  -- A stricter level would show the catalog of an old snapshot.
  IF current_setting('transaction_isolation') <> 'read committed' OR 'pg_temp' = ANY (words)
      OR EXISTS (SELECT FROM pg_class WHERE oid = ANY (parts) AND (oid < 16384 OR relkind NOT IN ('r', 'p', 'v', 'S') OR relpersistence = 't'))
      -- IN, LIKE and the like stand for operators.
      OR EXISTS (SELECT FROM pg_proc WHERE (provolatile = 'v' OR oid >= 16384 AND prolang NOT IN (12, 13)) AND oid = ANY (ARRAY(
        SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND strpos(symbols || ' <>= <= !~~*', oprname) > 0
        UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384)))
      -- A domain's checks can change unnoticed.
      OR EXISTS (WITH RECURSIVE made(id) AS (
          SELECT oid FROM pg_type WHERE typname = ANY (words) AND typrelid <> ALL (named)
          UNION SELECT atttypid FROM pg_attribute WHERE attrelid = ANY (targets) AND atttypid >= 16384
          UNION SELECT unnest(typelem || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND atttypid >= 16384))
            FROM made JOIN pg_type t ON t.oid = id)
        SELECT FROM made WHERE id >= 16384 AND (SELECT typtype IN ('d', 'r', 'm') FROM pg_type t WHERE t.oid = id)) THEN
    RETURN;
  END IF;
  trees := (SELECT string_agg(concat(polqual, polwithcheck), '') FROM pg_policy WHERE polrelid = ANY (parts) AND polname <> 'fenceline');
  IF strpos(trees, ':relid ') > 0 THEN
    RETURN;
  ELSIF targets <> '{}' THEN
    IF EXISTS (SELECT FROM pg_class WHERE oid = ANY (targets) AND relkind <> 'v' AND NOT fenceline_guard.is_protected(oid)
          AND (NOT fenceline_guard.is_declared(oid) OR EXISTS (SELECT FROM unnest(parts) AS part WHERE fenceline_guard.is_protected(part))))
        OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = ANY (targets) AND rulename <> '_RETURN')
        OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (targets) AND tgenabled <> 'D' AND (tgdeferrable OR CASE
          WHEN starts_with(tgname, '~fenceline_for_') THEN words && '{update,delete}'
          WHEN NOT tgisinternal THEN NOT starts_with(tgname, '~fenceline_')
          ELSE (SELECT confrelid = tgrelid AND (tgtype & 8 <> 0 AND 'delete' = ANY (words) AND confdeltype NOT IN ('a', 'r')
            OR tgtype & 16 <> 0 AND 'update' = ANY (words) AND confupdtype NOT IN ('a', 'r')) FROM pg_constraint k WHERE k.oid = tgconstraint) END)) THEN
      RETURN;
    END IF;
    trees := concat(trees, (SELECT string_agg(adbin::text, '') FROM pg_attrdef WHERE adrelid = ANY (targets)),
      (SELECT string_agg(conbin::text, '') FROM pg_constraint WHERE conrelid = ANY (targets)));
  END IF;
  trees := concat(trees, (SELECT string_agg(ev_action::text, '') FROM pg_rewrite r WHERE ev_class = ANY (parts) AND 'fenceline_guard.open_table'::regproc <> ALL (ARRAY(
    SELECT refobjid FROM pg_depend WHERE (classid, objid) = ('pg_rewrite'::regclass, r.oid)))));
  SELECT bool_and(fenceline_guard.is_harmless(p, true)), bool_or(provolatile = 'v') IS TRUE INTO harmless, draws FROM pg_proc p
  WHERE oid = ANY (ARRAY(SELECT used[1]::oid FROM regexp_matches(trees, '(?:funcid|fnoid) (\d+) ', 'g') AS used
    -- Any word may be a call, since a function of one argument can be called as if it were a column.
    UNION ALL SELECT f.oid FROM pg_proc f WHERE proname = ANY (words) AND prorettype <> 'trigger'::regtype AND 'internal'::regtype <> ALL (proargtypes)
      AND (pg_function_is_visible(f.oid) OR (SELECT nspname = ANY (words) FROM pg_namespace n WHERE n.oid = pronamespace))));
  IF harmless IS NOT FALSE AND strpos(trees, '{COERCETODOMAIN') = 0 AND fenceline_guard.require_safe_use(parts, targets) THEN
    digest := encode(sha256(convert_to(concat_ws(';', current_user,
      ARRAY(SELECT (id, id::regclass) FROM unnest(fenceline_guard.nameable(words) || parts) AS id),
      ARRAY(SELECT (attrelid, attnum, attname, atttypid, attnotnull) FROM pg_attribute WHERE attrelid = ANY (parts) AND attnum > 0 ORDER BY attrelid, attnum),
      ARRAY(SELECT concat_ws(',', oid, xmin, cmin) FROM (
        SELECT oid, xmin, cmin FROM pg_class WHERE oid = ANY (parts)
        UNION ALL SELECT oid, xmin, cmin FROM pg_rewrite WHERE ev_class = ANY (parts)
        UNION ALL SELECT oid, xmin, cmin FROM pg_policy WHERE polrelid = ANY (parts)
        UNION ALL SELECT oid, xmin, cmin FROM pg_trigger WHERE tgrelid = ANY (parts)
        UNION ALL SELECT oid, xmin, cmin FROM pg_constraint WHERE conrelid = ANY (parts)
        UNION ALL SELECT oid, xmin, cmin FROM pg_attrdef WHERE adrelid = ANY (targets)
        UNION ALL SELECT indexrelid, xmin, cmin FROM pg_index WHERE indrelid = ANY (parts)) AS entries ORDER BY 1), draws), 'UTF8')), 'hex');
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.vouch(digest text, words name[], symbols text, named oid[], written oid[], parts regclass[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF (fenceline_guard.footing(words, symbols, named, written)).digest = digest THEN
    RETURN true;
  END IF;
  RETURN fenceline_guard.refuse_verdict();
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.refuse_verdict() RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the verdict on this statement no longer holds' USING ERRCODE = 'FL104';
END $$;

-- The plan of a query or a write in which no parameter has a value, so that none can fold a part away.
CREATE OR REPLACE FUNCTION fenceline_guard.generic_plan(statement text, types oid[], OUT plan text)
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET enable_partition_pruning = off SET jit = off AS $$
BEGIN
  -- No rollback takes back the one that a failure has left.
  IF EXISTS (SELECT FROM pg_prepared_statements WHERE name = 'fenceline_inspected') THEN
    DEALLOCATE fenceline_inspected;
  END IF;
  EXECUTE format('PREPARE fenceline_inspected %s AS %s',
    (SELECT '(' || string_agg(format_type(coalesce(nullif(type, 0), 'unknown'::regtype), -1), ', ') || ')' FROM unnest(types) AS type), statement);
  EXECUTE concat('EXPLAIN (VERBOSE, COSTS OFF, FORMAT XML) EXECUTE fenceline_inspected', (SELECT '(' || string_agg('NULL', ', ') || ')' FROM unnest(types))) INTO plan;
  DEALLOCATE fenceline_inspected;
END $$;

-- All that a client needs for a verdict on this text, or no row if it has no footing. Footing.java says what
-- each column means. Roll back to a savepoint afterwards. The text comes in hexadecimal, as for lasting_call_in_text.
CREATE OR REPLACE FUNCTION fenceline_guard.inspect(hex text, types oid[])
RETURNS TABLE (plan text, lock text, vouch text, origins text, tickets_place int, draws boolean, is_linked boolean, may_offset boolean)
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  statement text := rtrim(convert_from(decode(hex, 'hex'), 'UTF8'), E'; \t\r\n');
  -- A quote within a constant must hide nothing, so each one may open a name.
  words name[] := ARRAY(SELECT lower(token[1])::name FROM regexp_matches(statement COLLATE "C", '[^\x01-@[-^`{-~][^\x01-#%-/:-@[-^`{-~]*', 'g') AS token
    UNION SELECT token[1]::name FROM regexp_matches(statement COLLATE "C", '"([^"]+)(?=")', 'g') AS token);
  symbols text := array_to_string(ARRAY(SELECT DISTINCT token[1] FROM regexp_matches(statement COLLATE "C", '[-+*/<>=~!@#%^&|`?]+', 'g') AS token), ' ');
  named oid[];
  written oid[];
  basis record;
BEGIN
  IF statement COLLATE "C" ~* ';|""|u&' OR 'into' = ANY (words) AND NOT words && '{insert,merge}' THEN
    RETURN;
  END IF;
  plan := fenceline_guard.generic_plan(statement, types);
  SELECT coalesce(array_agg(DISTINCT relation), '{}'), coalesce(array_agg(relation) FILTER (WHERE mode = 'RowExclusiveLock' AND strpos(plan, '<Node-Type>ModifyTable') > 0), '{}')
  INTO named, written FROM pg_locks JOIN pg_class c ON c.oid = relation
  WHERE pid = pg_backend_pid() AND relkind <> 'S' AND relation = ANY ((SELECT fenceline_guard.nameable(words))::oid[]);
  basis := fenceline_guard.footing(words, symbols, named, written);
  IF basis.digest IS NULL OR cardinality(written) > 1 OR (written = '{}') <> (strpos(plan, '<Node-Type>ModifyTable') = 0) THEN
    RETURN;
  END IF;
  lock := 'LOCK ' || written[1]::regclass || ' IN ROW EXCLUSIVE MODE';
  -- The conditions after the first are for what can change without a new plan. The WITH query only takes the locks.
  vouch := format($q$WITH used AS (SELECT %s) SELECT set_config('fenceline.vouched', CASE WHEN fenceline_guard.vouch(%L, %L, %L, %L, %L, ARRAY[%s]::regclass[])%s%s$q$
      || $q$ THEN '/*fenceline ' ELSE fenceline_guard.refuse_verdict() END, true) AS %I$q$,
    (SELECT 'FROM ' || string_agg(format('%s AS t%s', id::regclass, id), ', ') FROM unnest(named) AS id),
    basis.digest, words, symbols, named, written, (SELECT string_agg(quote_literal(id) || '::regclass', ', ') FROM unnest(basis.parts) AS id),
    (SELECT string_agg(format(' AND pg_table_is_visible(%s)', id), '') FROM unnest(named) AS id WHERE pg_table_is_visible(id)),
    (SELECT string_agg(format(' AND row_security_active(%s::oid)', id), '')
        || format($q$ AND concat(current_setting('log_min_messages'), current_setting('log_parameter_max_length'), current_setting('auto_explain.log_min_duration', true)) = %L$q$,
          concat(current_setting('log_min_messages'), current_setting('log_parameter_max_length'), current_setting('auto_explain.log_min_duration', true)))
      FROM fenceline_guard.beneath(named) AS id WHERE fenceline_guard.is_protected(id)), hashtextextended(statement, 0));
  origins := (SELECT coalesce(string_agg(attrelid || ':' || attnum, ','), '') FROM fenceline_guard.tables
    JOIN pg_attribute ON attrelid IN (stored, shown) AND attname = 'tickets' WHERE stored = ANY (basis.parts));
  tickets_place := coalesce((SELECT max(attnum) FROM fenceline_guard.beneath(written) AS id
    JOIN pg_attribute ON (attrelid, attname) = (id, 'tickets') WHERE fenceline_guard.is_protected(id) HAVING count(*) = 1), 0);
  draws := basis.draws;
  may_offset := statement COLLATE "C" ~* 'offset';
  is_linked := EXISTS (SELECT FROM pg_constraint WHERE conrelid = ANY (basis.targets) AND contype = 'f'
    AND (confrelid = ANY (basis.targets) OR fenceline_guard.is_protected(confrelid))
    AND NOT (strpos(plan, '<Operation>Update') > 0 AND EXISTS (SELECT FROM pg_trigger t
      WHERE (tgrelid, tgname) = (conrelid, '~fenceline_update') AND strpos(pg_get_triggerdef(t.oid), 'fenceline.vouched') > 0)));
  RETURN NEXT;
END $$;
