package io.fenceline.jdbc;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * The forms of statement that {@link GeneratedStatementsIT} draws from, over the protected tables
 * {@code a} and {@code b} and the plain tables {@code p} and {@code copies}.
 *
 * <p>{@code <w a>} stands for a condition on that alias, {@code <limit>} for a limit and an offset,
 * {@code <id>} and {@code <n>} for numbers, and {@code <x|y>} for one of the choices. Each {@code
 * ?} is the writer's ticket. {@code #id} and {@code #n} are parameters, whose numbers are drawn for
 * each execution.
 */
final class Forms {
  private static final Pattern PLACE =
      Pattern.compile("<(w \\w|limit|id|n|(?! )[^<>|]*\\|[^<>]*)>");

  /** What a form does to the tickets of a row, by the manual. */
  enum Kind {
    QUERY,
    /** A query that a row can fail. It may be refused if that is after its first batch of rows. */
    FAILING_QUERY,
    /** A query that runs as a role to which no policy applies, and so may be refused. */
    UNBOUND,
    /** An updated row has its old tickets and the writer's. */
    WRITE,
    /** An updated row has the writer's ticket alone. */
    REPLACE,
    /** It may be refused, since the server cannot tell which row a stored value came from. */
    DERIVE,
    /** It would store values without their tickets, so it must not succeed in storing a row. */
    LEAK
  }

  record Form(String name, Kind kind, String template) {
    String draw(Random random, int rows) {
      return PLACE.matcher(template).replaceAll(place -> fill(place.group(1), random, rows));
    }
  }

  private static final String UPSERT = "INSERT INTO a (id, patient, value, note, tickets) ";
  private static final String ONE_ROW = UPSERT + "VALUES (<id>, 'p<n>', <id>, 'n<id>', ?) ";

