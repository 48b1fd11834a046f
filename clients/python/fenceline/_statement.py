"""Relays between PostgreSQL and the sidecar, which decides whether a statement's result stands.

The server reports the tickets of the rows that a statement meets. The sidecar has the statement
run again, with the revoked ones hidden, until it meets none. Nothing here reads its text.
"""

import copy
import importlib
import itertools
import logging
import os
import re
import sys
import threading
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import psycopg
from psycopg.pq import TransactionStatus
from psycopg.rows import tuple_row

from ._api import Api, Error, Marker

Parameters = Sequence[Any] | Mapping[str, Any] | None

_PATH = "/v1/postgres/statements"
_REPORT = "FL100"
_UNCHECKED = "FL003"
_MISSING = ("3F000", "42883")
_TEXT_ARRAY = 1009
TICKET = re.compile(r"fl1_[\w-]{32}", re.ASCII)

# JSON may take several bytes for a character.
_REPORT_CHARACTERS_A_CALL = 150_000

# The server reports the tickets that rows get. These only let the sidecar refuse a write early.
_MOST_BOUND = 1_000

_TICKET_COLUMNS = "SELECT * FROM fenceline_guard.ticket_columns(%s, %s::oid[], %s)"


class Row(dict[str, Any]):
    """A row of a result, by its columns' names."""

    tickets: list[str]
    """The tickets of all the stored rows that its values come from."""


class Statement:
    """One statement, on a connection that has a transaction open."""

    def __init__(
        self,
        api: Api,
        connection: psycopg.Connection[Any],
        protocol: dict[str, Any],
        sql: str,
        parameters: Parameters,
    ) -> None:
        self._api = api
        self._connection = connection
        self._explain: str = protocol["explain"]
        self._sql = sql
        self._parameters = parameters
        self._names: list[str] = []
        self._values: list[tuple[Any, ...]] = []
        self.count = 0
        self.origins: list[str] = []
        self._failure: psycopg.Error | None = None
        self._notices: list[psycopg.errors.Diagnostic] = []
        self._step: dict[str, Any] = {}

    def run(self, work: list[str] | None, omit_held: bool = False) -> list[str]:
        """Takes a write's tickets, or None for a query, and returns those that a commit needs."""
        marker = Marker()
        request: dict[str, Any] = {"omit_held": True} if omit_held else {}
        if work is not None:
            request.update(tickets=work, bound=_bound(self._parameters))
        with marker.file, _native_thread() as helper:
            self._step = self._api.call("POST", _PATH, {**request, **marker.fields})
            path = f"{_PATH}/{self._step['statement']}"
            try:
                while self._step["action"] not in ("done", "fail"):
                    self._step = self._reply(path, self._shielded(helper, work is None))
            except BaseException:
                with suppress(Error):
                    self._api.call("DELETE", path, seconds=0.5)
                raise
        if self._step["action"] == "fail":
            assert self._failure is not None
            raise_if_unchecked(self._failure)
            raise self._failure
        for notice, handler in itertools.product(self._notices, self._connection._notice_handlers):
            try:
                handler(notice)
            except Exception:
                logging.getLogger("fenceline").exception("a notice handler failed")
        return list(self._step["written"])

    def held(self) -> int:
        return int(self._step.get("held", 0))

    def rows(self) -> list[Row]:
        step = self._step
        return make_rows(self._names, self._values, step["ticket_columns"], step["read"])

    def _shielded(self, helper: ThreadPoolExecutor, is_query: bool) -> dict[str, Any]:
        """Keeps the step off the main thread, where signal handlers run.

        psycopg drops an exception that is raised while it delivers a notice, and the notice too.
        """
        if threading.get_native_id() != os.getpid():
            return self._perform(is_query)
        performing = helper.submit(self._perform, is_query)
        try:
            # gevent's own future would turn the caller's gevent.Timeout into another exception.
            reply: dict[str, Any] = getattr(performing, "asyncresult", performing).result()
            return reply
        finally:
            if not performing.done():
                self._connection.cancel()

    def _perform(self, is_query: bool) -> dict[str, Any]:
        """Does what the step says, and returns what came of it."""
        reports: list[str] = []
        reply: dict[str, Any] = {"reports": reports}

        def note(notice: psycopg.errors.Diagnostic) -> None:
            if notice.sqlstate == _REPORT:
                reports.append(notice.message_primary or "")
            elif self._step["action"] == "run":
                self._notices.append(copy.copy(notice))

        # A notice can quote a revoked row, so the program gets only those of the run that stands.
        if self._step["action"] == "run":
            self._notices = []
        handlers, self._connection._notice_handlers = self._connection._notice_handlers, [note]
        try:
            for command in self._step["commands"]:
                sql = command["sql"].replace("?", "%s")
                self._cursor().execute(sql, command["parameters"] or None, prepare=False)
            if self._step["action"] == "explain":
                plan = self._execute(self._explain + self._sql).fetchall()[0][0]
                reply["plan"] = bytes(plan).decode(self._connection.info.encoding)
            elif self._step["action"] == "run" and is_query:
                reply["ticket_columns"] = self._query()
            elif self._step["action"] == "run":
                cursor = self._execute(self._sql)
                self.count = cursor.rowcount
                reply["has_rows"] = cursor.description is not None
        except psycopg.Error as failure:
            if failure.sqlstate is None or self._step["action"] == "explain":
                raise
            self._failure = failure
            reply["failure"] = failure.sqlstate
        finally:
            self._connection._notice_handlers = handlers
            # The rest of a result that was never checked, as of a COPY, must not be read.
            if self._connection.info.transaction_status == TransactionStatus.ACTIVE:
                self._connection.close()
        if self._connection.info.transaction_status == TransactionStatus.IDLE:
            raise Error("the statement ended the transaction, so nothing can check it")
        return reply

    def _execute(self, sql: str) -> psycopg.Cursor[Any]:
        """Binary results need the extended protocol, in which a text is one statement."""
        return self._cursor().execute(sql, self._parameters, prepare=False, binary=True)

    def _query(self) -> list[int]:
        """Returns which of the result's columns, from 1, are a protected table's tickets."""
        cursor = self._cursor()
        # A stream is in the extended protocol too, and gives values as `execute` does.
        stream = iter(cursor.stream(self._sql, self._parameters))
        self._values = _loaded(cursor, itertools.islice(stream, 1))
        self._names = [column.name for column in cursor.description or []]
        result = cursor.pgresult
        origins = []
        if self._values and result is not None:
            places = range(result.nfields)
            self.origins = [f"{result.ftable(i)}:{result.ftablecol(i)}" for i in places]
            arrays = [i for i in places if result.ftype(i) == _TEXT_ARRAY]
            origins = [[i + 1, result.ftable(i), result.ftablecol(i)] for i in arrays]
        self._values += _loaded(cursor, stream)
        if not origins:
            return []
        columns = [list(column) for column in zip(*origins)]
        found = self._cursor().execute(_TICKET_COLUMNS, columns, prepare=False).fetchall()
        return [place for place, in found]

    def _cursor(self) -> psycopg.Cursor[Any]:
        """The connection's own kind might put parameters into the text."""
        return psycopg.Cursor(self._connection, row_factory=tuple_row)

    def _reply(self, path: str, reply: dict[str, Any]) -> Any:
        *earlier, reply["reports"] = _in_parts(reply["reports"])
        for part in earlier:
            self._api.call("POST", path, {"reports": part, "more": True})
        return self._api.call("POST", path, reply)


