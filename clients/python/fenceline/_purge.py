"""Deletes the revoked rows of protected tables unasked, as dumps and replicas ask no guard."""

import atexit
import logging
import math
import os
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import psycopg
from psycopg.rows import tuple_row

from ._sidecar import Sidecar

_LOG = logging.getLogger("fenceline")

_ANY_TABLE = (
    "SELECT 1 FROM fenceline_guard.purged_tables()"
    " UNION ALL SELECT 1 FROM fenceline_guard.tables, pg_roles r"
    " WHERE pg_has_role(session_user, r.oid, 'MEMBER') AND NOT pg_has_role(r.oid, 'USAGE')"
    " AND fenceline_guard.may_purge(rolname, stored, shown) LIMIT 1"
)

# A program can take any of these between two calls, as for its tenants.
_ROLES = (
    "SELECT rolname FROM pg_roles WHERE pg_has_role(session_user, oid, 'MEMBER')"
    " ORDER BY rolname <> current_user"
)
_TABLES = (
    "SELECT stored::oid, stored::text, query, fenceline_guard.has_own_policies(stored)"
    " FROM fenceline_guard.purged_tables()"
)
_BEGIN = "SELECT fenceline_guard.limit_silence(), fenceline_guard.begin_sweep(%s, true)"
_PURGE = "SELECT * FROM fenceline_guard.purge(%s::oid, %s::jsonb)"
_NOTE_SWEEP = "SELECT fenceline_guard.note_sweep(%s::oid, '0')"

# Another process may have done it, as among the workers of one server.
_WAS_SWEPT = "SELECT fenceline_guard.was_swept(%s::oid, make_interval(secs => %s))"

_ROWS_A_CALL = 1_000
_MOST_FOUND = 100_000
_LOOK_SECONDS = 30.0
_PAUSE_SECONDS = 4.0
_EXIT_SECONDS = 5.0

# Sweeping takes at most a tenth of the time.
_PAUSE_PER_WORK = 9


