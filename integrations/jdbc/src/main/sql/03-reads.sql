----------------------------------------------------------------------------------------------------
-- Each use of a table, the filters of its rows, and the end of a statement.

-- How many rows this session has stored where they have no tickets. Large objects count.
CREATE OR REPLACE FUNCTION fenceline_guard.plain_writes() RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT current_setting('track_counts')::boolean THEN
    RAISE 'a write cannot be checked while track_counts is off; turn that setting on' USING ERRCODE = 'FL003';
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
  FROM regexp_matches(tree, '(relid|funcid|fnoid) (\d+) ', 'g') AS used $$;

-- What SQL with these words may run without naming it: the functions behind operators, aggregates and
-- casts, what it has prepared, the expressions of its tables and domains, and the writes that its own lead to.
CREATE OR REPLACE FUNCTION fenceline_guard.unnamed_in(source text, words name[], written name[]) RETURNS text[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  parts oid[];
  targets oid[];
  verbs text := array_to_string(ARRAY(SELECT verb FROM unnest('{insert,update,delete}'::name[]) AS verb WHERE verb = ANY (words)), ' ');
  found text[];
BEGIN
  SELECT array_agg(oid), array_agg(oid) FILTER (WHERE relname = ANY (written)) INTO parts, targets FROM pg_class
  WHERE relname = ANY (words || ARRAY(SELECT (left(unnest(words), 56) || '_stored')::name)) AND oid >= 16384 AND relkind IN ('r', 'p', 'v');
  found := ARRAY(
    SELECT quote_ident(proname) || '()' FROM pg_proc WHERE provolatile = 'v' AND oid = ANY (ARRAY(
      SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND strpos(source, oprname) > 0
      UNION ALL SELECT unnest(ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[])
        FROM pg_proc p JOIN pg_aggregate ON aggfnoid = p.oid WHERE proname = ANY (words) AND p.oid >= 16384
      UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384))
    UNION ALL SELECT statement FROM pg_prepared_statements WHERE 'execute' = ANY (words) AND from_sql AND name = ANY (words)
    UNION ALL SELECT fenceline_guard.names_in(concat(polqual, polwithcheck)) FROM pg_policy WHERE polrelid = ANY (parts) AND polname !~ '^fenceline'
    UNION ALL SELECT fenceline_guard.names_in(conbin::text) FROM pg_type t JOIN pg_constraint ON contypid = t.oid WHERE typname = ANY (words));
  IF verbs = '' THEN
    RETURN found;
  END IF;
  RETURN found || ARRAY(
    SELECT fenceline_guard.names_in(adbin::text) FROM pg_attrdef WHERE adrelid = ANY (targets) AND words && '{insert,default}'
    UNION ALL SELECT fenceline_guard.names_in(conbin::text) FROM pg_constraint WHERE conrelid = ANY (targets) AND contype = 'c' AND verbs <> 'delete'
    UNION ALL SELECT quote_ident(typname) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = ANY (targets) AND typtype = 'd' AND verbs <> 'delete'
    UNION ALL SELECT fenceline_guard.names_in(ev_action::text) FROM pg_rewrite WHERE ev_class = ANY (targets) AND ev_type <> '1'
    UNION ALL SELECT verbs || ' ' || quote_ident(relname) FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE inhparent = ANY (targets)
    UNION ALL SELECT concat(CASE WHEN tgtype & 8 <> 0 AND confdeltype = 'c' THEN 'delete ' ELSE 'update ' END, quote_ident(relname))
      FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint AND confrelid = tgrelid JOIN pg_class c ON c.oid = conrelid
      WHERE tgrelid = ANY (targets) AND (tgtype & 8 <> 0 AND 'delete' = ANY (words) AND confdeltype IN ('c', 'n', 'd')
        OR tgtype & 16 <> 0 AND 'update' = ANY (words) AND confupdtype IN ('c', 'n', 'd')));
END $$;

CREATE OR REPLACE FUNCTION fenceline_guard.is_lasting(p pg_proc, l pg_language) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$
  SELECT p.provolatile = 'v' AND (p.proname = 'setval' OR l.lanispl AND NOT l.lanpltrusted OR p.probin ~ '\m(dblink|http|pg_net|pg_background)\M') $$;

-- The source without its constants and comments. No pattern can match a tag with its twin or count
-- nested comments, so this one is made for the source's first 20 tags, and for comments four deep.
CREATE OR REPLACE FUNCTION fenceline_guard.without_constants(source text) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $f$
DECLARE
  comment text := $p$/\*(?:[^*/]|\*(?!/)|/(?!\*)%s)*\*/$p$;
  quoted text := (SELECT string_agg(format($p$|\$%1$s\$(?:[^$]|\$(?!%1$s\$))*\$%1$s\$$p$, tag), '') FROM (
    SELECT DISTINCT token[1] FROM regexp_matches(source COLLATE "C", $p$\$(|[^\x01-@[-^`{-~][^\x01-/:-@[-^`{-~]*)(?=\$)$p$, 'g') AS token LIMIT 20) AS tags(tag));
BEGIN
  comment := format(comment, '|' || format(comment, '|' || format(comment, '|' || format(comment, ''))));
  -- A name stays, and may hold a dollar sign or, within quotes, anything.
  RETURN regexp_replace(source COLLATE "C", concat($p$("[^"]*"|[^\x01-@[-^`{-~][^\x01-/:-@[-^`{-~]*\$[^\x01-#%-/:-@[-^`{-~]*)$p$,
    $p$|--[^\n\r]*|\m[eE]'(?:[^'\\]|\\.|''|'[ \t]*[\n\r]\s*')*'|'[^']*'|$p$, comment, quoted), '\1 ', 'g');
END $f$;

-- Whether this source runs SQL that is more than one constant, or could not be read to its end.
CREATE OR REPLACE FUNCTION fenceline_guard.computes_sql(source text, is_plpgsql boolean) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $f$
BEGIN
  IF source COLLATE "C" !~* '\m(execute\M|query_to_xml|ts_stat\M|ts_rewrite\M|crosstab)' THEN
    RETURN false;
  END IF;
  source := fenceline_guard.without_constants(source);
  IF source COLLATE "C" ~ '/\*|(?<![\w$])\$(?!\d)[^\x01-/:-@[-^`{-~]*\$' THEN
    RETURN true;
  END IF;
  -- The body of a DO has been blanked too.
  RETURN source ~* '(?<![."])\mdo\M(?!\s*(update|nothing|instead|also)\M)' OR is_plpgsql AND source ~* '(?<![."])\mexecute\M(?!\s*(;|(into|using|loop|on|function|procedure)\M))'
    OR source ~* '\m(query_to_xml\w*|ts_stat|ts_rewrite|crosstab\d?)"?\s*\((?!\s*[,)])';
END $f$;

-- The tables that these sources write, or null unless each word for a write is plainly followed by its table.
CREATE OR REPLACE FUNCTION fenceline_guard.targets_in(source text) RETURNS name[]
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  targets name[];
BEGIN
  source := regexp_replace(source COLLATE "C", '\m(do|for|key) +update\M', '\1', 'gi');
  targets := ARRAY(SELECT coalesce(lower(token[1]), token[2]) FROM regexp_matches(source COLLATE "C",
    '\m(?:(?:insert|merge)\s+into|update|delete\s+from)\s+(?:only\s+)?(?!only\M)(?:(?:\w+|"\w+")\.)*(?:(\w+)|"(\w+)")(?=\s*(?:[();]|$)|\s+[a-z"])', 'gi') AS token);
  RETURN CASE WHEN cardinality(targets) = regexp_count(source COLLATE "C", '\m(insert|update|delete|merge)\M', 1, 'i') THEN targets END;
END $$;

-- What these roles could call, if SQL that is computed named it, or null.
CREATE OR REPLACE FUNCTION fenceline_guard.lasting_within_reach(roles name[]) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT format('setval by SQL that is computed (unless the role %I has only USAGE and SELECT on %s)', role, c.oid::regclass)
  FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid, unnest(roles) AS role WHERE relpersistence <> 't' AND has_sequence_privilege(role, seqrelid, 'UPDATE')
  UNION ALL SELECT format('%s by SQL that is computed (unless the role %I may not execute it)', proname, role)
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang, unnest(roles) AS role
  WHERE p.oid >= 16384 AND prorettype <> 'trigger'::regtype AND fenceline_guard.is_lasting(p, l) AND has_function_privilege(role, p.oid, 'EXECUTE')
  LIMIT 1 $$;

-- A function whose effect no rollback undoes, and that this SQL may call, or null. It follows names
-- through functions, views and the triggers of what is written, in any schema. Once a function runs
-- SQL from a string, any word on the way may be a function's name. If it computes that string, it may
-- call whatever its role may, by itself, through any definer function, or by a trigger of what it may write.
CREATE OR REPLACE FUNCTION fenceline_guard.lasting_call(statement text) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
  sources text[] := ARRAY[statement];
  followed text[] := '{}';
  words name[];
  calls name[];
  unnamed text[];
  met name[] := '{}';
  lasting text;
  roles name[] := ARRAY[current_user, coalesce(nullif(current_setting('role'), 'none')::name, session_user)];
  computes boolean := fenceline_guard.computes_sql(statement, false);
  has_definers boolean := false;
  owners name[];
  any_computes boolean;
  written name[];
BEGIN
  WHILE sources <> '{}' LOOP
    followed := followed || sources;
    -- A quote within a constant must hide nothing, so each one may open a name. A comment may precede the arguments.
    SELECT array_agg(DISTINCT word), array_agg(word) FILTER (WHERE is_called) INTO words, calls
    FROM unnest(sources) AS source, LATERAL (
      SELECT lower(token[1])::name, token[2] IS NOT NULL
      FROM regexp_matches(source COLLATE "C", '([^\x01-@[-^`{-~][^\x01-#%-/:-@[-^`{-~]*)(\s*(?:\(|--|/\*))?', 'g') AS token
      UNION ALL SELECT token[1]::name, false FROM regexp_matches(source COLLATE "C", '"([^"\n]+)(?=")', 'g') AS token
      UNION ALL SELECT token[1]::name, true FROM regexp_matches(source COLLATE "C", '"([^"\n]+)(?="\s*(?:\(|--|/\*))', 'g') AS token) AS tokens(word, is_called);
    met := met || words;
    calls := CASE WHEN met && '{execute,query_to_xml,query_to_xml_and_xmlschema,ts_stat,ts_rewrite}' THEN met ELSE calls END;
    written := CASE WHEN words && '{insert,update,delete,merge}' THEN coalesce(fenceline_guard.targets_in(array_to_string(sources, ';')), words) END;
    written := written || ARRAY(SELECT (left(unnest(written), 56) || '_stored')::name);
    unnamed := fenceline_guard.unnamed_in(array_to_string(sources, ' '), words, written);
    SELECT min(proname) FILTER (WHERE fenceline_guard.is_lasting(p, l)), array_agg(source) FILTER (WHERE source IS NOT NULL), bool_or(is_computing),
        array_agg(pg_get_userbyid(proowner)) FILTER (WHERE prosecdef AND (is_computing OR NOT has_definers)) INTO lasting, sources, any_computes, owners
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang,
      LATERAL (SELECT CASE WHEN p.oid >= 16384 AND pronamespace <> 'fenceline_guard'::regnamespace THEN coalesce(fenceline_guard.names_in(prosqlbody::text), prosrc) END) AS body(source),
      LATERAL (SELECT source IS NOT NULL AND (lanpltrusted AND lanispl AND lanname <> 'plpgsql' OR fenceline_guard.computes_sql(source, lanname = 'plpgsql'))) AS kind(is_computing)
    -- A function of a row can be called as if it were a column.
    WHERE proname = ANY (calls || words) AND (proname = ANY (calls) OR p.oid >= 16384 AND (SELECT typtype = 'c' FROM pg_type t WHERE t.oid = proargtypes[0]));
    computes := computes OR any_computes IS TRUE;
    roles := roles || owners;
    IF lasting IS NOT NULL THEN
      RETURN lasting;
    END IF;
    sources := ARRAY(SELECT unnest(sources || unnamed)
      UNION SELECT fenceline_guard.names_in(ev_action::text) FROM pg_class v JOIN pg_rewrite ON ev_class = v.oid WHERE relname = ANY (words) AND relkind = 'v' AND v.oid >= 16384
        AND NOT EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = ((left(v.relname, 56) || '_stored')::name, v.relnamespace) AND relrowsecurity)
      UNION SELECT (SELECT quote_ident(proname) FROM pg_proc p WHERE p.oid = tgfoid) || '()' FROM pg_class c JOIN pg_trigger ON tgrelid = c.oid
      WHERE words && '{insert,update,delete,merge}' AND relname = ANY (written)
        AND NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT starts_with(tgname, '~fenceline_')
        AND (tgtype & 4 <> 0 AND 'insert' = ANY (words) OR tgtype & 8 <> 0 AND 'delete' = ANY (words) OR tgtype & 16 <> 0 AND 'update' = ANY (words))
      EXCEPT SELECT unnest(followed || ''::text));
    IF sources = '{}' AND computes AND NOT has_definers THEN
      has_definers := true;
      sources := ARRAY(SELECT DISTINCT quote_ident(proname) || '()' FROM pg_proc p, unnest(roles) AS role
        WHERE p.oid >= 16384 AND prosecdef AND prorettype <> 'trigger'::regtype AND has_function_privilege(role, p.oid, 'EXECUTE')
        UNION SELECT quote_ident(proname) || '()' FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang, unnest(roles) AS role
        WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT starts_with(tgname, '~fenceline_') AND (prosecdef OR fenceline_guard.is_lasting(p, l))
          AND EXISTS (SELECT FROM unnest(tgrelid || ARRAY(SELECT shown::oid FROM fenceline_guard.tables WHERE stored = tgrelid)) AS named
            WHERE has_any_column_privilege(role, named, 'INSERT, UPDATE') OR has_table_privilege(role, named, 'DELETE')));
    END IF;
  END LOOP;
  RETURN CASE WHEN computes THEN fenceline_guard.lasting_within_reach(roles) END;
END $$;

-- The same for a text that a client is about to send under a ticket. Each client must ask, since the
-- server sees no statement that uses no protected table. The text comes in hexadecimal, so that
-- nothing on the way takes the question for the statement itself.
CREATE OR REPLACE FUNCTION fenceline_guard.lasting_call_in_text(hex text) RETURNS text
LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN statement !~* '^\s*prepare\s[^;]*$' THEN fenceline_guard.lasting_call(
    regexp_replace(regexp_replace(statement, '\}\s*$', '()}'), '^\s*copy\s+(?=[^(\s].*\mstdin\M)', 'insert into ', 'i')) END
  FROM convert_from(decode(hex, 'hex'), 'UTF8') AS statement $$;

-- It reports the call, or spares the statement a second search, unless the driver may yet rewrite an escape in it.
CREATE OR REPLACE FUNCTION fenceline_guard.report_lasting_call(hex text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  statement text := convert_from(decode(hex, 'hex'), 'UTF8');
  lasting text := fenceline_guard.lasting_call_in_text(hex);
BEGIN
  IF lasting IS NOT NULL THEN
    RAISE INFO USING ERRCODE = 'FL100', MESSAGE = 'E' || lasting;
  ELSIF strpos(statement, '{') + strpos(statement, '??') = 0 THEN
    PERFORM set_config('fenceline.options', (current_setting('fenceline.options')::jsonb || '{"searched": true}')::text, true);
  END IF;
END $$;

-- A first run meets revoked rows, and a new row may be revoked before its commit or after it. So the
-- statement must be refused before it can pass either to such a function.
CREATE OR REPLACE FUNCTION fenceline_guard.require_undoable() RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
  mark text := hashtextextended(current_query(), 0);
  lasting text;
BEGIN
  IF current_setting('fenceline.sent', true) <> '' AND current_setting('fenceline.undoable', true) IS DISTINCT FROM mark
      AND NOT current_setting('fenceline.options')::jsonb ?| '{searched,vouched}' THEN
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
