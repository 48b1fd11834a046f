"""Watches a host's files and sockets, and makes requests of its services. It has no guard.

The host's clocks may be wrong, so before each look it fetches a stamp from the recorder.
"""

import itertools
import socket
import time
from pathlib import Path

from .files import Files, Landing
from .link import Job, Link
from .reader import Reader, small_socket
from .routes import ATTACHMENT, FORWARDED, data

LOOK_EVERY_S = 0.002
REQUEST_EVERY_S = 0.15
REQUESTS_AT_ONCE = 6
# The longest outlasts the bound. Their number has no factor in common with the dispatcher's turns.
STALLS_S = (0, 0.6, 0, 0, 1.5, 0, 6)
# So many documents fill a stalled partner's socket.
FORWARDED_DOCUMENTS = 12
REASONS = {b"403": "REVOKED", b"503": "LEASE_EXPIRED"}


class Requester:
    """Keeps some requests of one route open."""

    def __init__(self, route: str, port: int) -> None:
        self._route = route
        self._port = port
        self._way = route.partition("/")[2]
        self._posts = self._way in ("post", *FORWARDED)
        self._stalls = itertools.cycle(STALLS_S)
        self._open: dict[Reader, tuple[Job, int]] = {}
        self._next_at = 0.0

    def look(self, link: Link, stamp: int) -> None:
        for reader in [reader for reader in self._open if reader.look(stamp)]:
            self._report(link, reader, *self._open.pop(reader))
        if len(self._open) < REQUESTS_AT_ONCE and time.monotonic() >= self._next_at:
            self._next_at = time.monotonic() + REQUEST_EVERY_S
            self._request(link.job(self._route), stamp)

    def _request(self, job: Job, stamp: int) -> None:
        method, ticket, body = "GET", job.viewer, ""
        if self._posts:
            method, ticket, body = "POST", job.ticket, ATTACHMENT + data(job.route, job.ticket)
            body *= FORWARDED_DOCUMENTS if self._way in FORWARDED else 1
        request = (
            f"{method} /{self._way}/{job.patient} HTTP/1.1\r\nHost: localhost\r\n"
            f"Connection: close\r\nReader-Ticket: {ticket}\r\nContent-Type: text/plain\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}"
        )
        connection = small_socket()
        connection.settimeout(0.05)
        try:
            connection.connect(("127.0.0.1", self._port))
            connection.sendall(request.encode())
        except OSError:
            connection.close()  # The service is down.
        else:
            self._open[Reader(connection, stamp, next(self._stalls))] = job, stamp

    def _report(self, link: Link, reader: Reader, job: Job, since: int) -> None:
        """A download needs the reading app's grant as well as the data's."""
        for landing in reader.close():
            for ticket in (landing.ticket, job.viewer):
                link.tell("landed", *Landing(job.route, ticket, landing.after))
        status = bytes(reader.received[len("HTTP/1.1 ") :][:3])
        if status in REASONS:
            needed = job.ticket if self._posts else f"{job.ticket},{job.viewer}"
            link.tell("refused", job.route, REASONS[status], needed)
        elif status == b"200" and self._posts:
            link.tell("done", job.route, job.ticket, since)
        elif status not in (b"", b"200"):
            link.tell("failed", job.route, status.decode())


class Observer:
    def __init__(self, files: Path, services: dict[str, int]) -> None:
        self._files = Files(files, "[!.]*")
        self._requesters: list[Requester] = []
        self.add(services)
        self._listener = small_socket()
        self._listener.bind(("127.0.0.1", 0))
        self._listener.listen()
        self._listener.setblocking(False)
        self.port: int = self._listener.getsockname()[1]
        self._readers: list[Reader] = []
        self._stalls = itertools.cycle(STALLS_S)
        self._last_look = 0

    def add(self, services: dict[str, int]) -> None:
        """`services` has the loopback port of each route that takes requests."""
        self._requesters += [Requester(route, port) for route, port in services.items()]

    def run(self, link: Link) -> None:
        while True:
            self._look(link, link.stamp())
            time.sleep(LOOK_EVERY_S)

    def _look(self, link: Link, stamp: int) -> None:
        landings = list(set(self._files.look(stamp)))
        since, self._last_look = self._last_look, stamp
        while connection := self._accept():
            self._readers.append(Reader(connection, since, next(self._stalls)))
        for reader in [reader for reader in self._readers if reader.look(stamp)]:
            self._readers.remove(reader)
            landings += reader.close()
        for landing in landings:
            link.tell("landed", *landing)
        for requester in self._requesters:
            requester.look(link, stamp)

    def _accept(self) -> socket.socket | None:
        try:
            return self._listener.accept()[0]
        except BlockingIOError:
            return None
