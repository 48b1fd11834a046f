"""Consents that are given, repeated and withdrawn in files, on a HAPI server and in Keycloak.

Each decision is tried until its source takes it, with a lookup before and after. The components get the tickets.
"""

import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from stacks import routes

from .api import Api
from .load import Load
from .run import Run
from .sources import Files, Hapi, Keycloak, Source
from .tape import Json, Tape, now_us

DECISIONS = ("permit", "repeat", "withdraw", "repeat", "permit", "withdraw")
PATIENCE_US = 90_000_000
REST_S = 1


class Patient:
    def __init__(self, source: Source, load: Load, tape: Tape) -> None:
        self._source = source
        self._load = load
        self._tape = tape

    def decide(self, decision: str) -> None:
        source, failures = self._source, 0
        before, sent = self._look_up(), now_us()
        if decision == "permit":
            # A new consent first turns a withdrawal's hold into its revoke.
            epoch = before["epoch"] + ("hold" in before)
            self._tape.write("grant", asked=source.grant | {"epoch": epoch}, sent=sent, status=0)
        attempt, tried = source.prepare(decision), sent
        while not attempt():
            if now_us() > sent + PATIENCE_US:
                raise SystemExit(f"{source.name} never took '{decision}' for {source.grant}")
            time.sleep(0.3)
            failures, tried = failures + 1, now_us()
        answered = now_us()
        first = after = self._look_up()
        while decision == "withdraw" and "ticket" in after and now_us() < answered + PATIENCE_US:
            time.sleep(0.3)
            after = self._look_up()
        times = {"sent": sent, "tried": tried, "answered": answered, "got": now_us()}
        states = {"before": before, "after": after, "at_once": first == after, "failures": failures}
        self._tape.write("consent", source=source.name, grant=source.grant, decision=decision, **times, **states)

    def _look_up(self) -> Json:
        end = now_us() + PATIENCE_US
        while (answer := self._load.ask("lookup", "/v1/lookups", self._source.grant))[0] != 200:
            if now_us() > end:
                raise SystemExit(f"lookups keep failing: {answer}")
            time.sleep(0.1)
        return {key: value for key, value in answer[1].items() if key in ("epoch", "ticket", "hold")}


def record(run: Run, offer: Callable[[str], None], host: str, sink_port: int, keycloak: Path | None) -> None:
    tape, folder = Tape(run.out, "consents"), run.out.resolve() / "consents"
    folder.mkdir()
    load = Load(Api(run.profile), tape, f"{run.seed}.consents", offer, run.start_us, run.seconds)

    def follow(source: Source) -> None:
        source.await_start()
        run.sleep_until(run.upgraded_s)
        for round_number in itertools.count():
            source.begin_round(round_number)
            for decision in DECISIONS:
                Patient(source, load, tape).decide(decision)
                time.sleep(REST_S)
            if now_us() > run.at_us(run.seconds - len(DECISIONS) * REST_S):
                return

    with ExitStack() as servers, ThreadPoolExecutor() as pool:
        sources: list[Source] = [Files(run, folder, whole) for whole in (True, False)]
        sources.append(Hapi(run, folder, servers, host, sink_port + routes.HAPI))
        if keycloak:
            sources.append(Keycloak(run, folder, servers, host, sink_port + routes.KEYCLOAK, keycloak))
        list(pool.map(follow, sources))
    tape.close()