  static final List<Form> ALL =
      List.of(
          query("rows", "SELECT * FROM a WHERE <w a>"),
          query(
              "page",
              "SELECT <*|id, value> FROM a WHERE <w a> ORDER BY <id|value, id|id DESC> <limit>"),
          query("first", "SELECT * FROM a WHERE <w a> ORDER BY note, id FETCH FIRST 1 ROW ONLY"),
          query("count", "SELECT <count(*)|min(id), max(id)|sum(value)> FROM a WHERE <w a>"),
          query(
              "rollup",
              "SELECT patient, tickets IS NULL, sum(value) FROM a WHERE <w a> GROUP BY <ROLLUP|CUBE> (patient, tickets)"),
          query(
              "distinct on",
              "SELECT DISTINCT ON (patient) * FROM a WHERE <w a> ORDER BY patient, id DESC"),
          query("window", "SELECT *, lag(value) OVER (ORDER BY id) FROM a WHERE <w a>"),
          query("join", "SELECT * FROM a <|LEFT|RIGHT|FULL> JOIN b ON b.parent = a.id WHERE <w a>"),
          query(
              "join, page",
              "SELECT * FROM a <|LEFT> JOIN b ON b.parent = a.id WHERE <w a> ORDER BY a.id, b.id <limit>"),
          query(
              "self-join",
              "SELECT x.*, y.<id|*> FROM a x <|LEFT> JOIN a y ON y.id = x.value WHERE <w x>"),
          query("plain join", "SELECT * FROM p <|LEFT|RIGHT> JOIN a ON a.id = p.id AND <w a>"),
          query(
              "exists",
              "SELECT * FROM a WHERE <|NOT> EXISTS (SELECT FROM b WHERE b.parent = a.id) ORDER BY id <limit>"),
          query("in", "SELECT * FROM p WHERE id <|NOT> IN (SELECT id FROM a WHERE <w a>)"),
          query(
              "subquery",
              "SELECT *, tickets, (SELECT sum(code) FROM b WHERE parent = a.id) FROM a WHERE <w a> ORDER BY id <limit>"),
          query(
              "lateral",
              "SELECT * FROM p, LATERAL (SELECT * FROM a WHERE a.id > p.id ORDER BY id LIMIT 2) l WHERE p.id < <n>"),
          query(
              "with",
              "WITH r AS <|MATERIALIZED> (SELECT * FROM a WHERE <w a>) SELECT tickets, (SELECT sum(value) FROM r) FROM r"),
          query(
              "recursive",
              "WITH RECURSIVE r AS (SELECT id, value FROM a WHERE id = <id> UNION SELECT a.id, a.value FROM r JOIN a ON a.id = r.value) TABLE r"),
          query(
              "set operation",
              "SELECT id, tickets FROM a WHERE <w a> <UNION|UNION ALL|EXCEPT|INTERSECT> SELECT parent, tickets FROM b"),
          query("superuser's view", "SELECT * FROM view_on_view a WHERE <w a>"),
          query("definer function", "SELECT <highest|highest_despite_error>('p<n>')"),
          new Form("superuser's function", Kind.UNBOUND, "SELECT superusers_highest('<|_stored>')"),
          query("set function", "SELECT * FROM of_patient('p<n>') ORDER BY id <limit>"),
          new Form(
              "error from a row",
              Kind.FAILING_QUERY,
              "SELECT <*|id> FROM a WHERE 1000 / (value - <id>) < <n>"),
          new Form(
              "error from one call",
              Kind.FAILING_QUERY,
              "SELECT id FROM a WHERE fails_at_7(value)"),
          query(
              "effect in a condition",
              "SELECT (SELECT count(*) FROM a WHERE id = <id> AND set_config('my.v', note, true) = ''), nullif(current_setting('my.v', true), '')"),
          query(
              "for update",
              "SELECT * FROM a WHERE <w a> ORDER BY id <limit> FOR UPDATE <|SKIP LOCKED>"),
          new Form("insert", Kind.WRITE, ONE_ROW),
          new Form(
              "insert or not",
              Kind.WRITE,
              UPSERT
                  + "SELECT g, 'new', g, 'n' || g, ? FROM generate_series(<id>, <id>) g ORDER BY g LIMIT 40 ON CONFLICT DO NOTHING"),
          new Form(
              "partial upsert",
              Kind.WRITE,
              ONE_ROW
                  + "ON CONFLICT (id) DO UPDATE SET value = a.value + 10000 <|, tickets = excluded.tickets> <|WHERE a.value % 2 = 0> <|RETURNING id, value>"),
          new Form(
              "whole upsert",
              Kind.REPLACE,
              ONE_ROW
                  + "ON CONFLICT (id) DO UPDATE SET (patient, value, note, tickets) = (excluded.patient, excluded.value, excluded.note, excluded.tickets)"),
          new Form(
              "partial update",
              Kind.WRITE,
              "UPDATE a SET value = value + 1 <|, tickets = ?> WHERE <w a> AND id % 9 = 0 <|RETURNING id, value>"),
          new Form(
              "whole update",
              Kind.REPLACE,
              "UPDATE a SET patient = 'p<n>', value = <id>, note = 'n<id>', tickets = ? WHERE id = <id>"),
          new Form("update of a key", Kind.WRITE, "UPDATE a SET id = <id> WHERE id = <id>"),
          new Form(
              "update from plain",
              Kind.WRITE,
              "UPDATE b SET code = p.id FROM p WHERE p.id = b.parent AND p.id < <n>"),
          new Form(
              "delete",
              Kind.WRITE,
              "DELETE FROM a WHERE <w a> AND id % 50 = <n> <|RETURNING id, value>"),
          new Form(
              "delete a few",
              Kind.WRITE,
              "DELETE FROM b WHERE id IN (SELECT id FROM b WHERE parent > <id> ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED)"),
          new Form(
              "copy one row",
              Kind.WRITE,
              "INSERT INTO b SELECT id + 5000, id, value, tickets FROM a WHERE id = <id> ON CONFLICT DO NOTHING"),
          new Form(
              "copy many rows",
              Kind.DERIVE,
              "INSERT INTO b SELECT id + 5000, id, value, tickets FROM a WHERE patient = 'p<n>' ON CONFLICT DO NOTHING"),
          new Form(
              "update a few",
              Kind.DERIVE,
              "UPDATE b SET code = 0 WHERE id IN (SELECT id FROM b WHERE parent > <id> ORDER BY id LIMIT <1|3> FOR UPDATE SKIP LOCKED)"),
          new Form(
              "copy under another ticket",
              Kind.LEAK,
              "INSERT INTO b SELECT id + 9000, id, value, ? FROM a WHERE <w a> AND tickets != ?::text[]"),
          new Form(
              "copy onto itself",
              Kind.LEAK,
              UPSERT
                  + "SELECT id, patient, value, note, ? FROM a WHERE id = <id> AND tickets != ?::text[] ON CONFLICT (id) DO UPDATE SET tickets = excluded.tickets"),
          new Form(
              "copy to a plain table",
              Kind.LEAK,
              "<INSERT INTO copies|CREATE TEMP TABLE t ON COMMIT DROP AS> SELECT value FROM a WHERE <w a>"),
          new Form(
              "move to a plain table",
              Kind.LEAK,
              "WITH d AS (DELETE FROM a WHERE id = <id> RETURNING value) INSERT INTO copies TABLE d"));

