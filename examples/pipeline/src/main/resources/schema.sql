CREATE TABLE observations (
  id text PRIMARY KEY,
  patient text NOT NULL,
  scope text NOT NULL,
  value double precision NOT NULL,
  tickets text[] NOT NULL
);
CREATE INDEX ON observations (patient);

CREATE TABLE summaries (
  patient text PRIMARY KEY,
  scopes text NOT NULL,
  mean double precision NOT NULL,
  tickets text[] NOT NULL
);

-- Each reading app's own ticket, stored when the patient lets it in. This holds no patient's data.
CREATE TABLE readers (app text, patient text, ticket text NOT NULL, PRIMARY KEY (app, patient));

-- Only guarded components log in as this role, and no other role is granted anything.
CREATE ROLE pipeline LOGIN;
GRANT SELECT, INSERT, UPDATE, DELETE ON observations, summaries TO pipeline;
GRANT SELECT ON readers TO pipeline;

-- These come from protect.sql. A query that is not checked now fails, and no value is logged.
SELECT fenceline_guard.protect('observations'), fenceline_guard.protect('summaries');
SELECT fenceline_guard.hide_values('pipeline');

-- A worker that freezes before its commit gives up its row locks after this long.
ALTER ROLE pipeline SET idle_in_transaction_session_timeout = '2min';
