"""The package's calls against a running sidecar and database, which PythonIT provides."""

import array
import fcntl
import gzip
import os
import re
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

import psycopg

import fenceline
from fenceline import http
from fenceline._api import Marker

LIVE = [os.environ["LIVE"]]
DEAD = [os.environ["DEAD"]]
EXPORTS = Path(os.environ["EXPORTS"])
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

    def test_a_held_write_names_the_hold_and_leaves_nothing(self) -> None:
        with (EXPORTS / "held").open("wb") as file:
            self.assertRaises(fenceline.Held, sidecar.write, file, b"held", [os.environ["HELD"]])
        self.assertEqual((EXPORTS / "held").read_bytes(), b"")

    def test_an_array_is_written_whole(self) -> None:
        samples = array.array("d", range(5_000_000))
        with (EXPORTS / "array").open("wb") as file:
            sidecar.write(file, memoryview(samples), LIVE)
        self.assertTrue((EXPORTS / "array").read_bytes() == samples.tobytes())

    def test_a_write_that_says_that_it_was_refused_has_written_nothing(self) -> None:
        def write(size: int) -> None:
            """Gets one permit, and then finds no lease."""
            calls = iter([sidecar._api.call])

            def call(*arguments: Any) -> Any:
                for real in calls:
                    return real(*arguments)
                raise fenceline.LeaseExpired

            with path.open("wb") as file, mock.patch.object(sidecar._api, "call", call):
                sidecar.write(file, bytes(size), LIVE)

        path = EXPORTS / "large"
        write(20 << 20)
        self.assertEqual(path.stat().st_size, 20 << 20)
        with self.assertRaises(fenceline.PartlyWritten) as raised:
            write(65 << 20)
        self.assertEqual(path.stat().st_size, raised.exception.written)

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

    def test_a_large_revoked_record_counts_once(self) -> None:
        with sidecar.export("counted") as export:
            export.write(bytes(5_000_000), DEAD)
            export.write(b"live", LIVE)
        self.assertEqual((export.left_out, (EXPORTS / "counted").read_bytes()), (1, b"live"))

    def test_an_export_refuses_a_forked_child_and_a_late_write(self) -> None:
        with sidecar.export("forked") as export:
            export.write(b"parent", LIVE)
            if not (child := os.fork()):
                try:
                    with export:
                        export.write(b"child", LIVE)
                except fenceline.Error:
                    os._exit(0)
                os._exit(1)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertRaisesRegex(fenceline.Error, "ended", export.write, b"late", LIVE)
        self.assertEqual((EXPORTS / "forked").read_bytes(), b"parent")

    def test_a_write_that_is_cut_short_leaves_a_childs_marker_disarmed(self) -> None:
        inherited: list[int] = []
        arm = Marker.arm

        def arm_fork_and_time_out(marker: Marker) -> None:
            arm(marker)
            inherited.append(os.dup(marker.file.fileno()))
            raise TimeoutError

        with (EXPORTS / "cut").open("wb") as file:
            with mock.patch.object(Marker, "arm", arm_fork_and_time_out):
                self.assertRaises(TimeoutError, sidecar.write, file, b"x", LIVE)
        with open(inherited[0], "rb") as copy:
            self.assertFalse(fcntl.fcntl(copy, fcntl.F_GETFL) & os.O_ASYNC)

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


class Manual(unittest.TestCase):
    def test_the_examples_run(self) -> None:
        page = (Path(__file__).parents[3] / "docs/other-languages.md").read_text()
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
