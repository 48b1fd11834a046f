"""Refuses a statement under a ticket that may call `setval` or another server.

Such a call acts whenever the server gets to it, which may be after the receipt, and no rollback
undoes it. A program can send a statement through any cursor, so psycopg's own classes ask first.
They also keep a result back until no crash or failover can take away a row that it may show.
"""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NoReturn
from weakref import WeakSet

import psycopg
from psycopg.rows import tuple_row

from ._statement import raise_if_unchecked

_SEARCH = "SELECT fenceline_guard.lasting_call_in_text(%s)"
_AWAIT_DURABLE = "SELECT fenceline_guard.await_durable(%s)"
_FAIL_TRANSACTION = "DO $$ BEGIN RAISE 'a COPY TO under a ticket was refused'; END $$"
_execute = psycopg.Cursor.execute
_searched: WeakSet[psycopg.Connection[Any]] = WeakSet()


@contextmanager
def searching(connection: psycopg.Connection[Any], searches: bool) -> Iterator[None]:
    """Says whether the connection's statements are searched while the block runs."""
    before = connection in _searched
    try:
        (_searched.add if searches else _searched.discard)(connection)
        yield
    finally:
        (_searched.add if before else _searched.discard)(connection)


def require_none(connection: psycopg.Connection[Any], query: Any) -> None:
    if isinstance(query, bytes):
        query = query.decode(connection.info.encoding)
    text = query if isinstance(query, str) else query.as_string(connection)
    # After a failure the server answers no search, and runs nothing unless a rollback precedes it.
    failed = connection.info.transaction_status == psycopg.pq.TransactionStatus.INERROR
    if failed and ";" not in text.rstrip("; \n"):
        return
    cursor = psycopg.Cursor(connection, row_factory=tuple_row)
    try:
        call = _execute(cursor, _SEARCH, [text.encode().hex()], prepare=False).fetchall()[0][0]
    except psycopg.Error as failure:
        raise_if_unchecked(failure)
        raise
    if call is not None:
        raise ValueError(
            f"this statement has tickets and may call {call}, where a value would outlast a"
            " rollback and a revoke; make that call in a transaction that has no tickets"
        )


def await_durable(connection: psycopg.Connection[Any], saw_rows: bool = False) -> None:
    if connection.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS:
        _execute(psycopg.Cursor(connection), _AWAIT_DURABLE, [saw_rows], prepare=False)


def _after_call(connection: psycopg.Connection[Any], result: Any) -> Any:
    await_durable(connection)
    return result


def _refuse_stream(connection: psycopg.Connection[Any], rows: Any) -> NoReturn:
    """The connection is busy until the last row, so the wait could come only after them all."""
    raise ValueError(
        "under a ticket, stream() and COPY TO could give a row that a failover then takes away;"
        " use execute(), or a named cursor for a large result"
    )


@contextmanager
def _after_copy(connection: psycopg.Connection[Any], block: Any) -> Iterator[Any]:
    """Only the server can tell a COPY's direction, and by then its query may have changed rows."""
    refused = False
    try:
        with block as copy:
            refused = copy.cursor.pgresult.status != psycopg.pq.ExecStatus.COPY_IN
            if refused:
                _refuse_stream(connection, copy)
            yield copy
    finally:
        if refused:
            with suppress(psycopg.Error):
                _execute(psycopg.Cursor(connection), _FAIL_TRANSACTION, prepare=False)
    await_durable(connection)


def _asking_first(send: Callable[..., Any], wait: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(send)
    def asking(cursor: psycopg.Cursor[Any], *given: Any, **named: Any) -> Any:
        connection = cursor.connection
        if connection not in _searched:
            return send(cursor, *given, **named)
        query = given[0] if given else named.get("query", named.get("statement", ""))
        require_none(connection, query)
        return wait(connection, send(cursor, *given, **named))

    return asking


_WAITS: dict[str, Callable[..., Any]] = {
    "execute": _after_call,
    "executemany": _after_call,
    "stream": _refuse_stream,
    "copy": _after_copy,
}
for _kind in (psycopg.Cursor, psycopg.ServerCursor):
    for _name in _WAITS.keys() & vars(_kind):
        setattr(_kind, _name, _asking_first(getattr(_kind, _name), _WAITS[_name]))
