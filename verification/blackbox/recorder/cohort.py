"""Grants spread over the whole table, which the plan's steps for 'recorder' act on in rounds.

A round grants them all, revokes many in batches while hosts are away, and has those hosts sweep:
try every ticket of the round, from the moment that they return.
"""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from machine.plan import Step

from .api import Api, insist
from .load import BATCH, BULK_TARGETS, Load, idle_grant
from .run import Run
from .sweeps import Order
from .tape import Json, Tape

ACTIONS = ("grant", "revoke", "sweep")
SPACING = 10
BY_PATIENT_SHARE = 0.1
BATCHES_AT_ONCE = 8


class Cohort:
    def __init__(
        self, api: Api, tape: Tape, load: Load, grants: int, order: Callable[[Order], None]
    ) -> None:
        self._api = api
        self._tape = tape
        self._load = load
        self._order = order
        self._grants = [idle_grant(i) for i in range(0, grants, SPACING)]
        self._epochs = [0] * len(self._grants)
        self._tickets: list[str] = []
        self._round = 0
        self._requests = 0
        self._rng = random.Random(load.name)

    def do(self, step: Step, start_us: int) -> None:
        match step.action, *step.words:
            case ["grant"]:
                self._grant()
            case ["revoke", count]:
                self._revoke(int(count))
            case ["sweep", *hosts, "by", second]:
                due_us = start_us + int(float(second) * 1e6)
                self._order(Order(self._round, self._tickets, hosts, due_us))
            case _:
                raise SystemExit(f"the recorder cannot do {step}")

    def _grant(self) -> None:
        """Each names the epoch that its revokes add up to, so none may conflict."""
        asked = [grant | {"epoch": epoch} for grant, epoch in zip(self._grants, self._epochs)]
        self._round += 1
        self._tickets = []
        for first in range(0, len(asked), BATCH):
            batch = {"grants": asked[first : first + BATCH]}
            self._tickets += insist(self._api, None, "/v1/grants/batch", batch)["tickets"]
        self._tape.write("cohort", round=self._round, asked=asked, tickets=self._tickets)

    def _revoke(self, count: int) -> None:
        """Draws with replacement, so that the cells come to hold many different epochs."""
        targets: list[Json] = []
        for i in self._rng.choices(range(len(self._grants)), k=count):
            self._epochs[i] += 1
            grant, wide = self._grants[i], self._rng.random() < BY_PATIENT_SHARE
            targets.append({"patient": grant["patient"]} if wide else grant)
        batches = [targets[i : i + BULK_TARGETS] for i in range(0, count, BULK_TARGETS)]
        keys = [f"{self._load.name}/{self._requests + i}" for i in range(len(batches))]
        self._requests += len(batches)
        with ThreadPoolExecutor(BATCHES_AT_ONCE) as pool:
            list(pool.map(self._load.revoke, keys, batches))


def record(run: Run, grants: int, order: Callable[[Order], None]) -> None:
    api, tape = Api(run.profile), Tape(run.out, "cohort")
    load = Load(api, tape, f"{run.seed}.cohort", lambda _: None, run.start_us, run.seconds)
    cohort = Cohort(api, tape, load, grants, order)
    for step in run.steps(*ACTIONS):
        run.sleep_until(step.second)
        cohort.do(step, run.start_us)
    tape.close()