def make_rows(
    names: list[str], result: list[tuple[Any, ...]], columns: list[int], read: list[str]
) -> list[Row]:
    """Each row gets the tickets in those columns, or if there are none, all that were read."""
    rows = []
    for values in result:
        row = Row(zip(names, values))
        own = (ticket for column in columns for ticket in values[column - 1] or [])
        row.tickets = list(dict.fromkeys(own)) if columns else read
        # Programs hand this column on, so it must also cover a joined or a counted row.
        shown = row.get("tickets", ())
        if shown is None or isinstance(shown, list):
            if len(row.tickets) > len(shown or []) or not set(shown or []) >= set(row.tickets):
                row["tickets"] = row.tickets
        rows.append(row)
    return rows


def raise_if_unchecked(failure: psycopg.Error) -> None:
    """Raises a ValueError that names the remedy, if the server says that it cannot check this."""
    message = failure.diag.message_primary or ""
    if failure.sqlstate == _UNCHECKED:
        raise ValueError(message)
    if failure.sqlstate in _MISSING and "fenceline_guard" in message:
        raise ValueError("run this release's protect.sql in this database")


def _loaded(cursor: psycopg.Cursor[Any], rows: Iterator[Any]) -> list[Any]:
    """A row that psycopg cannot load fails the run as the server would, since it may be revoked."""
    try:
        return list(rows)
    except (psycopg.DataError, ValueError, ArithmeticError) as failure:
        if getattr(failure, "sqlstate", None) or cursor.pgresult is None:
            raise
    # Out here, so that the error which quotes the value is not its context.
    raise psycopg.errors.DataException("SQL state 22000, psycopg cannot load a value of the result")


def _native_thread() -> ThreadPoolExecutor:
    """gevent turns the library's threads into greenlets, which run on the main thread."""
    module = "gevent.threadpool" if "gevent.monkey" in sys.modules else "concurrent.futures"
    helper: ThreadPoolExecutor = importlib.import_module(module).ThreadPoolExecutor(1)
    return helper


def _bound(parameters: Parameters) -> list[str]:
    """The tickets in those parameters that hold nothing else."""
    values = parameters.values() if isinstance(parameters, Mapping) else parameters or []
    texts = [str(value) for value in values if isinstance(value, (str, list))]
    lists = [text for text in texts if not TICKET.sub("", text).strip("{}[],'\" ")]
    return list(dict.fromkeys(TICKET.findall(" ".join(lists))))[:_MOST_BOUND]


def _in_parts(reports: list[str]) -> Iterator[list[str]]:
    part: list[str] = []
    characters = 0
    for report in reports:
        if part and characters + len(report) > _REPORT_CHARACTERS_A_CALL:
            yield part
            part, characters = [], 0
        part.append(report)
        characters += len(report) + 1
    yield part
