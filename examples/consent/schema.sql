CREATE TABLE observations (id int PRIMARY KEY, patient text NOT NULL, resource text NOT NULL, tickets text[] NOT NULL);

-- A job holds the tickets of the app that asked for it.
CREATE TABLE export_jobs (id int GENERATED ALWAYS AS IDENTITY, patient text NOT NULL, reader text[] NOT NULL);

CREATE ROLE records LOGIN;
-- The service only reads them, and deletes those that are revoked.
GRANT SELECT, DELETE ON observations TO records;
GRANT SELECT, INSERT ON export_jobs TO records;

SELECT fenceline_guard.protect('observations');
-- A job says whose records to export, and holds none of them.
SELECT fenceline_guard.declare_no_patient_data('export_jobs');
SELECT fenceline_guard.hide_values('records');
