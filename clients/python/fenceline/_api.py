"""Calls to the sidecar's local API."""

import json
import os
import threading
import time
from collections.abc import Iterable
from http.client import HTTPConnection, HTTPException
from typing import Any

MAX_REQUEST_BYTES = 1 << 20

# The sidecar closes a connection that has been idle for 60 s.
_REUSE_SECONDS = 30


class Error(Exception):
    """The sidecar or the database could not do what was asked."""


class Refused(Error):
    """The effect did not happen, and may not now."""


class Revoked(Refused):
    """A ticket is revoked for good: drop the work."""


class LeaseExpired(Refused):
    """The grant cannot be confirmed now: keep the work, and try again."""


_ERRORS: dict[int, type[Exception]] = {
    400: ValueError,
    403: Revoked,
    409: FileExistsError,
    503: LeaseExpired,
}


def listed(tickets: Iterable[str]) -> list[str]:
    """Takes a collection of at least one ticket."""
    if isinstance(tickets, str):
        raise TypeError("give a list of tickets, and not one string")
    result = list(tickets)
    if not result:
        raise ValueError("an effect needs at least one ticket")
    return result


class Api(threading.local):
    """Each thread has a connection of its own, and so has a forked child."""

    def __init__(self, port: int) -> None:
        self._connection = HTTPConnection("127.0.0.1", port)
        self._pid = os.getpid()
        self._used = time.monotonic()

    def call(
        self, method: str, path: str, body: object = None, lost: type[Error] = LeaseExpired
    ) -> Any:
        """Returns the answer's JSON, and raises `lost` if none comes."""
        content = None if body is None else json.dumps(body).encode()
        if content is not None and len(content) > MAX_REQUEST_BYTES:
            raise ValueError("too many tickets for one call to the sidecar")
        if self._pid != os.getpid() or time.monotonic() - self._used > _REUSE_SECONDS:
            self._connection.close()
        self._pid, self._used = os.getpid(), time.monotonic()
        try:
            self._connection.request(method, path, content)
            response = self._connection.getresponse()
            answer = json.loads(response.read() or "{}")
        except BaseException as failure:
            self._connection.close()
            if isinstance(failure, (OSError, HTTPException)):
                raise lost(f"no answer from the sidecar on {self._connection.port}") from failure
            raise
        if response.status >= 400:
            raise _ERRORS.get(response.status, Error)(answer.get("detail", response.reason))
        return answer

    def give_back(self, permit: str) -> None:
        """The effect is over either way, so a failure here is never a refusal."""
        self.call("DELETE", f"/v1/permits/{permit}", lost=Error)
