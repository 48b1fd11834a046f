----------------------------------------------------------------------------------------------------
-- ENABLE ROW LEVEL SECURITY on a stored table that has a pass and no permissive policy of its owner's.
--
-- That command asks to hide every row. It would change nothing, and leave the same trace as a repeated
-- GRANT, so only an event trigger can refuse it. SQL cannot read a command's parts, but its text is
-- in the query or, if a function computed it, in the stack.
--
-- Only a superuser can make an event trigger, so an owner could not restore a dump that has one. Dumps
-- skip an extension's members. The function is outside our schema, since a DROP SCHEMA that cascaded
-- to a member would drop the extension. It runs as whoever alters a table, so it calls nothing that a
-- table's owner can replace.
CREATE OR REPLACE FUNCTION fenceline_guard.watch_enabling() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  CREATE OR REPLACE FUNCTION pg_catalog.fenceline_refuse_enabling() RETURNS event_trigger
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
  DECLARE
    stack text;
    altered text;
  BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    -- A restore turns row_security off.
    IF NOT current_setting('row_security')::boolean OR stack ~ 'function (fenceline_guard\.\w+|add_pass|enforce_policies)\(' THEN
      RETURN;
    END IF;
    altered := (SELECT object_identity FROM pg_event_trigger_ddl_commands() AS command JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid),
        regexp_split_to_table(regexp_replace(lower(stack || ';' || current_query()), '--[^\n]*|/\*([^*]|\*+[^*/])*\*+/', ' ', 'g'), ';') AS part
      WHERE ARRAY(SELECT polname FROM pg_policy WHERE polrelid = c.oid AND polpermissive AND polname <> 'fenceline_owner') = '{fenceline_all_rows}'
        AND strpos(part, lower(relname)) > 0 AND part ~ 'enable\s+row\s+level\s+security' LIMIT 1);
    IF altered IS NOT NULL THEN
      RAISE 'row security is on already in the protected table %, so this would hide no row; create the policy first, or enable it under the table''s own name after fenceline_guard.begin_migration()',
        altered USING ERRCODE = 'FL003';
    END IF;
  END $body$;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'fenceline_refuse_enabling') THEN
    CREATE EVENT TRIGGER fenceline_refuse_enabling ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
      EXECUTE FUNCTION pg_catalog.fenceline_refuse_enabling();
    ALTER EVENT TRIGGER fenceline_refuse_enabling ENABLE ALWAYS;
    ALTER EXTENSION plpgsql ADD EVENT TRIGGER fenceline_refuse_enabling;
    ALTER EXTENSION plpgsql ADD FUNCTION pg_catalog.fenceline_refuse_enabling();
  END IF;
END $$;

DO $$ BEGIN PERFORM fenceline_guard.watch_enabling() WHERE current_setting('is_superuser')::boolean; END $$;
