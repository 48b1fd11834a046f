"""The package's calls against a running sidecar and database, which PythonIT provides."""

import gzip
import os
import re
import unittest
from pathlib import Path
from typing import Any

import psycopg

import fenceline
from fenceline import http
from fenceline.postgres import Database

LIVE = [os.environ["LIVE"]]
DEAD = [os.environ["DEAD"]]
EXPORTS = Path(os.environ["EXPORTS"])
INSERT = "INSERT INTO results VALUES (%s, %s)"
sidecar = fenceline.Sidecar(int(os.environ["API_PORT"]))


class Files(unittest.TestCase):
    def test_a_write_passes_the_buffer_and_a_refused_one_leaves_nothing(self) -> None:
        path = EXPORTS / "appended"
        with path.open("wb") as file:
            file.write(b"head ")
            sidecar.write(file, bytes(9_000_000), LIVE)
            self.assertEqual(path.read_bytes(), b"head " + bytes(9_000_000))
            self.assertRaises(fenceline.Revoked, sidecar.write, file, b"dead", LIVE + DEAD)
        self.assertEqual(path.stat().st_size, 9_000_005)

    def test_an_export_leaves_revoked_records_out(self) -> None:
        large = os.urandom(3_000_000)
        with sidecar.export("mixed") as export:
            for number in range(30_000):
                export.write(b"x", DEAD if number % 3 else LIVE)
            export.write(large, LIVE)
            self.assertFalse((EXPORTS / "mixed").exists())
        self.assertEqual((EXPORTS / "mixed").read_bytes(), b"x" * 10_000 + large)
        self.assertEqual(export.left_out, 20_000)
        self.assertRaises(FileExistsError, sidecar.export, "mixed")

    def test_an_export_that_fails_is_not_kept(self) -> None:
        with self.assertRaises(KeyError), sidecar.export("failed") as export:
            export.write(bytes(2_000_000), LIVE)
            raise KeyError
        self.assertFalse((EXPORTS / "failed").exists())

    def test_bad_input_is_named(self) -> None:
        self.assertRaisesRegex(ValueError, "file's name", sidecar.export, "a/b")
        self.assertRaisesRegex(ValueError, "not a ticket", sidecar.find_revoked, ["nonsense"])
        self.assertRaisesRegex(TypeError, "list", http.header, LIVE[0])
        self.assertRaisesRegex(ValueError, "one line", http.line, b"a\nb", LIVE)
        with gzip.open(EXPORTS / "packed.gz", "wb") as packed:
            self.assertRaisesRegex(ValueError, "encoder", sidecar.write, packed, b"x", LIVE)
        reading, writing = os.pipe()
        with open(reading, "rb"), open(writing, "wb") as pipe:
            self.assertRaisesRegex(ValueError, "regular", sidecar.write, pipe, b"x", LIVE)

    def test_an_absent_sidecar_is_an_expired_lease(self) -> None:
        absent = fenceline.Sidecar(int(os.environ["UNUSED_PORT"]))
        self.assertFalse(absent.await_lease(0))
        self.assertRaises(fenceline.LeaseExpired, absent.export, "none")
        self.assertTrue(sidecar.await_lease(0))


class Postgres(unittest.TestCase):
    def setUp(self) -> None:
        self.connection = psycopg.connect(os.environ["DATABASE"])
        self.addCleanup(self.connection.close)
        self.database = Database(sidecar, self.connection)

    def store_revoked(self, key: int) -> None:
        """Stands for a row whose ticket was revoked after its commit."""
        with self.connection.transaction():
            self.connection.execute("SELECT fenceline_guard.admit('results')")
            self.connection.execute(INSERT, [key, LIVE + DEAD])

    def stored(self, key: int) -> int:
        return len(self.database.select("SELECT * FROM results WHERE id = %s", [key]))

    def test_a_protected_table_gives_only_current_rows(self) -> None:
        for autocommit in (False, True):
            self.connection.autocommit = autocommit
            with self.database.transaction(LIVE):
                self.database.write(INSERT, [1, LIVE])
            self.store_revoked(1)
        self.assertEqual(self.stored(1), 2)

    def test_nothing_is_worked_out_from_revoked_rows(self) -> None:
        for query in (
            "SELECT count(*) FROM results",
            "SELECT count(*), min(tickets) AS tickets FROM results",
            "SELECT tickets, count(*) OVER () FROM results",
            "SELECT tickets, (SELECT max(id) FROM results) FROM results",
        ):
            with self.subTest(query), self.assertRaises(ValueError):
                self.database.select(query)
        with self.assertRaisesRegex(ValueError, "one table"), self.database.transaction(LIVE):
            self.database.write("INSERT INTO landed SELECT id FROM results")

    def test_an_error_quotes_no_value(self) -> None:
        self.store_revoked(4711)
        with self.assertRaises(psycopg.errors.InvalidTextRepresentation) as caught:
            self.database.select("SELECT id::text::bool, tickets FROM results WHERE id > 4000")
        self.assertEqual(str(caught.exception), "SQL state 22P02")
        self.assertIsNone(caught.exception.diag.message_primary)

    def test_an_update_keeps_the_tickets_of_old_and_new_data(self) -> None:
        self.store_revoked(5)
        with self.database.transaction(LIVE):
            self.database.write("UPDATE results SET tickets = %s WHERE id = 5", [LIVE])
        self.assertEqual(self.stored(5), 0)

    def test_a_row_needs_tickets_of_its_own_that_are_current(self) -> None:
        with self.assertRaises(fenceline.Revoked), self.database.transaction(LIVE):
            self.database.write(INSERT, [6, LIVE])
            self.database.write(INSERT, [6, DEAD])
        with self.assertRaises(psycopg.Error), self.database.transaction(LIVE):
            self.database.write(INSERT, [6, []])
        self.assertEqual(self.stored(6), 0)

    def test_a_plain_query_fails_even_after_a_write(self) -> None:
        with self.assertRaisesRegex(psycopg.Error, "not checked"), self.database.transaction(LIVE):
            self.database.write(INSERT, [2, LIVE])
            self.connection.execute("SELECT * FROM results")
        self.assertEqual(self.stored(2), 0)

    def test_nothing_commits_unchecked(self) -> None:
        with self.assertRaises(fenceline.Revoked), self.database.transaction(DEAD):
            self.fail("the block ran")
        with self.assertRaises(psycopg.ProgrammingError), self.database.transaction(LIVE):
            self.database.write(INSERT, [3, LIVE])
            self.connection.commit()
        self.assertRaises(fenceline.Error, self.database.write, INSERT, [3, LIVE])
        self.assertEqual(self.stored(3), 0)


class Manual(unittest.TestCase):
    def test_the_examples_run(self) -> None:
        page = (Path(__file__).parents[3] / "docs/python.md").read_text()
        with psycopg.connect(os.environ["DATABASE"]) as connection:
            names: dict[str, Any] = {
                "port": int(os.environ["API_PORT"]),
                "records": [(b"live", LIVE), (b"dead", DEAD)],
                "log_path": EXPORTS / "log",
                "ticket": LIVE[0],
                "connection": connection,
            }
            for block in re.findall(r"```python\n(.*?)```", page, re.DOTALL):
                exec(block, names)
        self.assertEqual((EXPORTS / "results.ndjson").read_bytes(), b"live")
        self.assertEqual((EXPORTS / "log").read_bytes(), b"ann: 4.2\n")
        self.assertEqual(names["rows"], [{"id": 7, "tickets": LIVE}])


unittest.main()
