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
    || set_config('fenceline.uses', '', true) || set_config('fenceline.baseline', CASE WHEN 'vouched' = ANY (options::text[]) THEN 'unneeded' ELSE '' END, true)
    || set_config('fenceline.keys', '', true) || set_config('fenceline.ordered', '', true)
    || set_config('fenceline.parents', '{}', true) || set_config('fenceline.known', known, true)
    || set_config('fenceline.sent', CASE WHEN 'numbered' = ANY (options::text[]) THEN '0' ELSE '' END, true)
    || set_config('fenceline.vouched', '', true) || set_config('fenceline.hidden', hidden, true) IS NOT NULL;
END $$;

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
