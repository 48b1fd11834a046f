"""Statements on a protected table, compared with a plain one that lacks the revoked rows.

PythonIT provides the sidecar and the database, and also runs this under gevent.
"""

import os
import signal
import sys
import time
import traceback
import unittest
from collections.abc import Callable
from contextlib import closing, suppress
from types import FrameType
from typing import Any
from unittest.mock import patch

import psycopg
from psycopg.rows import dict_row

import fenceline
from fenceline._statement import Statement
from fenceline.postgres import Database, Parameters

LIVE, OTHER, DEAD, HELD = ([os.environ[name]] for name in ("LIVE", "OTHER", "DEAD", "HELD"))
INSERT = "INSERT INTO labs VALUES (%s, %s, %s, %s)"
ALL = "SELECT id, code, value FROM labs ORDER BY id"
sidecar = fenceline.Sidecar(int(os.environ["API_PORT"]))

# A superuser's statements are not checked. Its search path leads to the plain twins.
admin = psycopg.connect(os.environ["ADMIN"], autocommit=True, row_factory=dict_row)
admin.execute(
    """
    DROP SCHEMA IF EXISTS twin CASCADE;
    DROP TABLE IF EXISTS labs_stored, copies, unprotected CASCADE;
    DROP FUNCTION IF EXISTS highest, peek;
    DROP ROLE IF EXISTS definer;
    CREATE ROLE definer;
    CREATE SCHEMA twin;
    CREATE TABLE public.copies (value int);
    CREATE TABLE public.unprotected (id int, tickets text[]);
    INSERT INTO public.unprotected VALUES (1, '{}');
    GRANT ALL ON public.copies, public.unprotected TO worker
    """
)
for schema in ("public", "twin"):
    admin.execute(
        f"""
        SET search_path = {schema};
        CREATE TABLE labs (id int PRIMARY KEY, code text, value int, tickets text[] NOT NULL);
        CREATE VIEW inner_view AS SELECT id, value FROM labs;
        CREATE VIEW outer_view AS SELECT * FROM inner_view;
        CREATE FUNCTION highest() RETURNS int LANGUAGE sql SECURITY DEFINER
          AS 'SELECT max(value) FROM {schema}.labs';
        CREATE FUNCTION peek(name text, OUT top int) LANGUAGE plpgsql SECURITY DEFINER
          AS $$BEGIN EXECUTE 'SELECT max(value) FROM ' || name INTO top; END$$;
        GRANT SELECT, INSERT, UPDATE, DELETE ON labs, outer_view TO worker
        """
    )
admin.execute("GRANT SELECT ON public.labs TO definer")
admin.execute("ALTER FUNCTION public.highest OWNER TO definer")
admin.execute("SELECT fenceline_guard.protect('public.labs')")


