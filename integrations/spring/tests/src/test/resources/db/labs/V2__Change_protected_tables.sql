ALTER TABLE lab ADD version int NOT NULL DEFAULT 0, ALTER amount TYPE bigint;
ALTER TABLE lab ADD FOREIGN KEY (sample_id) REFERENCES sample;
CREATE INDEX ON lab (amount);
UPDATE lab SET amount = amount * 10;
