"""A Python worker and service beside a sidecar, with a thread for each route."""

import argparse
import json
import os
import threading
import time
import traceback
import uuid
from collections.abc import Callable
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import fenceline
import fenceline.http
import psycopg
from fenceline.postgres import Database

from .link import Job, Link
from .routes import ATTACHMENT, data

UPSERT = """INSERT INTO results VALUES (%s, %s, %s, %s, false, %s)
ON CONFLICT (id) DO UPDATE SET version = excluded.version, viewed = false, tickets = excluded.tickets"""
PAGE = "SELECT slot, version, tickets FROM results WHERE ward = %s ORDER BY slot OFFSET %s LIMIT %s"
Reply = tuple[tuple[str, str], bytes]
JOB_S = 0.3
REST_S = 0.03


class Worker:
    def __init__(self, args: argparse.Namespace) -> None:
        self._args = args
        self._sidecar = fenceline.Sidecar(args.api_port)
        self._log = (args.files / "python").open("ab")
        self._connection = psycopg.connect(args.database)

    def file(self, job: Job) -> None:
        self._sidecar.write(self._log, data(job.route, job.ticket).encode(), [job.ticket])

    def export(self, job: Job) -> None:
        with self._sidecar.export(f"{uuid.uuid4()}.export") as export:
            for ticket in (job.ticket, job.other):
                export.write(data(job.route, ticket).encode(), [ticket])
            time.sleep(0.1)
        if export.left_out:
            raise fenceline.Revoked("a record was left out")

    def commit(self, job: Job) -> None:
        if self._connection.closed:
            self._connection = psycopg.connect(self._args.database)
        database = Database(self._sidecar, self._connection)
        row = [str(uuid.uuid4()), job.patient, ATTACHMENT + data(job.route, job.ticket)]
        with database.transaction([job.ticket]):
            database.write("INSERT INTO notes VALUES (%s, %s, %s, %s)", [*row, [job.ticket]])
            time.sleep(0.02)

    def answer(self, method: str, path: str, ticket: str) -> Reply:
        with psycopg.connect(self._args.database) as connection:
            database = Database(self._sidecar, connection)
            match method, *path.split("/")[1:]:
                case "PUT", "results", ward, slot, version:
                    with database.transaction([ticket]):
                        database.write(UPSERT, [ward + slot, ward, int(slot), int(version), [ticket]])
                    return fenceline.http.UNGUARDED, b""
                case "GET", "results", ward, page, size:
                    rows = database.select(PAGE, [ward, int(page) * int(size), int(size)])
                    label = fenceline.http.header([ticket, *(each for row in rows for each in row.tickets)])
                    return label, json.dumps({"rows": [[row["slot"], row["version"]] for row in rows]}).encode()
                case _:
                    rows = database.select("SELECT * FROM notes WHERE patient = %s", [path.rpartition("/")[2]])
                    lines = [fenceline.http.line(row["body"].encode(), row.tickets) for row in rows]
                    return fenceline.http.bulk_header(ticket), b"".join(lines)

    def serve(self, way: Callable[[Job], None]) -> None:
        link = Link(self._args.dispatcher_host, self._args.dispatcher_port)
        while True:
            job, end = link.job(f"{self._args.name}/{way.__name__}"), time.monotonic() + JOB_S
            try:
                while time.monotonic() < end:
                    way(job)
                    time.sleep(0.003)
            except fenceline.Refused as refusal:
                reason = "REVOKED" if isinstance(refusal, fenceline.Revoked) else "LEASE_EXPIRED"
                tickets = [job.ticket, job.other] if way == self.export else [job.ticket]
                link.tell("refused", job.route, reason, ",".join(tickets))
            except (fenceline.Error, psycopg.Error) as failure:
                traceback.print_exc()
                link.tell("failed", job.route, type(failure).__name__)
            time.sleep(REST_S)


def service(worker: Worker, port: int) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            try:
                status, (label, body) = 200, worker.answer(self.command, self.path, self.headers["Reader-Ticket"])
            except fenceline.Refused as refusal:
                status = 403 if isinstance(refusal, fenceline.Revoked) else 503
                label, body = fenceline.http.UNGUARDED, b""
            self.send_response_only(status)
            self.send_header(*label)
            self.send_header("Fenceline-Closing-Line", "left out: {count}")
            self.send_header("Content-Length", str(len(body)))
            with suppress(ConnectionError):
                self.end_headers()
                self.wfile.write(body)

        do_PUT = do_GET

    return ThreadingHTTPServer(("127.0.0.1", port), Handler)


def halt(failure: threading.ExceptHookArgs) -> None:
    """The machine starts it again."""
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=Path, required=True)
    for option in ("name", "database", "dispatcher-host"):
        parser.add_argument(f"--{option}", required=True)
    for option in ("dispatcher-port", "api-port", "service-port"):
        parser.add_argument(f"--{option}", type=int, required=True)
    args = parser.parse_args()
    threading.excepthook = halt
    worker = Worker(args)
    for way in (worker.file, worker.export, worker.commit):
        threading.Thread(target=worker.serve, args=(way,), daemon=True).start()
    service(worker, args.service_port).serve_forever()


main()