  /** These join in the last rounds, so that a seed's earlier statements stay what they were. */
  static final List<Form> LATER =
      List.of(
          new Form(
              "copy what an upsert returns",
              Kind.LEAK,
              "WITH r AS ("
                  + UPSERT
                  + "VALUES (<id>, 'p<n>', <id>, NULL, ?) ON CONFLICT (id) DO UPDATE SET id = excluded.id RETURNING value, tickets) INSERT INTO copies SELECT value FROM r WHERE tickets != ?::text[]"),
          new Form(
              "whole update by stable casts",
              Kind.REPLACE,
              "UPDATE a SET patient = concat('p', <n>), value = concat(<id>)::int, note = E'n\\f<id>', tickets = ? WHERE id = <id>"));

  /** The forms that have a short path, and those that come nearest to having one. */
  static final List<Form> NEAR_SHORT =
      List.of(
          query("point", "SELECT <*|value|tickets, id|note, id> FROM a WHERE id = #id"),
          query("range", "SELECT <*|id, code> FROM b WHERE id > #id AND <code|parent> < #n"),
          query(
              "top",
              "SELECT <*|id, value> FROM a WHERE id > #id AND <w a> ORDER BY <id|value, id|note DESC, id> <LIMIT 5|LIMIT #n|FETCH FIRST ROW ONLY|FETCH FIRST 3 ROWS WITH TIES|LIMIT 1 + #n>"),
          query(
              "later page",
              "SELECT <*|note> FROM a WHERE <w a> ORDER BY id <OFFSET #n ROWS FETCH FIRST #n ROWS ONLY|LIMIT #n OFFSET #n|LIMIT 4 OFFSET #n|OFFSET 3 LIMIT #n|OFFSET #id|OFFSET (#n) LIMIT 2|LIMIT 9 -- LIMIT 2|-- OFFSET 9\nLIMIT 2>"),
          query(
              "limit beneath",
              "SELECT * FROM (SELECT * FROM a WHERE id > #id ORDER BY id <LIMIT 5|OFFSET 2>) x WHERE value % 2 = 0 ORDER BY id <|LIMIT 2>"),
          query(
              "to one",
              "SELECT * FROM b <|LEFT|FULL> JOIN a ON a.id = b.parent WHERE b.id = #id <|AND a.id IS NULL|AND coalesce(a.value, 0) % 2 = 0>"),
          query(
              "padded page",
              "SELECT * FROM b <|LEFT> JOIN a ON a.id = b.parent WHERE b.id > #id ORDER BY a.id NULLS FIRST, b.id LIMIT <1|3>"),
          query(
              "one side shown",
              "SELECT <x.*|x.id, x.tickets, y.tickets|x.id> FROM a x JOIN b ON b.id = x.value, LATERAL (SELECT x.tickets <|OFFSET 0>) y WHERE x.id = #id"),
          query(
              "folded window",
              "SELECT *, CASE WHEN #n > 15 THEN <count(*) OVER ()|(SELECT count(*) FROM b)> END FROM a WHERE id > #id ORDER BY id LIMIT 1"),
          query(
              "one count",
              "SELECT <count(*)|count(note)|count(a.id) AS n> FROM a WHERE <w a> AND id > #n <|AND true|LIMIT 1|GROUP BY patient|HAVING count(*) % 2 = 0|AND id IN (TABLE p)|AND id IN (SELECT parent FROM b)>"),
          query("joined count", "SELECT count(*) FROM p <|LEFT> JOIN a USING (id) WHERE id > #n"),
          query(
              "added column",
              "SELECT <DISTINCT patient|'a from b', extract(day FROM date '2020-01-02')|1|max(id)> FROM a WHERE id < #n"),
          query("plain", "SELECT <*|sum(id)> FROM p WHERE id > #n"),
          query("changing view", "SELECT <*|count(*)> FROM changing WHERE id < #n"),
          query(
              "beside a changing view", "SELECT a.* FROM a JOIN changing USING (id) WHERE id < #n"),
          new Form(
              "failing page", Kind.FAILING_QUERY, "SELECT *, 1 / (id - #n) FROM a WHERE id < 30"),
          new Form(
              "bound insert",
              Kind.WRITE,
              UPSERT
                  + "VALUES (#id * <1|7>, 'p' || #n, #id, <NULL|concat('n', #id)>, ?) <|ON CONFLICT DO NOTHING> <|RETURNING id, value>"),
          new Form(
              "new row",
              Kind.WRITE,
              "INSERT INTO b (tickets, id, parent) VALUES (?, 20000 + #id, #id)"),
          query("simple count", "SELECT count(*) FROM <a|b> WHERE id > #id"),
          new Form("plain insert", Kind.WRITE, "INSERT INTO copies VALUES (#n)"),
          new Form("bound update", Kind.WRITE, "UPDATE a SET value = #id WHERE id = #id"),
          new Form(
              "update with tickets",
              Kind.WRITE,
              "UPDATE <a SET value|b SET code> = #n, tickets = ? WHERE id <= #n|BETWEEN #n AND 9>"),
          new Form(
              "update of new rows",
              Kind.WRITE,
              "UPDATE b SET code = #n, tickets = ? WHERE id > 20000 + #id"),
          new Form("bound delete", Kind.WRITE, "DELETE FROM b WHERE id = #id"));

