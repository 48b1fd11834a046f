CREATE TABLE note (id text PRIMARY KEY, patient text, body text, tickets text[] NOT NULL);
CREATE INDEX ON note (patient);
CREATE TABLE profile (id text PRIMARY KEY, body text, tickets text[] NOT NULL);
CREATE TABLE visit (id text PRIMARY KEY);
CREATE ROLE notes LOGIN;
GRANT SELECT, INSERT, UPDATE, DELETE ON note, profile, visit TO notes;