class Purger:
    """A process's one purger of a database. It sweeps on a thread and a connection of its own."""

    def __init__(self, sidecar: Sidecar, dsn: str) -> None:
        self._sidecar = sidecar
        self._dsn = dsn
        self._password = ""
        self._scan_until = math.inf
        self._next_look = 0.0
        self._pause = _PAUSE_SECONDS
        self._pid = os.getpid()
        self._started = threading.Lock()
        self._exiting = threading.Event()
        self._thread = threading.Thread(target=self._follow, name="fenceline-purger", daemon=True)

    @staticmethod
    def look(sidecar: Sidecar, connection: psycopg.Connection[Any], dsn: str) -> None:
        """Starts the purger of an idle connection's database, if its login may purge a table."""
        key = (os.getpid(), dsn)
        purger = _PURGERS.get(key) or _PURGERS.setdefault(key, Purger(sidecar, dsn))
        if time.monotonic() >= purger._next_look:
            purger._next_look = time.monotonic() + _LOOK_SECONDS
            purger._sidecar, purger._password = sidecar, connection.info.password
            purger._start_if_needed(connection)

    def _start_if_needed(self, connection: psycopg.Connection[Any]) -> None:
        if self._started.locked():
            return
        try:
            with connection.transaction(force_rollback=True):
                cursor = connection.cursor(row_factory=tuple_row)
                table = cursor.execute(_ANY_TABLE, prepare=False).fetchone()
        except psycopg.ProgrammingError:
            _LOG.warning("no revoked row is purged until this release's protect.sql has been run")
            return
        if table and self._started.acquire(blocking=False):
            self._thread.start()
            atexit.register(self._finish)

    def _finish(self) -> None:
        """Lets a short program's only sweep delete what it has found."""
        if os.getpid() == self._pid:
            self._scan_until = time.monotonic() + _EXIT_SECONDS - 1
            self._exiting.set()
            self._thread.join(_EXIT_SECONDS)

    def _follow(self) -> None:
        while True:
            began = time.monotonic()
            try:
                self._sweep_all()
            except Exception as failure:
                _warn("the database", failure)
            self._pause = _PAUSE_SECONDS + _PAUSE_PER_WORK * (time.monotonic() - began)
            if self._exiting.wait(self._pause):
                return

    def _sweep_all(self) -> None:
        with psycopg.connect(
            self._dsn, password=self._password or None, autocommit=True, prepare_threshold=None
        ) as connection:
            due: dict[int, bool] = {}
            for role in connection.execute(_ROLES).fetchall():
                # Since PostgreSQL 16, a member may lack the right to take a role.
                with suppress(psycopg.errors.InsufficientPrivilege):
                    connection.execute("SELECT set_config('role', %s, false)", role)
                    self._sweep_as_role(connection, due)

    def _sweep_as_role(self, connection: psycopg.Connection[Any], due: dict[int, bool]) -> None:
        """One table's failure keeps no other's rows."""
        for table, name, query, has_policies in connection.execute(_TABLES).fetchall():
            try:
                if table not in due:
                    swept = connection.execute(_WAS_SWEPT, (table, self._pause))
                    # A policy may have hidden rows from that sweep.
                    due[table] = not swept.fetchall()[0][0] or has_policies
                if due[table]:
                    self._sweep(connection, table, name, query)
                    # A policy may show the next role other rows.
                    due[table] = has_policies
            except Exception as failure:
                _warn(name, failure)

    def _sweep(
        self, connection: psycopg.Connection[Any], table: int, name: str, query: str
    ) -> None:
        left = stuck = 0
        while True:
            found = self._find(connection, query, left)
            # Without a key, one scan deletes all the rows of a ticket.
            distinct = list(dict.fromkeys(found))
            counts = [
                self._delete(connection, table, distinct[start:start + _ROWS_A_CALL])
                for start in range(0, len(distinct), _ROWS_A_CALL)
            ]
            left += max(0, len(found) - sum(deleted for deleted, _ in counts))
            stuck += sum(kept for _, kept in counts)
            if len(found) < _MOST_FOUND:
                break
        if time.monotonic() < self._scan_until:
            connection.execute(_NOTE_SWEEP, (table,))
        else:
            _LOG.warning("the exit cut the purge of %s short; run 'fenceline purge' too", name)
        if stuck:
            _LOG.warning("%d revoked rows of %s stay, for live rows or a rule", stuck, name)

    def _find(
        self, connection: psycopg.Connection[Any], query: str, to_skip: int
    ) -> list[tuple[str, str]]:
        """Each revoked row's key as JSON, and one of its revoked tickets."""
        found: list[tuple[str, str]] = []
        with connection.transaction(), connection.cursor("sweep", row_factory=tuple_row) as scan:
            connection.execute(_BEGIN, ([],))
            scan.execute(query)
            while len(found) < _MOST_FOUND and (rows := scan.fetchmany(_ROWS_A_CALL)):
                rows = [(key, set(map(str, tickets))) for key, tickets in rows]
                revoked = self._revoked(ticket for _, tickets in rows for ticket in tickets)
                met = [(key, min(own)) for key, tickets in rows if (own := revoked & tickets)]
                found += met[to_skip:]
                to_skip = max(0, to_skip - len(met))
                if time.monotonic() >= self._scan_until:
                    break
        return found

    def _delete(
        self, connection: psycopg.Connection[Any], table: int, rows: list[tuple[str, str]]
    ) -> tuple[int, int]:
        """The server reports the rows that refer to these. If some are revoked, it tries again."""
        keys = f"[{','.join(key for key, _ in rows)}]"
        revoked = {ticket for _, ticket in rows}
        referrers: set[str] = set()

        def note(notice: psycopg.errors.Diagnostic) -> None:
            for line in (notice.message_primary or "").splitlines():
                if notice.sqlstate == "FL100" and line.startswith("P"):
                    referrers.update(line[1:].split(","))

        connection.add_notice_handler(note)
        try:
            total = 0
            while True:
                with connection.transaction():
                    connection.execute(_BEGIN, (list(revoked),))
                    deleted, stuck = connection.execute(_PURGE, (table, keys)).fetchall()[0]
                total += deleted
                more = self._revoked(referrers - revoked)
                if not (stuck and more):
                    return total, stuck
                revoked |= more
        finally:
            connection.remove_notice_handler(note)

    def _revoked(self, tickets: Iterable[str]) -> set[str]:
        """A damaged ticket is not known to be revoked, and must not keep the others' rows."""
        distinct = list(set(tickets))
        try:
            return self._sidecar._find("revoked", distinct, allows_foreign=True)
        except ValueError:
            half = len(distinct) // 2
            if not half:
                return set()
            return self._revoked(distinct[:half]) | self._revoked(distinct[half:])


def _warn(place: str, failure: Exception) -> None:
    """The server's own text could quote a row."""
    cause = getattr(failure, "sqlstate", None) or failure
    _LOG.warning("a purge of %s failed, and will be tried again: %s", place, cause)


_PURGERS: dict[tuple[int, str], Purger] = {}
