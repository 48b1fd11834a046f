"""Calls to the sidecar's local API."""

import fcntl
import json
import os
import signal
import socket
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from typing import Any

MAX_REQUEST_BYTES = 1 << 20
READY = "/v1/ready"

# The sidecar closes a connection that has been idle for 60 s.
_REUSE_SECONDS = 30

# After this long without an answer, a second call asks whether the sidecar still runs.
_SILENCE_SECONDS = 5.0

# An event loop starts a timer from when it last read the clock.
_TIMER_SLACK_SECONDS = 0.05

_ENDED_EARLY = "the permit ended before the write began"


class Error(Exception):
    """The sidecar or the database could not do what was asked."""


class Refused(Error):
    """The effect did not happen, and may not now."""


class Revoked(Refused):
    """A ticket is revoked for good: drop the work."""


class LeaseExpired(Refused):
    """The grant cannot be confirmed now: keep the work, and try again."""


class Held(LeaseExpired):
    """A ticket's grant is on hold, perhaps for days: keep this work, and go on with other work."""


class PartlyWritten(Error):
    """A large write was refused after its first `written` bytes, which are in the file."""

    def __init__(self, written: int) -> None:
        super().__init__(written)
        self.written = written

    def __str__(self) -> str:
        return f"refused after {self.written} bytes, which are in the file"


_ERRORS: dict[int, type[Exception]] = {
    400: ValueError,
    401: PermissionError,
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


class Marker:
    """A descriptor that shows the sidecar that a permit or a file is still in use.

    Closing `file` is one call into C, so no signal handler or greenlet can interrupt it.
    """

    def __init__(self, tie: bool = False) -> None:
        while True:
            reading, writing = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
            os.close(writing)
            self.file = open(reading, "rb", buffering=0)
            # A child that was forked just now has the write end, and would hold the signal back.
            if not tie or self.file.read(1) is not None:
                break
            self.file.close()
        marker = {"fd": reading, "inode": os.fstat(reading).st_ino, "tie": tie}
        self.fields: dict[str, Any] = {"pid": os.getpid(), "marker": marker}

    def borrow(self, path: str, inode: int) -> None:
        """Becomes the pipe that a sidecar lends if it may not see this process's descriptors."""
        try:
            # Opening has effects, so it waits until the descriptor is known to be that pipe.
            found = os.open(path, os.O_PATH)
        except FileNotFoundError:
            raise LeaseExpired(_ENDED_EARLY) from None
        with open(found, "rb", buffering=0):
            if os.fstat(found).st_ino != inode:
                raise LeaseExpired(_ENDED_EARLY)
            lent = os.open(f"/proc/self/fd/{found}", os.O_RDONLY | os.O_NONBLOCK)
            with open(lent, "rb", buffering=0):
                os.dup2(lent, self.file.fileno(), inheritable=False)

    def arm(self) -> None:
        """Has the kernel kill this process if the sidecar lets go of the pipe while it is open."""
        fcntl.fcntl(self.file, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(self.file, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(self.file, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
        # An empty pipe gives None, and one that has no writer its end.
        if self.file.read(1) is not None:
            raise LeaseExpired(_ENDED_EARLY)

    def disarm(self) -> None:
        """Closing does that too, unless a forked child has the descriptor."""
        fcntl.fcntl(self.file, fcntl.F_SETFL, 0)


class _Connection(HTTPConnection):
    def __init__(self, port: int) -> None:
        super().__init__("127.0.0.1", port)
        self.pid = os.getpid()
        self.used = time.monotonic()


class Api(threading.local):
    """A call has a connection to itself, as greenlets and signal handlers may share a thread."""

    def __init__(self, port: int) -> None:
        self._port = port
        self._idle: list[_Connection] = []

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        lost: type[Error] = LeaseExpired,
        seconds: float = _SILENCE_SECONDS,
    ) -> Any:
        """Returns the answer's JSON, and raises `lost` if the sidecar is gone or silent."""
        content = None if body is None else json.dumps(body).encode()
        if content is not None and len(content) > MAX_REQUEST_BYTES:
            raise ValueError("too many tickets for one call to the sidecar")
        connection = self._take()
        try:
            connection.timeout = seconds
            if connection.sock is not None:
                connection.sock.settimeout(seconds)
            connection.request(method, path, content)
            if path != READY:
                self._await_answer(connection, seconds)
            response = connection.getresponse()
            answer = json.loads(response.read() or "{}")
        except BaseException as failure:
            connection.close()
            if _is_loss(failure, connection.used + seconds):
                raise lost(f"no answer from the sidecar on {self._port}") from failure
            raise
        self._idle.append(connection)
        if response.status >= 400:
            if answer.get("type") == "urn:fenceline:problem:held":
                raise Held(answer["detail"])
            raise _ERRORS.get(response.status, Error)(answer.get("detail", response.reason))
        return answer

    def give_back(self, permit: str) -> None:
        """The effect is over, and the sidecar ends the permit by itself if this gets lost."""
        with suppress(Error):
            self.call("DELETE", f"/v1/permits/{permit}")

    def _take(self) -> _Connection:
        with suppress(IndexError):
            while True:
                idle = self._idle.pop()
                if idle.pid == os.getpid() and time.monotonic() - idle.used < _REUSE_SECONDS:
                    idle.used = time.monotonic()
                    return idle
                idle.close()
        return _Connection(self._port)

    def _await_answer(self, connection: _Connection, seconds: float) -> None:
        """Waits for as long as the sidecar answers other calls, since a large file takes long."""
        while True:
            try:
                connection.sock.recv(1, socket.MSG_PEEK)
                return
            except TimeoutError as failure:
                if not (_is_loss(failure, connection.used + seconds) and self._answers(seconds)):
                    raise
                connection.used = time.monotonic()

    def _answers(self, seconds: float) -> bool:
        try:
            self.call("GET", READY, lost=Error, seconds=seconds)
        except Error as failure:
            return isinstance(failure, LeaseExpired)
        return True


def _is_loss(failure: BaseException, deadline: float) -> bool:
    """A timeout that comes early is the caller's own, as from a signal handler."""
    if isinstance(failure, TimeoutError):
        return time.monotonic() >= deadline - _TIMER_SLACK_SECONDS
    return isinstance(failure, (OSError, HTTPException))
