"""Callers that write rows through a service and read them back, so that the judge sees what goes missing.

Each has a ward of its own and makes one call at a time. Only revokes, and its own unanswered writes, can
change the ward behind its back.
"""

import http.client
import itertools
import json
import random
import time
import uuid
from contextlib import closing

from .link import Link

TIMEOUT_S = 10
SLOTS = 30
PAGE_ROWS = 4
ANSWERED = (200, 403, 503)


class Client:
    def __init__(self, route: str, port: int, write_port: int = 0) -> None:
        """A sidecar's proxy passes only reads on, so a write goes to the port behind it."""
        self._route = route
        self._ports = {"GET": port, "PUT": write_port or port, "POST": write_port or port}
        self._ward = uuid.uuid4().hex
        self._numbers = itertools.count()

    def _call(self, link: Link, method: str, path: str, ticket: str, body: str = "") -> tuple[dict[str, object], str]:
        """What to tell the recorder, and the reply's body. The status is 0 if there was no whole answer."""
        sent, status, text = link.stamp(), 0, ""
        with closing(http.client.HTTPConnection("127.0.0.1", self._ports[method], timeout=TIMEOUT_S)) as connection:
            try:
                connection.request(method, path, body, {"Reader-Ticket": ticket, "Content-Type": "text/plain"})
                response = connection.getresponse()
                text, status = response.read().decode(), response.status
            except ConnectionRefusedError:
                status = 503
            except (OSError, http.client.HTTPException):
                pass
        call = {"route": self._route, "ward": self._ward, "ticket": ticket, "sent": sent, "got": link.stamp()}
        time.sleep(0.03 if status in (200, 403) else 0.3)
        return call | {"status": status}, text


class NotesClient(Client):
    """Adds notes under a grant that is never revoked, and downloads them all. Every release serves it."""

    def run(self, link: Link) -> None:
        steady = link.job("steady")
        while True:
            slot = next(self._numbers)
            call, _ = self._call(link, "POST", f"/post/{self._ward}", steady.ticket, f"{slot}\n")
            link.record("row-write", call | {"slot": slot, "version": 0})
            call, text = self._call(link, "GET", f"/download/{self._ward}", steady.viewer)
            rows = sorted([int(line), 0] for line in text.split()) if call["status"] == 200 else []
            link.record("row-read", call | {"offset": 0, "limit": slot + 2, "rows": rows})
            time.sleep(0.5)


class ResultsClient(Client):
    """Upserts rows under grants that come and go, marks them for readers that then leave, and reads pages."""

    def __init__(self, route: str, port: int, write_port: int = 0) -> None:
        super().__init__(route, port, write_port)
        self._slots = [next(self._numbers) for _ in range(SLOTS)]
        self._rng = random.Random(route)

    def run(self, link: Link) -> None:
        steady = link.job("steady")
        while True:
            job, version, turn = link.job(self._route), next(self._numbers), self._rng.randrange(SLOTS)
            slot = self._slots[turn]
            call, _ = self._call(link, "PUT", f"/results/{self._ward}/{slot}/{version}", job.ticket)
            link.record("row-write", call | {"slot": slot, "version": version})
            if call["status"] == 200 and self._route.endswith(".spring/results"):
                viewer = link.job(self._route).viewer
                call, _ = self._call(link, "POST", f"/viewed/{self._ward}/{slot}", viewer)
                link.record("row-viewed", call)
            if call["status"] not in ANSWERED:
                self._slots[turn] = next(self._numbers)  # That write may still land, at any time.
            page = self._rng.randrange(SLOTS // 2 // PAGE_ROWS + 1)
            call, text = self._call(link, "GET", f"/results/{self._ward}/{page}/{PAGE_ROWS}", steady.viewer)
            reply = json.loads(text) if call["status"] == 200 else {}
            link.record("row-read", call | {"offset": page * PAGE_ROWS, "limit": PAGE_ROWS} | reply)
