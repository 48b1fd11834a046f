----------------------------------------------------------------------------------------------------
-- Finding the rows that hold a new row's keys.

-- The condition for a row that a new one collides with, on any unique index or exclusion constraint.
CREATE OR REPLACE FUNCTION fenceline_guard.collision(stored regclass, new_row text) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog AS $$
  WITH source AS (
    -- A trigger's row lacks its generated columns.
    SELECT format('(SELECT %s FROM (SELECT (%s).*) AS n) AS n', string_agg(format('%s AS %I',
      CASE WHEN attgenerated = '' THEN quote_ident(attname)
        ELSE format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)) END, attname), ', '), new_row) AS sql
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = stored AND attnum > 0 AND NOT attisdropped),
  keys AS (
    SELECT format('(%s AND %s)', predicate, string_agg(format(
      CASE WHEN indnullsnotdistinct THEN '((%1$s) %2$s %3$s (SELECT %1$s FROM %4$s WHERE %5$s)'
          ' OR (%1$s) IS NULL AND (SELECT (%1$s) IS NULL FROM %4$s WHERE %5$s))'
        ELSE '(%1$s) %2$s %3$s (SELECT %1$s FROM %4$s WHERE %5$s)' END,
      pg_get_indexdef(indexrelid, k, true), 'COLLATE ' || nullif(indcollation[k - 1], 0)::regcollation,
      format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname), source.sql, predicate), ' AND ')) AS sql
    FROM source, pg_index
      CROSS JOIN coalesce(pg_get_expr(indpred, indrelid), 'true') AS predicate
      CROSS JOIN generate_series(1, indnkeyatts) AS k
      JOIN pg_opclass class ON class.oid = indclass[k - 1]
      JOIN pg_operator operator ON operator.oid = coalesce(
        (SELECT conexclop[k] FROM pg_constraint WHERE conindid = indexrelid AND conrelid = indrelid AND conexclop IS NOT NULL),
        (SELECT amopopr FROM pg_amop WHERE (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)))
    WHERE indrelid = stored AND (indisunique OR indisexclusion)
    GROUP BY indexrelid, predicate)
  SELECT coalesce(string_agg(sql, ' OR '), 'false') FROM keys $$;

CREATE OR REPLACE FUNCTION fenceline_guard.holders_query(stored regclass, new_row text) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog AS $$
  SELECT fenceline_guard.places_query(stored, fenceline_guard.collision(stored, new_row)) $$;

-- Differs once a table has other keys than its trigger was written for.
CREATE OR REPLACE FUNCTION fenceline_guard.keys_of(stored regclass) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT split_part(pg_get_indexdef(indexrelid), ' USING ', 2) FROM pg_index
    WHERE indrelid = stored AND (indisunique OR indisexclusion) ORDER BY 1);
END $$;

-- Looks up a table's links once for a run of its rows, and says whether its keys are still these.
CREATE OR REPLACE FUNCTION fenceline_guard.look_up_keys(part regclass, known text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN set_config('fenceline.parents', ARRAY(SELECT fenceline_guard.places_query(other, condition)
      FROM fenceline_guard.links(part, true) WHERE is_protected)::text, true) IS NOT NULL
    AND set_config('fenceline.keys', CASE WHEN fenceline_guard.keys_of(part) = known THEN part::oid::text ELSE '' END, true) <> '';
END $$;
