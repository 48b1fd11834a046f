#!/usr/bin/python3
"""Times the commands that take files, and the Python package, on small and large inputs.

Usage: commands.py [JDBC-URL PSYCOPG-DSN], of a scratch database's owner, to time backfill too.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
LAUNCHER = str(HOME / "bin/fenceline")
sys.path.insert(0, str(HOME / "clients/python"))

import fenceline  # noqa: E402


def run(*words: str) -> str:
    return subprocess.run([LAUNCHER, *words], check=True, capture_output=True, text=True).stdout


def timed(name: str, step: Callable[[], object], times: int = 1) -> None:
    start = time.monotonic()
    for _ in range(times):
        step()
    print(f"{name}: {(time.monotonic() - start) / times * 1e3:.4g} ms", flush=True)


def consent(patient: str, status: str) -> str:
    role = {"coding": [{"system": "http://terminology.hl7.org/CodeSystem/v3-ParticipationType", "code": "IRCP"}]}
    scope = {"system": "http://terminology.hl7.org/CodeSystem/consentscope", "code": "patient-privacy"}
    return json.dumps({
        "resourceType": "Consent", "status": status, "dateTime": "2026-03-01T09:00:00Z",
        "scope": {"coding": [scope]}, "patient": {"reference": f"Patient/{patient}"},
        "provision": {"type": "permit", "actor": [{"role": role, "reference": {"identifier": {"value": "diary"}}}]},
    }) + "\n"


def files(rows: int) -> None:
    name = f"n{rows}"
    Path(name + ".csv").write_text("patient,app,scope\n" + "".join(f"{name}-{i},app,labs\n" for i in range(rows)))
    timed(f"grant {rows}", lambda: run("grant", "--file", name + ".csv"))
    if len(sys.argv) > 2:
        backfill(name, rows)
    timed(f"dry run {rows}", lambda: run("revoke", "--file", name + ".csv", "--dry-run"))
    timed(f"revoke {rows}", lambda: run("revoke", "--file", name + ".csv", "--case", name))
    timed(f"bundle {rows}", lambda: run("bundle", name + ".bundle", "--case", name))
    key = str(next(Path(".fenceline").rglob("receipt.pub")))
    timed(f"verify {rows}", lambda: run("verify", name + ".bundle", "--key", key))
    for status in "active", "inactive":
        Path("c.ndjson").write_text("".join(consent(f"c{name}-{i}", status) for i in range(rows)))
        timed(f"consent {status} {rows}", lambda: run("consent", "c.ndjson"))
        timed(f"consent {status} again {rows}", lambda: run("consent", "c.ndjson"))
    listed = min(rows, 1_000)
    Path("one.csv").write_text("patient,app,scope\n" + "".join(f"{name},app,s{i}\n" for i in range(listed)))
    run("grant", "--file", "one.csv")
    timed(f"list a patient's {listed}", lambda: run("grants", "--patient", name))


def backfill(table: str, rows: int) -> None:
    import psycopg
    with psycopg.connect(sys.argv[2]) as connection:
        connection.execute(f"CREATE TABLE {table} AS SELECT '{table}-' || i AS patient"
                           f" FROM generate_series(0, {rows - 1}) i".encode())
    timed(f"backfill {rows}", lambda: run("backfill", "--database", sys.argv[1], "--table", table,
                                          "--patient-from", "patient", "--app", "app", "--scope", "labs"))


def python() -> None:
    tickets = [run("grant", "--patient", "py", "--app", "app", "--scope", "labs").strip()]
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    words = ["sidecar", "--host-dir", ".fenceline/run/local", "--name", "bench", "--owner", "bench",
             "--api-port", str(port), "--pid-permits-only", "--export-dir", "."]
    with subprocess.Popen([LAUNCHER, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            sidecar = fenceline.Sidecar(port)
            sidecar.await_lease(30)
            effects(sidecar, tickets)
        finally:
            process.terminate()


def effects(sidecar: fenceline.Sidecar, tickets: list[str]) -> None:
    with open("written", "ab") as file:
        for size, times in (100, 2_000), (100, 1_000), (1 << 20, 200):
            data = bytes(size)
            timed(f"Python write {size} B", lambda: sidecar.write(file, data, tickets), times)

    def export(records: int) -> None:
        with sidecar.export(f"export{time.monotonic_ns()}") as out:
            for _ in range(records):
                out.write(bytes(1_000), tickets)

    timed("Python export 1 kB", lambda: export(1), 100)
    timed("Python export 100 MB", lambda: export(100_000))


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    run("up", "--port", "0")
    try:
        files(10)
        files(50_000)
        python()
    finally:
        run("down")
