----------------------------------------------------------------------------------------------------
-- Keeping a queue's former consumer from overwriting the rows of its successor.
--
-- A consumer can lose a partition at any moment without hearing of it, so only the database can order
-- its last commit before its successor's first. A tenure is one consumer's unbroken time with a partition.
CREATE TABLE IF NOT EXISTS fenceline_guard.owners (part uuid PRIMARY KEY, generation int NOT NULL, tenure uuid NOT NULL);
GRANT SELECT, INSERT, UPDATE ON fenceline_guard.owners TO PUBLIC;
DO $$ BEGIN
  PERFORM fenceline_guard.declare_no_patient_data('fenceline_guard.owners') WHERE NOT fenceline_guard.is_declared('fenceline_guard.owners');
END $$;

-- Before a job's commit. The row's lock lasts until that is over. A later generation of the group takes
-- the row at once. Generations can start again, so a consumer may also replace a tenure that it met here
-- before its group last confirmed it.
CREATE OR REPLACE FUNCTION fenceline_guard.require_owner(wanted uuid, since int, own uuid, replaces uuid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    RETURN;
  ELSIF current_setting('transaction_isolation') = 'read committed' THEN
    PERFORM FROM fenceline_guard.owners WHERE part = wanted AND tenure = own FOR SHARE;
    IF FOUND THEN
      RETURN;
    END IF;
  END IF;
  BEGIN
    PERFORM FROM fenceline_guard.owners WHERE part = wanted AND tenure = own FOR SHARE;
    IF NOT FOUND THEN
      INSERT INTO fenceline_guard.owners AS met VALUES (wanted, since, own)
      ON CONFLICT (part) DO UPDATE SET generation = since, tenure = own WHERE met.generation < since OR met.tenure IN (own, replaces);
    END IF;
    IF FOUND THEN
      RETURN;
    END IF;
  EXCEPTION WHEN serialization_failure OR deadlock_detected OR lock_not_available THEN
  END;
  RAISE 'the partition % may have another owner, whose tenure is %', wanted,
    coalesce((SELECT tenure FROM fenceline_guard.owners WHERE part = wanted), own) USING ERRCODE = 'FL004';
END $$;
