"""A slow reader's socket. Bytes land when they reach its kernel, and not when it reads them."""

import fcntl
import re
import socket
import struct
import termios
import time
from bisect import bisect_left
from contextlib import suppress

from .files import Landing
from .routes import DATA

BUFFER_BYTES = 16 << 10
READ_EVERY_S = 0.02
POST = re.compile(rb"POST .*?content-length: (\d+).*?\r\n\r\n", re.IGNORECASE | re.DOTALL)


def small_socket() -> socket.socket:
    made = socket.socket()
    made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    return made


class Reader:
    def __init__(self, connection: socket.socket, since: int, stall_s: float) -> None:
        """Nothing had come at `since`. Once something has, it reads nothing for `stall_s`."""
        connection.setblocking(False)
        self.received = bytearray()
        self._connection = connection
        self._last_look = since
        self._stall_s = stall_s
        self._read_at = 0.0
        self._totals = [0]
        self._afters = [0]

    def look(self, stamp: int) -> bool:
        """Says whether the stream has ended. The stamp is from before this call."""
        after, self._last_look = self._last_look, stamp
        (waiting,) = struct.unpack("i", fcntl.ioctl(self._connection, termios.FIONREAD, bytes(4)))
        now = time.monotonic()
        if len(self.received) + waiting > self._totals[-1]:
            if self._totals == [0]:
                self._read_at = now + self._stall_s
            self._totals.append(len(self.received) + waiting)
            self._afters.append(after)
        if now < self._read_at:
            return False
        if waiting:
            self._read_at = now + READ_EVERY_S
            self.received += self._connection.recv(waiting)
            self._answer_post()
            return False
        try:
            return not self._connection.recv(1, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        except OSError:
            return True

    def _answer_post(self) -> None:
        """As a partner's HTTP server would, once it has the whole body."""
        if (head := POST.match(self.received)) and len(self.received) == head.end() + int(head[1]):
            with suppress(OSError):
                self._connection.send(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")

    def close(self) -> list[Landing]:
        """The last landing of each piece of data."""
        self._connection.close()
        ends = {match.groups(): match.end() for match in DATA.finditer(self.received)}
        return [
            Landing(route.decode(), ticket.decode(), self._afters[bisect_left(self._totals, end)])
            for (route, ticket), end in ends.items()
        ]
