"""Calls to chosen log nodes. `Api` retries nothing, so the record shows every attempt."""

import http.client
import json
import random
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .tape import Json

# A node that has stopped answering gets no more calls than this, so that the others stay loaded.
MOST_CALLS_TO_A_NODE = 40
PATIENCE_S = 60
# A node that is down gets no calls for this long after it has refused a connection or said 503.
SHUN_S = 0.3


class NoAnswer(Exception):
    """The call may or may not have taken effect."""


class Api:
    def __init__(self, profile: Path) -> None:
        config = json.loads(profile.read_text())
        self.nodes: list[str] = config["nodes"]
        self.tls = ssl.create_default_context(cafile=profile.parent / config["authority"])
        token = (profile.parent / config["token_file"]).read_text().strip()
        self.authorization = {"Authorization": f"Bearer {token}"}
        self._idle: dict[str, list[http.client.HTTPSConnection]] = {n: [] for n in self.nodes}
        self._busy: dict[str, set[object]] = {n: set() for n in self.nodes}
        self._refused = dict.fromkeys(self.nodes, 0.0)

    def any_node(self, rng: random.Random) -> str:
        up = [n for n in self.nodes if self._refused[n] < time.monotonic() - SHUN_S]
        free = [n for n in up if len(self._busy[n]) < MOST_CALLS_TO_A_NODE]
        return rng.choice(free or self.nodes)

    def shun(self, node: str) -> None:
        self._refused[node] = time.monotonic()

    @contextmanager
    def open(
        self,
        node: str,
        path: str,
        body: Json | None,
        headers: dict[str, str],
        timeout_s: float,
        method: str = "",
    ) -> Iterator[http.client.HTTPResponse]:
        try:
            connection = self._idle[node].pop()
        except IndexError:
            connection = http.client.HTTPSConnection(node, context=self.tls)
        connection.timeout = timeout_s
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            headers = headers | self.authorization | {"Content-Type": "application/json"}
            data = None if body is None else json.dumps(body).encode()
            with self.occupying(node):
                connection.request(method or ("GET" if data is None else "POST"), path, data, headers)
                response = connection.getresponse()
                if response.status == 503:
                    self.shun(node)
                yield response
                response.read()
            self._idle[node].append(connection)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as failure:
            connection.close()
            if isinstance(failure, ConnectionRefusedError):
                self.shun(node)
            raise NoAnswer(repr(failure)) from failure

    @contextmanager
    def occupying(self, node: str) -> Iterator[None]:
        call = object()
        self._busy[node].add(call)
        try:
            yield
        finally:
            self._busy[node].discard(call)

    def call(
        self, node: str, path: str, body: Json | None = None, timeout_s: float = 3, method: str = ""
    ) -> tuple[int, Json]:
        """The status and the reply. The status is 0 if there was no answer."""
        try:
            with self.open(node, path, body, {}, timeout_s, method) as response:
                return response.status, json.loads(response.read())
        except NoAnswer as failure:
            return 0, {"detail": str(failure)}


def insist(
    api: Api, node: str | None, path: str, body: Json | None = None, also: int = 200, method: str = ""
) -> Json:
    """Asks until the status is 200 or `also`. With no node, each attempt goes to any."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        status, reply = api.call(node or random.choice(api.nodes), path, body, 35, method)
        if status in (200, also):
            return reply
        if time.monotonic() > deadline:
            raise TimeoutError(f"{node} answers {path} with {status}: {reply}")
        time.sleep(0.3)
