----------------------------------------------------------------------------------------------------
-- Migrations.

CREATE OR REPLACE FUNCTION fenceline_guard.rows_written(part oid) RETURNS int8
LANGUAGE sql AS $$ SELECT pg_stat_get_xact_tuples_inserted(part) + pg_stat_get_xact_tuples_updated(part) $$;

-- Differs once this session has emptied a table, or has changed its rows while they were counted.
CREATE OR REPLACE FUNCTION fenceline_guard.change_mark(part oid) RETURNS text
LANGUAGE sql AS $$
  SELECT concat(fenceline_guard.rows_written(part) + pg_stat_get_xact_tuples_deleted(part), pg_relation_size(part) > 0) $$;

-- What a migration's end compares with: each table's writes, the scans and the indexes of each protected table
-- that has rows, and the names and the grants of those that it opens. The counts include earlier transactions'.
CREATE OR REPLACE FUNCTION fenceline_guard.before_migration(parts regclass[]) RETURNS jsonb
LANGUAGE plpgsql AS $$
BEGIN
  RETURN jsonb_build_object(
    'writes', (SELECT jsonb_object_agg(oid, fenceline_guard.rows_written(oid)) FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm')),
    'scans', (SELECT coalesce(jsonb_object_agg(id, pg_stat_get_xact_numscans(id)), '{}') FROM fenceline_guard.tables,
      LATERAL (SELECT stored::oid UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid = stored) AS scanned(id) WHERE pg_relation_size(stored) > 0),
    'indexes', (SELECT jsonb_object_agg(stored::oid, ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = stored AND indisvalid)::text)
      FROM fenceline_guard.tables WHERE pg_relation_size(stored) > 0),
    'published', (SELECT coalesce(jsonb_object_agg(part::oid, fenceline_guard.change_mark(part)), '{}') FROM unnest(parts) AS part
      WHERE EXISTS (SELECT FROM pg_publication_tables WHERE to_regclass(format('%I.%I', schemaname, tablename)) IN (part, pg_partition_root(part)))),
    'names', ARRAY(SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM fenceline_guard.tables JOIN pg_class c ON c.oid = shown WHERE stored = ANY (parts)),
    'spared', (SELECT jsonb_object_agg(format('%s.%I', relnamespace::regnamespace, relname), fenceline_guard.is_spared_by_choice(stored))
      FROM fenceline_guard.tables JOIN pg_class c ON c.oid = shown WHERE stored = ANY (parts) AND fenceline_guard.is_spared(stored)),
    'opened', parts::oid[]::text[],
    'children', ARRAY(SELECT part::oid::text FROM fenceline_guard.tables, fenceline_guard.with_children(stored) AS part
      WHERE stored = ANY (parts) AND part <> stored AND fenceline_guard.expects_purge(stored) AND NOT fenceline_guard.is_abandoned(stored, shown)),
    'grants', ARRAY(SELECT jsonb_build_object('part', c.oid, 'grantee', grantee, 'privilege', privilege_type, 'was_shown', has_table_privilege(grantee, shown, privilege_type))
      FROM fenceline_guard.tables JOIN pg_class c ON c.oid = stored, aclexplode(relacl) WHERE stored = ANY (parts) AND grantee NOT IN (0, relowner)));
END $$;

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
  PERFORM fenceline_guard.lock_all(parts), fenceline_guard.spare_outdated(parts), set_config('fenceline.migrating', 'on', true), fenceline_guard.end_at_commit();
  PERFORM fenceline_guard.require_settled(unnest(parts));
  INSERT INTO fenceline_guard.migrating VALUES (2, fenceline_guard.before_migration(parts));
  FOR each IN
    SELECT t.*, v.relname, ARRAY(SELECT polname::text FROM pg_policy WHERE polrelid = stored) AS policies, fenceline_guard.purger_of(stored) AS purger,
      coalesce(pg_partition_root(stored), stored) = stored AS is_root, (fenceline_guard.row_types(stored))[1]::regtype::text AS row_type
    FROM fenceline_guard.tables t JOIN pg_class v ON v.oid = shown WHERE stored = ANY (parts) ORDER BY stored
  LOOP
    PERFORM fenceline_guard.require_own_policies_on(each.shown), fenceline_guard.keep_defaults(each.stored);
    definitions := fenceline_guard.definitions_on(each.shown);
    PERFORM fenceline_guard.release_row_type(each.shown, each.stored);
    EXECUTE format('ALTER VIEW %s RENAME TO fenceline_leaving', each.shown);
    EXECUTE format('ALTER TABLE %s RENAME TO %I', each.stored, each.relname);
    EXECUTE fenceline_guard.with_cast_to(array_to_string(definitions, ';'), each.stored, each.row_type);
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
      FROM pg_trigger WHERE tgrelid = each.stored AND tgname ~ '^~fenceline_(?!for_)' AND tgparentid = 0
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

