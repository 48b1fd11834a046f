"""One process's share of the storm: an open loop of revokes, grants and lookups on hot keys."""

import json
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from .api import Api, NoAnswer, insist
from .run import Run
from .stream import Streams
from .tape import Json, Tape, now_us, receipt_digests, without_proof

PATIENTS = 3000
APPS = 5
THREADS = 250
WAITERS = 30
STREAMED_SHARE = 0.5
SCOPES = ("labs", "labs", "labs", "labs", "vitals")
# This many single revokes also go as one line, every so many turns.
GROUP = 6
GROUP_EVERY = 25
ROLL_CALL_SHARE = 0.05
# A batch this large takes other paths through the log than a small one.
BULK_TARGETS = 5_000
BULK_EVERY = 20_000
BATCH = 10_000
GIVE_UP_AFTER_END_US = 60_000_000
# A recorder that has fallen behind begins nothing after this, so that all it begins has time to succeed.
BEGIN_BEFORE_GIVING_UP_US = 30_000_000
Answers = Iterator[tuple[int, Json]]


class Load:
    def __init__(
        self,
        api: Api,
        tape: Tape,
        name: str,
        offer: Callable[[str], None],
        start_us: int,
        seconds: float,
    ) -> None:
        self._api = api
        self._streams = Streams(api)
        self._tape = tape
        self.name = name
        self._offer = offer
        self._rng = random.Random(name)
        self._waiters = threading.Semaphore(WAITERS)
        self._start_us = start_us
        self._seconds = seconds
        self._give_up_us = start_us + int(seconds * 1e6) + GIVE_UP_AFTER_END_US

    def run(self, revokes_per_s: float) -> None:
        calls: list[Future[None]] = []
        bulk_turn = self._rng.randrange(BULK_EVERY // 10, BULK_EVERY)
        with ThreadPoolExecutor(THREADS) as pool:
            for turn in range(int(revokes_per_s * self._seconds)):
                time.sleep(max(0, self._start_us + turn * 1e6 / revokes_per_s - now_us()) / 1e6)
                calls.append(pool.submit(self._begin, self.revoke, f"{self.name}/{turn}", self.any_targets()))
                if turn % 2 == 0:
                    other = (self._grant, self._look_up, self._grant)[turn % 3]
                    calls.append(pool.submit(self._begin, other, self._any_grant()))
                if turn % GROUP_EVERY == 0:
                    group = {f"{self.name}/{turn}.{i}": self.any_targets()[0] for i in range(GROUP)}
                    calls.append(pool.submit(self._begin, self._revoke_group, group))
                if turn % BULK_EVERY == bulk_turn:
                    targets = [self._any_grant() for _ in range(BULK_TARGETS)]
                    calls.append(pool.submit(self._begin, self.revoke, f"{self.name}/bulk{turn}", targets))
                if turn % 200 == 0:
                    calls.append(pool.submit(self._begin, self._checkpoint))
        for call in calls:
            call.result()

    def _begin(self, call: Callable[..., None], *arguments: object) -> None:
        if now_us() < self._give_up_us - BEGIN_BEFORE_GIVING_UP_US:
            call(*arguments)
        else:
            self._tape.write("not-begun")

    def _any_grant(self) -> Json:
        """A seventh of all calls name the first patient."""
        patient = int(PATIENTS * self._rng.random() ** 4)
        app, scope = self._rng.randrange(APPS), self._rng.choice(SCOPES)
        return {"patient": f"p{patient}", "app": f"a{app}", "scope": scope}

    def any_targets(self) -> list[Json]:
        grant, draw = self._any_grant(), self._rng.random()
        if draw < 0.001:
            return [{"app": grant["app"]}]
        if draw < 0.03:
            return [{"patient": grant["patient"]}]
        if draw < 0.04:
            return [grant, self._any_grant(), {"patient": self._any_grant()["patient"]}]
        if draw < 0.09:
            return [{"patient": grant["patient"], "app": grant["app"]}]
        return [grant]

    def revoke(self, key: str, targets: list[Json]) -> None:
        """Repeats the request until it is accepted, and now and then again after a new grant."""
        repeat = self._rng.random() < 0.03
        while now_us() < self._give_up_us:
            if not self._attempt(key, targets):
                time.sleep(0.1)
            elif repeat:
                repeat = False
                if len(targets) == 1 and "scope" in targets[0] and self._rng.random() < 0.5:
                    self._grant(targets[0])
            else:
                return

    def _attempt(self, key: str, targets: list[Json]) -> bool:
        node = self._api.any_node(self._rng)
        single = len(targets) == 1
        streamed = single and self._rng.random() < STREAMED_SHARE
        event: Json = {"key": key, "targets": targets, "sent": now_us(), "status": 0}
        replies = (self._revoke_by_line if streamed else self._revoke_by_request)(
            node, key, targets
        )
        complete = False
        with suppress(NoAnswer):
            for status, reply in replies:
                if not event["status"]:
                    event |= _outcome(status, reply)
                elif status == 200:
                    complete = self._saw(reply) if single else self._saw_range(reply)
        self._tape.write("revoke", node=node, streamed=streamed, **event)
        if event["status"] == 200 and not complete:
            self._await(event["first"])
        if event["status"] == 200 and self._rng.random() < ROLL_CALL_SHARE:
            self._read_roll_call(event["first"])
        return bool(event["status"] == 200)

    def _revoke_group(self, group: dict[str, Json]) -> None:
        """Any that this does not get accepted goes on alone, as does one repeat."""
        node, sent = self._api.any_node(self._rng), now_us()
        body = {"revokes": [target | {"key": key} for key, target in group.items()]}
        outcomes: list[Json] = [{"status": 0}] * len(group)
        with suppress(NoAnswer), self._streams.call(node, "revokes", body, 2) as next_answer:
            status, reply = next_answer()
            outcomes = [
                _outcome(200, each["accepted"])
                if "accepted" in each
                else _outcome(each["problem"]["status"], {})
                for each in (
                    reply["revokes"] if status == 200 else [{"problem": reply}] * len(group)
                )
            ]
            while True:
                for run in next_answer()[1].get("runs", []):
                    for own in [{}, *run["alike"]]:
                        self._saw(run["receipt"] | own)
        for index, ((key, target), outcome) in enumerate(zip(group.items(), outcomes, strict=True)):
            where = {"node": node, "streamed": True, "grouped": True}
            self._tape.write("revoke", key=key, targets=[target], sent=sent, **where, **outcome)
            if outcome["status"] != 200 or index == 0:
                self.revoke(key, [target])

    def _revoke_by_request(self, node: str, key: str, targets: list[Json]) -> Answers:
        """Gives a refusal, or the acceptance and then the outcome."""
        single = len(targets) == 1
        path = "/v1/revokes?wait=60ms" if single else "/v1/revokes/batch?wait=60ms"
        body = targets[0] if single else {"targets": targets}
        headers = {"Idempotency-Key": key, "Accept": "application/jsonl"}
        with self._api.open(node, path, body, headers, 2) as response:
            yield response.status, json.loads(response.readline())
            if response.status == 200:
                yield 200, json.loads(response.readline())

    def _revoke_by_line(self, node: str, key: str, targets: list[Json]) -> Answers:
        with self._streams.call(node, f"revoke {key}", targets[0], 2) as next_answer:
            status, reply = next_answer()
            yield status, reply
            if status == 200:
                yield next_answer()

    def _await(self, receipt_id: int) -> None:
        """Some callers stay, to learn the moment at which a slow receipt completes."""
        if self._waiters.acquire(blocking=False):
            node = self._api.any_node(self._rng)
            status, reply = self._api.call(node, f"/v1/receipts/{receipt_id}?wait=6s", None, 7)
            self._waiters.release()
            if status == 200:
                self._saw(reply)
            elif status == 404:
                self._tape.write("missing", id=receipt_id, node=node, got=now_us())

    def _read_roll_call(self, receipt_id: int) -> None:
        if self._waiters.acquire(blocking=False):
            node = self._api.any_node(self._rng)
            status, reply = self._api.call(node, f"/v1/roll-calls/{receipt_id}")
            self._waiters.release()
            if status == 200:
                self._tape.write("called", got=now_us(), **without_proof(reply))

    def _saw(self, receipt: Json) -> bool:
        self._tape.write("seen", got=now_us(), **receipt_digests(receipt))
        return bool(receipt["state"] == "complete")

    def _saw_range(self, completion: Json) -> bool:
        self._tape.write("range", got=now_us(), **completion)
        return bool(completion["complete"])

    def _grant(self, grant: Json) -> None:
        status, reply = self.ask("grant", "/v1/grants", grant | {"epoch": 0})
        if status == 409 and "epoch" in reply:
            self.ask("grant", "/v1/grants", grant | {"epoch": reply["epoch"]})

    def _look_up(self, grant: Json) -> None:
        self.ask("lookup", "/v1/lookups", grant)

    def ask(self, kind: str, path: str, body: Json) -> tuple[int, Json]:
        node, sent = self._api.any_node(self._rng), now_us()
        if self._rng.random() < STREAMED_SHARE:
            status, reply = self._ask_by_line(node, kind, body)
        else:
            status, reply = self._api.call(node, path, body, 2)
        state = {key: reply[key] for key in ("epoch", "ticket", "ends") if key in reply}
        self._tape.write(
            kind, node=node, asked=body, sent=sent, got=now_us(), status=status, **state
        )
        if "ticket" in reply:
            self._offer(reply["ticket"])
        return status, reply

    def _ask_by_line(self, node: str, kind: str, body: Json) -> tuple[int, Json]:
        with suppress(NoAnswer), self._streams.call(node, kind, body, 2) as next_answer:
            return next_answer()
        return 0, {}

    def _checkpoint(self) -> None:
        status, reply = self._api.call(self._api.any_node(self._rng), "/v1/checkpoint")
        if status == 200:
            self._tape.write("checkpoint", note=reply["checkpoint"])


def _outcome(status: int, reply: Json) -> Json:
    """A revoke's first answer, with the targets that it names as their places in the request."""
    outcome: Json = {"got": now_us(), "status": status}
    if status == 200:
        lists = reply.keys() & {"ended_nothing", "live_again"}
        outcome |= reply | {name: [each["index"] for each in reply[name]] for name in lists}
    return outcome


def idle_grant(number: int) -> Json:
    return {"patient": f"idle{number}", "app": "idle", "scope": "labs"}


def fill(profile: Path, grants: int) -> None:
    """Adds grants that the load never names. An agent checks a small table too often to be fooled."""
    api = Api(profile)
    for first in range(0, grants, BATCH):
        numbers = range(first, min(grants, first + BATCH))
        batch = [idle_grant(i) for i in numbers]
        insist(api, api.nodes[0], "/v1/grants/batch?tickets=false", {"grants": batch})


def record(run: Run, number: int, rate: float, offer: Callable[[str], None]) -> None:
    name = f"{run.seed}.{number}"
    tape = Tape(run.out, f"load-{name}")
    Load(Api(run.profile), tape, name, offer, run.start_us, run.seconds).run(rate)
    tape.close()
