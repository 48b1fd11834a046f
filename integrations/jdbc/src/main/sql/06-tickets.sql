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

-- A row by its columns' names, to compare with another. A json column may hold an escape that jsonb
-- refuses, such as that of a zero byte, so each becomes plain text behind two control characters.
CREATE OR REPLACE FUNCTION fenceline_guard.comparable(given anyelement) RETURNS jsonb
LANGUAGE sql STABLE AS $$ SELECT replace(to_json(given)::text, E'\\u', E'\\b\\fu')::jsonb $$;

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
  RETURN CASE WHEN collides THEN fenceline_guard.comparable(proposed) END;
END $$;

-- Whether an update that leaves its tickets alone may give a row those of the work. The client sees
-- which rows would share the ones that are addable, and may still take the statement back.
CREATE OR REPLACE FUNCTION fenceline_guard.may_take_work(has text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  work text[] := fenceline_guard.option('work');
  addable text[] := fenceline_guard.option('addable');
  done boolean;
BEGIN
  IF addable IS NOT NULL THEN
    done := fenceline_guard.report('g', has);
  END IF;
  RETURN work IS NOT NULL AND (fenceline_guard.option('may_be_readers') IS NULL OR array_cat(has, addable) @> work);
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
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = part AND attnum = ANY (conkey) AND fenceline_guard.comparable(earlier) -> attname::text <> fenceline_guard.comparable(updated) -> attname::text) LOOP
    IF NOT fenceline_guard.may_take_work(earlier.tickets) THEN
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
  returns_old boolean := may_upsert AND strpos(updating, '#o') > 0;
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
    IF (TG_NARGS > 0 AND current_setting('fenceline.updated_' || pg_trigger_depth(), true) = fenceline_guard.comparable(NEW)::text) IS NOT TRUE THEN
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
      OR NOT EXISTS (SELECT FROM fenceline_guard.data_columns(TG_RELID), fenceline_guard.comparable(NEW) AS given
                     WHERE given -> name::text <> proposed -> name::text));
  END IF;
  IF fenceline_guard.is_hidden(OLD.tickets) THEN
    IF NOT replaced OR returns_old OR fenceline_guard.reads_old_rows(TG_RELID) THEN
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
    IF proposed IS NOT NULL AND (NOT replaced OR returns_old OR OLD.tickets = added) AND strpos(updating, '#') > 0 THEN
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
    IF NOT fenceline_guard.may_take_work(OLD.tickets) THEN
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
    done := set_config('fenceline.updated_' || pg_trigger_depth(), fenceline_guard.comparable(NEW)::text, true) IS NULL;
  END IF;
  done := fenceline_guard.report('W', NEW.tickets) AND pg_trigger_depth() > 1 AND from_key IS NULL AND fenceline_guard.report('t', NEW.tickets);
  RETURN NEW;
END $$;
