CREATE TABLE notes (id text PRIMARY KEY, patient text, body text, tickets text[] NOT NULL);
CREATE INDEX ON notes (patient);
CREATE TABLE reminders (body text);
CREATE TABLE profiles (body text, version int, tickets text[] NOT NULL);
CREATE INDEX ON profiles (body);
CREATE ROLE component LOGIN;
GRANT SELECT, INSERT, UPDATE, DELETE ON notes, reminders, profiles TO component;
SELECT fenceline_guard.protect('notes'), fenceline_guard.protect('profiles');
SELECT fenceline_guard.hide_values('component');
