CREATE TABLE notes (id text PRIMARY KEY, patient text, body text, tickets text[] NOT NULL);
CREATE INDEX ON notes (patient);
CREATE TABLE reminders (body text);
CREATE ROLE component LOGIN;
GRANT SELECT, INSERT, UPDATE, DELETE ON notes, reminders TO component;
SELECT fenceline_guard.protect('notes');
SELECT fenceline_guard.hide_values('component');
