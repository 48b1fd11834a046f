"""Transactions on psycopg 3 whose commit the server refuses if it comes late."""

import itertools
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
from psycopg.pq import TransactionStatus
from psycopg.rows import tuple_row

from ._api import Error, Refused, Revoked, listed
from ._lasting import await_durable, require_none, searching
from ._purge import Purger
from ._short import ShortRun, Verdicts, find_revoked
from ._sidecar import Sidecar
from ._statement import Parameters, Row, Statement, raise_if_unchecked

__all__ = ["CommitMissed", "Database", "OutcomeUnknown", "Parameters", "Row"]

# The states of what a table can do and a view cannot, such as MERGE before PostgreSQL 17.
_VIEW_LIMITS = ("0A000", "42703", "42704", "42803", "42809")
_VIEW_REMEDY = "where it needs a protected table and not its view, name NAME_stored"

_CAME_LATE = "22023"
_MOST_WINDOWS = 10
_MISSED = "the commit missed its window, and was rolled back"


class CommitMissed(Error):
    """The commit came too late, and was rolled back: try again."""


class OutcomeUnknown(Error):
    """The commit was not confirmed as durable, and may have happened."""


@contextmanager
def _without_values() -> Iterator[None]:
    """The server quotes rows in its errors, revoked ones too, and errors end up in logs."""
    try:
        yield
    except psycopg.Error as failure:
        facts = failure.diag
        if facts.sqlstate not in (None, "FL003"):
            names = (facts.table_name, facts.column_name, facts.constraint_name)
            remedy = _VIEW_REMEDY if facts.sqlstate in _VIEW_LIMITS else None
            # In place, since a new error would keep this one as its context.
            parts = (f"SQL state {facts.sqlstate}", *names, remedy)
            failure.args = (", ".join(filter(None, parts)),)
            failure._info = None
        raise