-- Whether a migration may have read protected rows. The counts show that, but can be off for any part
-- of it. A view or a key locks a table too, whereas only a query locks all its indexes as well.
CREATE OR REPLACE FUNCTION fenceline_guard.may_have_read(before jsonb) RETURNS boolean
LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM jsonb_each_text(before -> 'scans') WHERE pg_stat_get_xact_numscans(key::oid) <> value::int8)
    OR EXISTS (SELECT FROM jsonb_each_text(nullif(before -> 'indexes', 'null')), fenceline_guard.locked('AccessShareLock', 'RowShareLock', 'RowExclusiveLock') AS used
      WHERE key::oid = ANY (used) AND ARRAY(SELECT indexrelid FROM pg_index WHERE indexrelid = ANY (value::oid[])) <@ used) $$;

-- Refuses a migration that may have copied protected rows, and gives back the grants on stored tables.
-- A new table that has taken the name of one that was purged only on request is so too.
CREATE OR REPLACE FUNCTION fenceline_guard.after_migration(before jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  written oid[] := fenceline_guard.locked('RowExclusiveLock');
  altered oid[] := fenceline_guard.locked('AccessExclusiveLock');
  names text;
BEGIN
  IF before -> 'has_read' THEN
    names := (SELECT string_agg(oid::regclass::text, ', ') FROM pg_class
      WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence <> 't' AND oid <> 'fenceline_guard.migrating'::regclass
        AND CASE WHEN fenceline_guard.rows_written(oid) <> coalesce((before -> 'writes' ->> oid::text)::int8, 0)
            OR oid = ANY (written) AND pg_relation_size(oid) > 0 OR oid = ANY (altered) AND fenceline_guard.may_have_filled(oid)
          THEN NOT fenceline_guard.is_protected(oid) AND NOT fenceline_guard.is_declared(oid) END);
  END IF;
  IF names IS NOT NULL THEN
    RAISE 'this migration reads protected rows and writes %, where a copy would outlive a revoke; give it "tickets text[] NOT NULL" and protect it, or call fenceline_guard.declare_no_patient_data',
      names USING ERRCODE = 'FL003';
  END IF;
  names := (SELECT string_agg(stored::text, ', ') FROM jsonb_each_text(before -> 'published') JOIN fenceline_guard.tables ON stored = key::oid
    WHERE fenceline_guard.change_mark(stored) <> value OR stored = ANY (written) AND pg_relation_size(stored) > 0);
  IF names IS NOT NULL THEN
    RAISE 'this migration changes rows of the published table %, which would go out under another name and stop the subscribers; change them under that name, outside begin_migration',
      names USING ERRCODE = 'FL003';
  END IF;
  EXECUTE coalesce((SELECT string_agg(format('GRANT %s ON %s TO %I', privilege, stored, rolname), ';')
    FROM jsonb_to_recordset(before -> 'grants') AS g(part oid, grantee oid, privilege text, was_shown boolean)
      JOIN fenceline_guard.tables ON stored = part JOIN pg_roles r ON r.oid = grantee
    WHERE NOT was_shown OR has_table_privilege(grantee, shown, privilege)), '');
  PERFORM fenceline_guard.spare(fenceline_guard.with_children(stored), is_choice::boolean) FROM fenceline_guard.tables JOIN pg_class c ON c.oid = shown,
    jsonb_extract_path_text(before, 'spared', format('%s.%I', relnamespace::regnamespace, relname)) AS is_choice
  WHERE is_choice IS NOT NULL AND NOT before -> 'opened' ? stored::oid::text;
  names := (SELECT string_agg(shown::text, ', ') FROM fenceline_guard.tables
    WHERE CASE WHEN before -> 'children' ? stored::oid::text THEN fenceline_guard.is_abandoned(stored, shown) END);
  IF names IS NOT NULL THEN
    RAISE 'no component could purge % once it is detached; grant SELECT and DELETE on it to a component''s role, or drop it, or call fenceline_guard.purge_by_default for it with false',
      names USING ERRCODE = 'FL003';
  END IF;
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
    befores := ARRAY(SELECT m.found || jsonb_build_object('has_read', fenceline_guard.may_have_read(m.found)) FROM fenceline_guard.migrating m WHERE target = 2);
    targets := ARRAY(SELECT target FROM fenceline_guard.migrating UNION SELECT fenceline_guard.made_by_migration(unnest(befores)));
    PERFORM set_config('fenceline.migrating', '', true);
    DELETE FROM fenceline_guard.migrating;
    -- A table may have been dropped meanwhile, and a parent's protection covers its children.
    PERFORM fenceline_guard.protect(c.oid) FROM pg_class c WHERE c.oid = ANY (targets)
      AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND inhparent = ANY (targets));
    PERFORM fenceline_guard.after_migration(unnest(befores));
    PERFORM fenceline_guard.date_passes(stored) FROM fenceline_guard.tables WHERE stored = ANY (targets);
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
