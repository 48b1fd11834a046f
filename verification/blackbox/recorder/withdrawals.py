"""The plan's steps 'withdraw-token' and 'withdraw-host NAME'.

Each token is in use on every node before its withdrawal, on a stream too, and is tried until the end.
"""

import json
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from machine.plan import Step

from .api import Api, NoAnswer, insist
from .stream import Streams
from .tape import Tape, now_us

ACTIONS = ("withdraw-token", "withdraw-host")
EVERY_S = 0.2
TIMEOUT_S = 8  # Longer than a plan's pauses, so that a node answers as it wakes.
GRANT = {"patient": "p0", "app": "a0", "scope": "labs"}


class Withdrawal(NamedTuple):
    second: float
    id: str
    host: str | None
    profile: Path | None


def prepare(launcher: Path, cluster: Path, out: Path, steps: list[Step]) -> list[Withdrawal]:
    def id_from(*words: str | Path) -> str:
        reply = subprocess.check_output([launcher, *words, "--dir", cluster, "--json"])
        return str(json.loads(reply)["id"])

    withdrawals = []
    for number, step in enumerate(steps):
        if step.action == "withdraw-host":
            (host,) = step.words
            withdrawals.append(Withdrawal(step.second, id_from("credential", "show", host), host, None))
        else:
            home = out / f"token-{number}"
            token = id_from("token", "issue", home.name, "--role", "revoke,lookup,audit", "--out", home)
            withdrawals.append(Withdrawal(step.second, token, None, home / "client.json"))
    return withdrawals


class Holder:
    """Uses a token. It revokes only once that must fail, so the judge finds any such receipt unasked for."""

    def __init__(self, profile: Path, token: str, tape: Tape, withdrawn: threading.Event) -> None:
        self.api = Api(profile)
        self._streams = Streams(self.api)
        self._token = token
        self._tape = tape
        self._withdrawn = withdrawn

    def use(self, node: str, end_us: int) -> None:
        rng = random.Random(self._token + node)
        while now_us() < end_us:
            way = rng.choice(["lookup", "stream", "search"] + ["revoke"] * self._withdrawn.is_set())
            sent = now_us()
            status = self._call(node, way)
            self._tape.write("token-use", id=self._token, node=node, way=way, sent=sent, status=status)
            time.sleep(EVERY_S)

    def _call(self, node: str, way: str) -> int:
        if way == "stream":
            with suppress(NoAnswer), self._streams.call(node, "lookup", GRANT, TIMEOUT_S) as answer:
                return answer()[0]
            return 0
        if way == "search":
            return self.api.call(node, "/v1/searches", {"limit": 1}, TIMEOUT_S)[0]
        return self.api.call(node, f"/v1/{way}s", GRANT, TIMEOUT_S)[0]


def run(profile: Path, out: Path, start_us: int, seconds: float, withdrawals: list[Withdrawal]) -> None:
    api, tape = Api(profile), Tape(out, "withdrawals")

    def withdraw(each: Withdrawal, done: threading.Event) -> None:
        time.sleep(max(0, start_us + each.second * 1e6 - now_us()) / 1e6)
        insist(api, None, f"/v1/withdrawals/{each.id}", method="PUT")
        tape.write("withdrawn", id=each.id, host=each.host, got=now_us())
        done.set()

    with ThreadPoolExecutor(1 + len(withdrawals) * (1 + len(api.nodes))) as pool:
        tasks = []
        for each in withdrawals:
            done = threading.Event()
            tasks.append(pool.submit(withdraw, each, done))
            if each.profile:
                holder = Holder(each.profile, each.id, tape, done)
                end_us = start_us + int(seconds * 1e6)
                tasks += [pool.submit(holder.use, node, end_us) for node in api.nodes]
    for task in tasks:
        task.result()
    tape.close()