class Tables(unittest.TestCase):
    def setUp(self) -> None:
        """Stores 1,000 rows, of which number 5 is revoked."""
        admin.execute("TRUNCATE public.labs_stored, twin.labs, public.copies")
        admin.execute(
            "INSERT INTO twin.labs SELECT i, 'c' || i %% 7, i,"
            " CASE WHEN i %% 2 = 0 THEN %s::text[] ELSE %s END"
            " FROM generate_series(1, 1000) i WHERE i <> 5",
            [LIVE, OTHER],
        )
        admin.execute("INSERT INTO public.labs_stored SELECT * FROM twin.labs")
        admin.execute("INSERT INTO public.labs_stored VALUES (5, 'hiv', 7777, %s)", [DEAD])
        self.connection = psycopg.connect(os.environ["DATABASE"])
        self.addCleanup(self.connection.close)
        self.database = Database(sidecar, self.connection)

    def assert_reads_alike(self, query: str, parameters: Parameters = None) -> None:
        expected = admin.execute(query, parameters).fetchall()
        self.assertEqual(self.database.select(query, parameters), expected)

    def assert_writes_alike(self, statement: str, parameters: Parameters = None) -> None:
        with self.database.transaction(LIVE):
            count = self.database.write(statement, parameters)
        self.assertEqual(count, admin.execute(statement, parameters).rowcount)
        self.assert_reads_alike(ALL)

    def test_a_repeated_query_needs_no_reports_until_its_table_changes(self) -> None:
        near = "SELECT * FROM labs WHERE id BETWEEN %(id)s AND %(id)s + 1 ORDER BY id"
        page = "SELECT * FROM labs WHERE id >= %(id)s ORDER BY id LIMIT 2"
        for first in range(20, 10, -1):
            self.assert_reads_alike(near, {"id": first})
            self.assert_reads_alike(page, {"id": first})
        with patch.object(Statement, "run", side_effect=AssertionError("it had reports")):
            self.assert_reads_alike(near, {"id": 5})
            self.assertEqual(self.database.select(page, {"id": 6})[1].tickets, OTHER)
        self.assert_reads_alike(page, {"id": 5})
        admin.execute("INSERT INTO public.labs_stored VALUES (0, 'doubted', 0, %s)", [HELD])
        self.assertRaises(fenceline.Held, self.database.select, near, {"id": 0})
        self.assert_reads_alike(near, {"id": 8})
        admin.execute("GRANT SELECT ON public.labs TO PUBLIC")
        self.addCleanup(admin.execute, "REVOKE SELECT ON public.labs FROM PUBLIC")
        self.assertRaisesRegex(ValueError, "PUBLIC", self.database.select, near, {"id": 8})

    def test_nor_does_a_repeated_insert_until_it_meets_a_row(self) -> None:
        for key in range(-1, -6, -1):
            self.assert_writes_alike(INSERT, [key, "new", 1, OTHER])
        with patch.object(Statement, "run", side_effect=AssertionError("it had reports")):
            with self.database.transaction(LIVE):
                self.assertEqual(self.database.write(INSERT, [-6, "new", 1, OTHER]), 1)
                self.assertEqual(self.database._written, set(OTHER))
        admin.execute(INSERT, [-6, "new", 1, OTHER])
        with self.assertRaises(fenceline.Revoked), self.database.transaction(LIVE):
            self.database.write(INSERT, [-7, "new", 1, DEAD])
        self.assert_writes_alike(INSERT, [5, "new", 1, OTHER])

    def test_a_transactions_own_query_waits_for_a_commit_that_is_not_durable(self) -> None:
        def copy_in() -> None:
            with self.connection.cursor().copy("COPY sent FROM STDIN") as copy:
                copy.write_row([2])

        def in_batches() -> None:
            with self.connection.cursor("named") as cursor:
                cursor.execute("TABLE sent")

        ways: tuple[Callable[[], object], ...] = (
            lambda: self.connection.execute("TABLE sent"),
            in_batches,
            copy_in,
            lambda: self.connection.execute("INSERT INTO sent VALUES (1)"),
        )
        admin.execute("CREATE TABLE public.sent (id int PRIMARY KEY)")
        admin.execute("INSERT INTO public.sent VALUES (1); GRANT ALL ON public.sent TO worker")
        self.connection.execute("SET lock_timeout = 50; COMMIT")
        self.addCleanup(admin.execute, "DROP TABLE public.sent")
        admin.execute("SELECT fenceline_guard.declare_no_patient_data('public.sent')")
        entered: list[int] = []
        with admin.transaction():
            admin.execute("SET LOCAL fenceline.gap = 7; SELECT fenceline_guard.make_durable('on')")
            for number, way in enumerate(ways):
                with self.subTest(number), self.assertRaises(psycopg.errors.LockNotAvailable):
                    with self.database.transaction(LIVE):
                        entered.append(number)
                        way()
                        self.fail("it did not wait")
        self.assertEqual(len(entered), len(ways))

    def test_no_row_is_handed_out_while_the_wait_for_its_commit_cannot_run(self) -> None:
        seen: list[object] = []

        def copy_out() -> None:
            with self.connection.cursor().copy("COPY (SELECT 1) TO STDOUT") as copy:
                seen.extend(copy)

        def stream() -> None:
            seen.extend(self.connection.cursor().stream("SELECT 1"))

        for way in copy_out, stream:
            with self.subTest(way.__name__), self.assertRaisesRegex(ValueError, "named cursor"):
                with self.database.transaction(LIVE):
                    way()
        self.assertEqual(seen, [])
        with self.database.transaction(LIVE), self.connection.cursor("named") as cursor:
            self.assertEqual(list(cursor.execute("SELECT 1")), [(1,)])
        with self.connection.transaction():
            copy_out()
            stream()
        self.assertEqual(len(seen), 2)

    def test_what_a_refused_copy_has_changed_is_not_committed(self) -> None:
        admin.execute("CREATE TABLE public.jobs AS SELECT generate_series(1, 5) AS id")
        self.addCleanup(admin.execute, "DROP TABLE public.jobs")
        admin.execute("GRANT ALL ON public.jobs TO worker")
        admin.execute("SELECT fenceline_guard.declare_no_patient_data('public.jobs')")

        def take() -> None:
            with self.connection.cursor().copy("COPY (DELETE FROM jobs RETURNING id) TO STDOUT"):
                self.fail("it was not refused")

        for _ in range(10):
            with self.assertRaises(psycopg.Error), self.database.transaction(LIVE):
                self.assertRaisesRegex(ValueError, "named cursor", take)
        self.assertEqual(len(admin.execute("TABLE public.jobs").fetchall()), 5)

    def test_paging_gives_every_live_row(self) -> None:
        page = "SELECT * FROM labs ORDER BY id LIMIT 10 OFFSET %s"
        rows: list[Any] = []
        while len(rows) % 10 == 0:
            rows += self.database.select(page, [len(rows)])
        self.assertEqual(rows, admin.execute("SELECT * FROM labs ORDER BY id").fetchall())

    def test_no_result_draws_on_a_revoked_row(self) -> None:
        for autocommit in (False, True):
            self.connection.autocommit = autocommit
            for query in (
                "SELECT * FROM labs ORDER BY value DESC LIMIT 1",
                "SELECT DISTINCT ON (code) * FROM labs ORDER BY code, id",
                "SELECT count(*), max(value) FROM labs",
                "SELECT code, sum(value) FROM labs GROUP BY ROLLUP (code) ORDER BY 1",
                "SELECT id, (SELECT max(value) FROM labs) FROM labs WHERE id = 2",
                "SELECT id, lag(value) OVER (ORDER BY id) FROM labs ORDER BY id",
                "SELECT a.id, b.code FROM labs a JOIN labs b ON b.id = a.id + 1 ORDER BY 1",
                "SELECT * FROM outer_view ORDER BY id",
                "SELECT highest()",
                "SELECT id, 10000 / (value - 7777) AS share FROM labs ORDER BY id",
                "SELECT id FROM labs WHERE code LIKE 'hi%'",
            ):
                with self.subTest(query):
                    self.assert_reads_alike(query)

    def test_a_superusers_function_cannot_read_the_stored_table(self) -> None:
        with self.assertRaisesRegex(ValueError, "another owner"):
            self.database.select("SELECT peek('labs_stored')")

    def test_a_statement_that_runs_again_leaves_no_advisory_lock(self) -> None:
        with self.assertRaisesRegex(ValueError, "pg_advisory_xact_lock"):
            self.database.select("SELECT pg_advisory_lock(value) FROM labs WHERE id = 5")
        self.assertEqual(admin.execute("SELECT FROM pg_locks WHERE objid = 7777").rowcount, 0)

    def test_a_row_has_the_tickets_of_all_that_it_comes_from_and_no_others(self) -> None:
        rows = self.database.select("SELECT * FROM labs WHERE id < 3 ORDER BY id")
        self.assertEqual([row.tickets for row in rows], [OTHER, LIVE])
        for query in (
            "SELECT * FROM labs a JOIN labs b ON (a.id, b.id) = (1, 2)",
            "SELECT a.*, b.code FROM labs a JOIN labs b ON (a.id, b.id) = (1, 2)",
            "SELECT *, (SELECT max(value) FROM labs) FROM labs WHERE id = 2",
        ):
            with self.subTest(query):
                self.assertCountEqual(self.database.select(query)[0]["tickets"], LIVE + OTHER)
        total = self.database.select("SELECT sum(value) FROM labs")[0]
        self.assertCountEqual(total.tickets, LIVE + OTHER)

    def store_rows_of_many_tickets(self) -> None:
        admin.execute(
            "INSERT INTO public.labs_stored SELECT 1000 + i, 'many', 0,"
            " ARRAY(SELECT (%s::text[])[1 + (i >> bit & 1)] FROM generate_series(0, 11) bit)"
            " FROM generate_series(1, 4000) i",
            [LIVE + OTHER],
        )

    def test_reports_may_be_larger_than_one_call(self) -> None:
        self.store_rows_of_many_tickets()
        self.assertEqual(self.database.select("SELECT count(*) FROM labs"), [{"count": 4999}])

    def test_a_signal_handler_never_runs_where_it_would_lose_a_report(self) -> None:
        def ring(number: int, frame: FrameType | None) -> None:
            callers.extend(each.name for each in traceback.extract_stack(frame))

        callers: list[str] = []
        self.store_rows_of_many_tickets()
        signal.signal(signal.SIGALRM, ring)
        signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
        try:
            self.database.select("SELECT count(*) FROM labs")
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
        self.assertIn("select", callers)
        self.assertNotIn("_perform", callers)

    def test_an_update_neither_revives_nor_counts_a_revoked_row(self) -> None:
        update = "UPDATE labs SET value = 1, tickets = %s WHERE (%s::text IS NULL OR code = %s)"
        self.assert_writes_alike(update, [LIVE, "hiv", "hiv"])
        self.assert_writes_alike(update, [LIVE, None, None])
        self.assert_writes_alike("UPDATE labs SET value = 2 WHERE id = 5")
        self.assert_writes_alike("DELETE FROM labs WHERE value = 7777")

    def test_an_update_keeps_the_tickets_of_old_and_new_data(self) -> None:
        self.assert_writes_alike("UPDATE labs SET value = 0, tickets = %s WHERE id = 1", [LIVE])
        row = self.database.select("SELECT * FROM labs WHERE id = 1")[0]
        self.assertCountEqual(row["tickets"], LIVE + OTHER)

    def test_a_readers_update_leaves_the_rows_tickets_as_they_are(self) -> None:
        with self.assertRaisesRegex(ValueError, "SET tickets"), self.database.transaction(LIVE):
            self.database.write("UPDATE labs SET value = 0 WHERE id = 1")
        self.assert_writes_alike("UPDATE labs SET value = 0, tickets = '{}' WHERE id = 1")
        self.assertEqual(self.database.select("SELECT * FROM labs WHERE id = 1")[0].tickets, OTHER)

    def test_no_insert_is_lost_in_a_revoked_row(self) -> None:
        for ending in (
            "",
            " ON CONFLICT DO NOTHING",
            " ON CONFLICT (id) DO UPDATE SET value = excluded.value, tickets = excluded.tickets",
        ):
            with self.subTest(ending):
                self.setUp()
                self.assert_writes_alike(INSERT + ending, [5, "new", 1, LIVE])

    def test_no_copy_loses_its_tickets(self) -> None:
        for statement in (
            "INSERT INTO copies SELECT value FROM labs",
            f"INSERT INTO labs SELECT 0, 'max', max(value), '{{{LIVE[0]}}}' FROM labs",
        ):
            with self.subTest(statement), self.assertRaisesRegex(fenceline.Error, "rolled back"):
                with self.database.transaction(LIVE):
                    self.assertRaisesRegex(ValueError, "tickets", self.database.write, statement)
        self.assertEqual(admin.execute("SELECT * FROM public.copies").fetchall(), [])
        self.assert_reads_alike(ALL)

    def test_a_table_that_is_written_must_be_declared(self) -> None:
        with self.assertRaisesRegex(ValueError, "copies.*declare_no_patient_data"):
            with self.database.transaction(LIVE):
                self.connection.execute("INSERT INTO copies VALUES (1)")
        self.assertEqual(admin.execute("SELECT * FROM public.copies").fetchall(), [])

    def test_a_held_row_is_left_out_only_on_request(self) -> None:
        admin.execute("INSERT INTO public.labs_stored VALUES (0, 'held', 1, %s)", [HELD])
        query = "SELECT count(*) FROM labs WHERE id >= %s"
        self.assertRaises(fenceline.Held, self.database.select, query, [0])
        self.assertEqual(self.database.select_without_held(query, [0]), ([{"count": 999}], 1))
        self.assertEqual(self.database.select_without_held(query, [1]), ([{"count": 999}], 0))

    def test_no_call_is_made_that_a_rollback_would_not_undo(self) -> None:
        admin.execute("CREATE SEQUENCE IF NOT EXISTS public.numbers")
        admin.execute("GRANT ALL ON public.numbers TO worker")
        call = "SELECT setval('numbers', %s)"
        earlier = self.connection.cursor()
        ways: tuple[Callable[[], object], ...] = (
            lambda: self.database.write(call, [888]),
            lambda: self.connection.execute(call, [888]),
            lambda: earlier.executemany(call, [[888]]),
            lambda: list(earlier.stream(call, [888])),
            lambda: earlier.copy(f"COPY ({call}) TO STDOUT", [888]).__enter__(),
            lambda: psycopg.ClientCursor(self.connection).execute(call.encode(), [888]),
            lambda: self.connection.cursor("named").execute(call, [888]).fetchall(),
        )
        for way in ways:
            with self.assertRaisesRegex(ValueError, "may call setval"):
                with self.database.transaction(LIVE):
                    way()
        self.assertEqual(self.connection.execute("TABLE numbers").fetchall()[0][0], 1)
        self.connection.execute(call, [1])

    def test_a_refused_write_keeps_the_others_from_committing(self) -> None:
        with self.assertRaisesRegex(fenceline.Error, "rolled back"):
            with self.database.transaction(LIVE):
                self.database.write(INSERT, [-1, "new", 1, LIVE])
                with suppress(fenceline.Revoked):
                    self.database.write(INSERT, [-2, "new", 1, DEAD])
        self.assert_reads_alike(ALL)

    def test_a_commit_is_durable_however_often_its_window_opens(self) -> None:
        sent: list[str] = []
        call = sidecar._api.call

        def again_at_first(method: str, path: str, *rest: Any, **more: Any) -> Any:
            if path == "/v1/postgres/commits":
                sent.append(rest[0]["durability"])
            return {"again": True} if len(sent) == 1 else call(method, path, *rest, **more)

        with patch.object(sidecar._api, "call", again_at_first):
            self.assert_writes_alike(INSERT, [-1, "new", 1, LIVE])
        self.assertEqual(set(sent), {"on"})
        # Other clients send what the last window gave.
        window = call("GET", "/v1/postgres")["open_window"]
        self.assertEqual([self.database._send(window)[0] for _ in range(2)], ["on", "on"])

    def test_a_confirmed_commit_returns_though_the_connection_is_then_lost(self) -> None:
        def cut(permit: str) -> None:
            give_back(permit)
            admin.execute("SELECT pg_terminate_backend(%s, 30000)", [pid])

        give_back, pid = sidecar._api.give_back, self.connection.info.backend_pid
        with patch.object(sidecar._api, "give_back", cut), self.database.transaction(LIVE):
            self.database.write(INSERT, [-1, "new", 1, LIVE])
        self.assertEqual(admin.execute("SELECT FROM public.labs WHERE id = -1").rowcount, 1)

    def test_a_commit_needs_the_tickets_of_a_row_that_it_notifies_of(self) -> None:
        with self.database.transaction(LIVE):
            self.database.write("SELECT pg_notify('news', code) FROM labs WHERE id = 1")
            self.assertEqual(self.database._written, set(OTHER))

    def test_a_client_that_loses_a_report_gets_no_row(self) -> None:
        reply = Statement._reply

        def losing(statement: Statement, path: str, given: dict[str, Any]) -> Any:
            given["reports"] = [each for each in given["reports"] if DEAD[0] not in each]
            return reply(statement, path, given)

        for query in ("SELECT * FROM labs WHERE id = 5", "SELECT * FROM labs WHERE id IN (5, 6)"):
            with self.subTest(query), patch.object(Statement, "_reply", losing):
                self.assertRaisesRegex(ValueError, "not all read", self.database.select, query)

    def test_a_value_that_cannot_be_loaded_is_not_quoted(self) -> None:
        query = "SELECT make_date(value * 2, 1, 1) FROM labs WHERE id < 9 ORDER BY id"
        self.assert_reads_alike(query)
        with self.assertRaises(psycopg.DataError) as caught:
            self.database.select("SELECT make_date(20026, 1, 1) FROM labs")
        self.assertNotIn("20026-", "".join(traceback.format_exception(caught.exception)))

    def test_an_unsafe_set_up_is_refused(self) -> None:
        for kind in ("VIEW", "MATERIALIZED VIEW"):
            admin.execute(f"CREATE {kind} public.shown AS SELECT code FROM public.labs_stored")
            try:
                admin.execute("GRANT SELECT ON public.shown TO worker")
                self.assertRaisesRegex(ValueError, "shown", self.database.select, "TABLE shown")
            finally:
                admin.execute(f"DROP {kind} public.shown")
        with self.assertRaisesRegex(ValueError, "not protected"):
            self.database.select("SELECT id FROM unprotected")
        with psycopg.connect(os.environ["ADMIN"]) as superuser:
            with self.assertRaisesRegex(ValueError, "superuser"):
                Database(sidecar, superuser).select("SELECT code FROM labs_stored")

    def test_what_cannot_be_checked_fails(self) -> None:
        select = self.database.select
        self.assertRaises(psycopg.errors.SyntaxError, select, "SELECT 1; SELECT * FROM labs")
        self.assertRaises(psycopg.errors.ReadOnlySqlTransaction, select, "DELETE FROM labs")
        self.assertRaises(psycopg.ProgrammingError, select, "DECLARE k CURSOR FOR " + ALL)
        self.assertRaisesRegex(ValueError, "not protected", select, "SELECT * FROM unprotected")
        self.assertRaisesRegex(psycopg.Error, "NAME_stored", select, "SELECT xmin FROM labs")
        self.assert_reads_alike(ALL)
        self.assertRaises(psycopg.Error, select, "COPY (SELECT * FROM labs) TO STDOUT")

    @unittest.skipUnless("gevent" in sys.modules, "it is for the run under gevent")
    def test_a_greenlets_timeout_cancels_its_query(self) -> None:
        timeout = sys.modules["gevent"].Timeout
        start = time.monotonic()
        with self.assertRaises(timeout), timeout(0.5):
            self.database.select("SELECT pg_sleep(60)")
        self.assertLess(time.monotonic() - start, 30)
        self.assert_reads_alike(ALL)

    def test_a_write_is_one_statement(self) -> None:
        with self.assertRaises(psycopg.errors.SyntaxError), self.database.transaction(LIVE):
            self.database.write("DELETE FROM labs; COMMIT")
        self.assert_reads_alike(ALL)

    def test_a_write_that_breaks_a_constraint_says_so(self) -> None:
        with self.database.transaction(LIVE):
            with self.assertRaises(psycopg.errors.UniqueViolation):
                self.database.write(INSERT, [2, "again", 1, LIVE])
            with self.assertRaises(psycopg.errors.NotNullViolation):
                self.database.write(INSERT, [None, "no key", 1, LIVE])
            self.database.write(INSERT, [-1, "new", 1, LIVE])
        self.assertEqual(self.database.select("SELECT id FROM labs WHERE id < 1"), [{"id": -1}])

    def test_no_notice_tells_of_a_revoked_row(self) -> None:
        admin.execute(
            "CREATE OR REPLACE FUNCTION public.told(int) RETURNS int LANGUAGE plpgsql IMMUTABLE"
            " AS $$BEGIN RAISE WARNING 'row %', $1; RETURN $1; END$$"
        )
        heard: list[str | None] = []
        self.connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
        self.database.select("SELECT told(id) FROM labs WHERE id BETWEEN 4 AND 6 ORDER BY id")
        self.assertEqual(heard, ["row 4", "row 6"])

    def test_an_error_quotes_no_value(self) -> None:
        with self.assertRaises(psycopg.errors.InvalidTextRepresentation) as caught:
            self.database.select("SELECT code::bool FROM labs")
        self.assertEqual(str(caught.exception), "SQL state 22P02")
        self.assertIsNone(caught.exception.diag.message_primary)

    def test_a_row_needs_tickets_of_its_own_that_are_current(self) -> None:
        with self.assertRaises(fenceline.Revoked), self.database.transaction(LIVE):
            self.database.write(INSERT, [-1, "new", 1, LIVE])
            self.database.write(INSERT, [-2, "new", 1, DEAD])
        with self.assertRaisesRegex(ValueError, "tickets"), self.database.transaction(LIVE):
            self.database.write(INSERT, [-3, "new", 1, []])
        self.assert_reads_alike(ALL)

    def test_text_that_looks_like_a_ticket_stays_text(self) -> None:
        self.assert_writes_alike(INSERT, [-1, "fl1_" + "x" * 32, 1, LIVE])
        self.assert_writes_alike(INSERT, [-2, "see " + DEAD[0], 1, LIVE])

    def test_a_plain_statement_fails_even_after_a_write(self) -> None:
        for statement in ("SELECT * FROM labs", "COPY (SELECT * FROM labs) TO STDOUT"):
            with self.assertRaisesRegex(psycopg.Error, "not checked"):
                with self.database.transaction(LIVE):
                    self.database.write(INSERT, [-1, "new", 1, LIVE])
                    with self.connection.cursor().copy(statement) as copy:
                        list(copy)
        self.assert_reads_alike(ALL)

    def test_nothing_commits_unchecked(self) -> None:
        with self.assertRaises(fenceline.Revoked), self.database.transaction(DEAD):
            self.fail("the block ran")
        commits: tuple[Callable[[], object], ...] = (
            self.connection.commit,
            lambda: self.connection.execute("COMMIT"),
            lambda: self.database.write("COMMIT"),
        )
        for commit in commits:
            with self.assertRaises((psycopg.Error, fenceline.Error)):
                with self.database.transaction(LIVE):
                    self.database.write(INSERT, [-1, "new", 1, LIVE])
                    commit()
        with self.assertRaisesRegex(fenceline.Error, "ended"), self.database.transaction(LIVE):
            self.connection.execute("ROLLBACK")
            self.database.write(INSERT, [-1, "new", 1, LIVE])
        self.assertRaises(fenceline.Error, self.database.write, INSERT, [-1, "new", 1, LIVE])
        self.assert_reads_alike(ALL)

    def test_a_write_that_a_timeout_cuts_short_commits_nothing_unchecked(self) -> None:
        def trace(frame: FrameType, event: str, argument: object) -> Any:
            if not frame.f_code.co_filename.endswith(("/postgres.py", "/_statement.py")):
                return None
            if event == "line" and (frame.f_code, frame.f_lineno) not in seen:
                seen.add((frame.f_code, frame.f_lineno))
                raise TimeoutError
            return trace

        seen: set[object] = set()
        finished = False
        while not finished:
            with closing(psycopg.connect(os.environ["DATABASE"])) as connection:
                database = Database(sidecar, connection)
                with suppress(fenceline.Error, psycopg.Error), database.transaction(LIVE):
                    sys.settrace(trace)
                    try:
                        database.write("INSERT INTO copies SELECT value FROM labs WHERE id = 2")
                    except (TimeoutError, ValueError) as failure:
                        finished = isinstance(failure, ValueError)
                    finally:
                        sys.settrace(None)
        self.assertGreater(len(seen), 30)
        self.assertEqual(admin.execute("SELECT * FROM public.copies").fetchall(), [])


unittest.main()
