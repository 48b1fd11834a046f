"""A connection to the recorder; recorder/dispatcher.py has the dialogue."""

import json
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple


class Job(NamedTuple):
    route: str
    patient: str
    ticket: str
    other: str
    viewer: str


class Link:
    def __init__(self, host: str, port: int) -> None:
        self._socket = socket.create_connection((host, port))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self._replies = self._socket.makefile()

    def stamp(self) -> int:
        return int(self._ask("stamp"))

    def job(self, route: str) -> Job:
        return Job(route, *self._ask("job", route).split())

    def record(self, kind: str, fields: dict[str, object]) -> None:
        self.tell("record", kind, json.dumps(fields, separators=(",", ":")))

    def tell(self, *words: object) -> None:
        self._socket.sendall((" ".join(map(str, words)) + "\n").encode())

    def _ask(self, *words: str) -> str:
        self.tell(*words)
        if not (reply := self._replies.readline()):
            raise ConnectionError("the recorder has gone")
        return reply


def keep_linked(host: str, port: int, run: Callable[[Link], None]) -> None:
    while True:
        with suppress(OSError):
            run(Link(host, port))
        time.sleep(0.2)