class Database:
    """A psycopg connection, with no transaction open between calls."""

    def __init__(self, sidecar: Sidecar, connection: psycopg.Connection[Any]) -> None:
        self._sidecar = sidecar
        self._api = sidecar._api
        self._dsn = ""
        self._connection = connection
        self._tickets: list[str] = []
        self._written: set[str] = set()
        self._unsettled = 0
        self._protocol: dict[str, Any] = {}
        self._verdicts = Verdicts()

    @contextmanager
    def transaction(self, tickets: Iterable[str]) -> Iterator[None]:
        """Commits what the block does on the connection if the tickets are still current then."""
        own = listed(tickets)
        self._begin_call()
        # Rows that are rolled back still reach the heap and the WAL.
        if find_revoked(self._api, own):
            raise Revoked("the grant has been revoked")
        self._protocol = self._protocol or self._api.call("GET", "/v1/postgres")
        committed = False
        try:
            # Inside this, psycopg refuses a commit of the caller's own.
            with _without_values(), self._connection.transaction():
                self._connection.execute(self._protocol["forbid_commit"], prepare=False)
                self._tickets = own
                self._written = set()
                self._unsettled = 0
                try:
                    with searching(self._connection, True):
                        yield
                finally:
                    self._tickets = []
                self._commit(list(self._written.union(own)))
                committed = True
        except psycopg.IntegrityError:
            # A broken key tells of a row.
            with self._connection.transaction():
                await_durable(self._connection, saw_rows=True)
            raise
        except psycopg.Error:
            # psycopg ends its block with a COMMIT of its own, which has nothing left to commit.
            if not committed:
                raise

    def write(self, statement: str, parameters: Parameters = None) -> int:
        """Changes a protected table inside `transaction`, and returns the number of rows."""
        if not self._tickets:
            raise Error("write to a protected table inside Database.transaction")
        self._require_open()
        self._unsettled += 1
        try:
            with _without_values(), searching(self._connection, False):
                count = self._write(statement, parameters)
        except psycopg.Error:
            self._unsettled -= 1
            raise
        self._unsettled -= 1
        return count

    def _write(self, statement: str, parameters: Parameters) -> int:
        short = self._short(statement, parameters)
        if short.insert(self._written):
            return 1
        check = Statement(self._api, self._connection, self._protocol, statement, parameters)
        # After a failure, the savepoint takes back what has not been checked.
        with self._connection.transaction():
            require_none(self._connection, statement)
            self._written.update(check.run(self._tickets))
            short.note_reported([])
        return check.count

    def select(self, query: str, parameters: Parameters = None) -> list[Row]:
        """What the query would give if all revoked rows had been deleted."""
        self._begin_call()
        short = self._short(query, parameters)
        with _without_values():
            rows = short.select()
        if rows is None:
            check = self._query(query, parameters, False)
            rows = check.rows()
            # Only a row shows where its columns are from.
            if rows:
                with _without_values():
                    short.note_reported(check.origins)
        return rows

    def _short(self, sql: str, parameters: Parameters) -> ShortRun:
        self._protocol = self._protocol or self._api.call("GET", "/v1/postgres")
        return ShortRun(
            self._verdicts, self._api, self._connection, self._protocol, sql, parameters
        )

    def select_without_held(
        self, query: str, parameters: Parameters = None
    ) -> tuple[list[Row], int]:
        """Also leaves out the rows that are on hold, and returns how many grants had such rows."""
        check = self._query(query, parameters, True)
        return check.rows(), check.held()

    def _query(self, query: str, parameters: Parameters, omit_held: bool) -> Statement:
        self._begin_call()
        self._protocol = self._protocol or self._api.call("GET", "/v1/postgres")
        check = Statement(self._api, self._connection, self._protocol, query, parameters)
        with _without_values(), self._connection.transaction(force_rollback=True):
            self._connection.execute("SET TRANSACTION READ ONLY", prepare=False)
            check.run(None, omit_held)
        return check

    def _begin_call(self) -> None:
        if self._connection.info.transaction_status != TransactionStatus.IDLE:
            raise Error("the connection is closed, or has a transaction open already")
        self._dsn = self._dsn or self._connection.info.dsn
        Purger.look(self._sidecar, self._connection, self._dsn)

    def _require_open(self) -> None:
        if self._connection.info.transaction_status == TransactionStatus.IDLE:
            raise Error("the block ended the transaction itself, which nothing checked")

    def _commit(self, tickets: list[str]) -> None:
        self._require_open()
        if self._unsettled:
            raise Error("a write was refused or interrupted, so the transaction is rolled back")
        for missed in range(_MOST_WINDOWS):
            try:
                if self._commit_within_window(tickets):
                    return
            except Refused:
                if not missed:
                    raise
                break
            self._connection.execute(self._protocol["reopen"], prepare=False)
        raise CommitMissed(_MISSED)

    def _commit_within_window(self, tickets: list[str]) -> bool:
        """Returns False if the server found it late, and the transaction can be reopened."""
        server = f"{self._connection.info.host}:{self._connection.info.port}"
        durability = None
        for attempt in itertools.count():
            setting, _, _, opened = self._open_window()
            # An older sidecar's SQL gives the window's own setting from the second attempt on.
            durability = durability or setting
            window = {"server": server, "durability": durability, "opened_millis": opened}
            request = {"tickets": tickets, "attempt": attempt, **window}
            answer = self._api.call("POST", "/v1/postgres/commits", request)
            if "permit" in answer:
                break
        # With any other failure the commit may still land, so the permit is left to run out.
        try:
            self._send_commit(answer["sql"])
        except psycopg.errors.SerializationFailure:
            self._api.give_back(answer["permit"])
            raise
        except psycopg.Error as failure:
            if failure.sqlstate not in self._protocol["late"]:
                raise OutcomeUnknown("the commit may or may not have happened") from failure
            self._api.give_back(answer["permit"])
            # An older sidecar's SQL sets no savepoint to go back to.
            if failure.sqlstate == _CAME_LATE and "reopen" in self._protocol:
                return False
            raise CommitMissed(_MISSED) from failure
        self._api.give_back(answer["permit"])
        return True

    def _open_window(self) -> tuple[Any, ...]:
        try:
            return self._send(self._protocol["open_window"])
        except psycopg.Error as failure:
            raise_if_unchecked(failure)
            raise

    def _send_commit(self, sql: str) -> None:
        sources: list[str | None] = []

        def note(notice: psycopg.errors.Diagnostic) -> None:
            sources.append(notice.source_function)

        self._connection.add_notice_handler(note)
        try:
            self._send(sql)
        finally:
            self._connection.remove_notice_handler(note)
        # A wait for a standby that someone cancels ends with a mere warning.
        if "SyncRepWaitForLSN" in sources:
            raise OutcomeUnknown("the commit may not have reached the standby")

    def _send(self, sql: str) -> tuple[Any, ...]:
        """Sends one simple-protocol message, and returns the row of its last result."""
        cursor = self._connection.cursor(row_factory=tuple_row).execute(sql, prepare=False)
        while cursor.nextset():
            pass
        return cursor.fetchall()[0]
