"""The short paths of the statements that a connection runs again and again.

The sidecar gives a verdict on a text, and the server vouches for it at each use. A query then needs
only its own rows checked, and an insert only its parameter. A short run either stands, or leaves
nothing behind and is followed by a run with reports, which alone may fail or refuse a statement.
"""

from collections import Counter
from dataclasses import dataclass
from typing import Any

import psycopg
from psycopg._queries import PostgresQuery
from psycopg.adapt import Transformer
from psycopg.rows import tuple_row

from ._api import Api, Refused
from ._statement import TICKET, Parameters, Row, make_rows

# An inspection takes about as long as this many runs lose without a verdict.
_PATIENCE = 5
_MOST_TEXTS = 2_000
_MOST_TICKETS = 10_000

# The classes of errors that are about the connection, locks, resources or a cancel.
_ENDS_ANY_RUN = ("08", "40", "5")

_Key = tuple[bytes, tuple[int, ...]]


@dataclass
class _Verdict:
    lock: str
    vouch: str
    ticket_columns: list[int]
    skips: bool
    tickets_parameter: int
    misses: int = 0


def find_revoked(api: Api, tickets: list[str]) -> set[str]:
    """Raises `Refused` unless there is a lease, and the other tickets are current."""
    revoked: set[str] = set()
    for start in range(0, len(tickets) or 1, _MOST_TICKETS):
        part = tickets[start:start + _MOST_TICKETS]
        answer = api.call("POST", "/v1/postgres/rows", {"tickets": part})
        revoked.update(part[index] for index in answer["revoked"])
    return revoked


class Verdicts:
    """Those of one connection, by a statement's text and its parameters' types."""

    def __init__(self) -> None:
        self.known: dict[_Key, _Verdict] = {}
        self.runs: Counter[int] = Counter()


class ShortRun:
    """One execution of a statement."""

    def __init__(
        self,
        verdicts: Verdicts,
        api: Api,
        connection: psycopg.Connection[Any],
        protocol: dict[str, Any],
        sql: str,
        parameters: Parameters,
    ) -> None:
        self._verdicts = verdicts
        self._api = api
        self._connection = connection
        self._protocol = protocol
        self._sql = sql
        self._parameters = parameters
        self._query = PostgresQuery(Transformer(connection))
        self._query.convert(sql, parameters)
        self._key = (self._query.query, self._query.types)
        self._verdict = verdicts.known.get(self._key) if isinstance(sql, str) else None

    def select(self) -> list[Row] | None:
        """In a transaction of its own. None means that it needs a run with reports."""
        verdict = self._verdict
        if verdict is None or not verdict.ticket_columns:
            return None
        try:
            with self._connection.transaction():
                cursor = self._run(verdict)
                values = cursor.fetchall()
                self._execute(self._protocol["await_durable"], prepare=True)
            names = [column.name for column in cursor.description or []]
            rows = make_rows(names, values, verdict.ticket_columns, [])
            revoked = find_revoked(self._api, list({t for row in rows for t in row.tickets}))
        except (psycopg.Error, Refused, ValueError, TypeError, ArithmeticError) as failure:
            self._miss(verdict, failure)
            return None
        is_bare = any(row[column - 1] == [] for row in values for column in verdict.ticket_columns)
        if is_bare or revoked and not verdict.skips:
            self._miss(verdict, None)
            return None
        verdict.misses = 0
        return [row for row in rows if revoked.isdisjoint(row.tickets)]

    def insert(self, written: set[str]) -> bool:
        """Says whether it has stored its one row, and then adds that row's tickets to these."""
        verdict = self._verdict
        if verdict is None or not verdict.tickets_parameter or self._query.params is None:
            return False
        sent = bytes(self._query.params[verdict.tickets_parameter - 1] or b"").decode("latin-1")
        tickets = TICKET.findall(sent)
        if not tickets or sent != "{" + ",".join(tickets) + "}":
            return False
        try:
            if find_revoked(self._api, tickets):
                return False
            with self._connection.transaction():
                self._execute(verdict.lock, prepare=False)
                is_stored = self._run(verdict).rowcount == 1
        except (psycopg.Error, Refused, ValueError) as failure:
            self._miss(verdict, failure)
            return False
        if is_stored:
            written.update(tickets)
            verdict.misses = 0
        else:
            self._miss(verdict, None)
        return is_stored

    def note_reported(self, origins: list[str]) -> None:
        """Comes after a run with reports, and gets a verdict once that is due."""
        verdicts = self._verdicts
        if self._verdict is not None or "inspect" not in self._protocol:
            return
        if len(verdicts.runs) > _MOST_TEXTS:
            verdicts.runs.clear()
            verdicts.known.clear()
        verdicts.runs[hash(self._key)] += 1
        if verdicts.runs[hash(self._key)] >= _PATIENCE:
            verdicts.runs[hash(self._key)] = -200 * _PATIENCE
            try:
                self._inspect(origins)
            except (psycopg.Error, Refused, ValueError) as failure:
                _raise_if_final(failure)

    def _inspect(self, origins: list[str]) -> None:
        info = self._connection.info
        text = self._key[0].decode(info.encoding).encode().hex()
        types = "{" + ",".join(map(str, self._key[1])) + "}"
        with self._connection.transaction(force_rollback=True):
            # Behind a pooler, the name of a prepared statement may be another client's.
            is_direct = self._execute("SELECT pg_backend_pid()").fetchall() == [(info.backend_pid,)]
            if not is_direct or self._connection.prepare_threshold is None:
                return
            found = self._execute(self._protocol["inspect"].replace("?", "%s"), [text, types])
        for plan, lock, vouch, *facts in found.fetchall():
            request = {"inspection": [plan, "", "", *facts], "origins": origins}
            answer = self._api.call("POST", "/v1/postgres/verdicts", request)
            # Other types have the text parsed anew, and so they must the vouching query.
            self._verdicts.known[self._key] = _Verdict(
                lock,
                f"{vouch} -- {types}",
                answer["ticket_columns"],
                answer["skips"],
                answer["tickets_parameter"],
            )

    def _run(self, verdict: _Verdict) -> psycopg.Cursor[Any]:
        self._execute(verdict.vouch, prepare=True)
        return self._execute(self._protocol["mark"] + self._sql, self._parameters, prepare=True)

    def _miss(self, verdict: _Verdict, failure: Exception | None) -> None:
        """A short run that is thrown away is wasted, so a text that keeps missing gets a rest."""
        _raise_if_final(failure)
        verdict.misses += 1
        if verdict.misses > _PATIENCE or getattr(failure, "sqlstate", None) == "FL104":
            self._verdicts.known.pop(self._key, None)
            self._verdicts.runs[hash(self._key)] = -20 * _PATIENCE

    def _execute(
        self, sql: str, parameters: Parameters = None, prepare: bool = False
    ) -> psycopg.Cursor[Any]:
        cursor = psycopg.Cursor(self._connection, row_factory=tuple_row)
        return cursor.execute(sql, parameters, prepare=prepare)


def _raise_if_final(failure: Exception | None) -> None:
    if isinstance(failure, psycopg.OperationalError):
        if failure.sqlstate is None or failure.sqlstate.startswith(_ENDS_ANY_RUN):
            raise failure