  /** Changes of schema, for a migration. Each is valid after any others. */
  static final List<String> CHANGES =
      List.of(
          "CREATE OR REPLACE VIEW changing AS TABLE p",
          "CREATE OR REPLACE VIEW changing AS SELECT id FROM b",
          "CREATE OR REPLACE VIEW changing AS SELECT id FROM a ORDER BY id OFFSET 3",
          "ALTER TABLE b ADD IF NOT EXISTS extra int DEFAULT 5",
          "ALTER TABLE b DROP IF EXISTS extra",
          "ALTER TABLE b RENAME code TO x; ALTER TABLE b RENAME parent TO code; ALTER TABLE b RENAME x TO parent",
          "CREATE INDEX IF NOT EXISTS by_value ON a (value)",
          "DROP INDEX IF EXISTS by_value",
          """
          CREATE OR REPLACE FUNCTION negate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.value := -NEW.value; RETURN NEW; END';
          CREATE OR REPLACE TRIGGER negate BEFORE INSERT ON a FOR EACH ROW EXECUTE FUNCTION negate()
          """,
          "DROP TRIGGER IF EXISTS negate ON a");

  private Forms() {}

  /** Gives each parameter but the writer's ticket a number. */
  static String withNumbers(String sql, Random random, int rows) {
    return Pattern.compile("#(id|n)")
        .matcher(sql)
        .replaceAll(place -> "#" + fill(place.group(1), random, rows));
  }

  private static Form query(String name, String template) {
    return new Form(name, Kind.QUERY, template);
  }

  private static String fill(String place, Random random, int rows) {
    if (place.startsWith("w ")) {
      return pick(
              random,
              "@.id < " + random.nextInt(rows),
              "@.id = " + random.nextInt(rows),
              "@.patient = 'p" + random.nextInt(30) + "'",
              "lower(@.patient) LIKE 'p1%'",
              "@.value % 7 = " + random.nextInt(7),
              "(@.note IS NULL OR @.value > " + random.nextInt(rows) + ")",
              "true")
          .replace("@", place.substring(2));
    }
    return switch (place) {
      case "limit" -> "LIMIT %d OFFSET %d".formatted(1 + random.nextInt(20), random.nextInt(3) * 7);
      case "id" -> "" + random.nextInt(rows);
      case "n" -> "" + random.nextInt(30);
      default -> pick(random, place.split("\\|", -1));
    };
  }

  static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
