"""The plan's step 'end-dates SECONDS': grants that end a few seconds later, ten a second.

Most then get a second request, which moves the end or must not. Each ticket is handed to the
components just before its end, just after it, and once its deadline has passed.
"""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from .api import Api
from .load import Load
from .run import Run
from .tape import Json, Tape, now_us

A_SECOND = 10
MOVES_S = {"none": 0, "earlier": -1.5, "later": 2, "extended": 2}
OFFERS_S = (-0.3, 0.2, 4.7)
# An end is late by the clocks' disagreement, and the history is read only once all have come.
PATIENCE_US = 90_000_000


def _text(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat(timespec="milliseconds")


class EndDates:
    def __init__(self, run: Run, tape: Tape, offer: Callable[[str], None]) -> None:
        self._run = run
        self._tape = tape
        self._offer = offer
        self._load = Load(Api(run.profile), tape, f"{run.seed}.ends", offer, run.start_us, run.seconds)

    def live_and_end(self, number: int) -> Json:
        rng = random.Random(f"{self._run.seed}.ends.{number}")
        grant = {"patient": f"dated{number}", "app": "dated", "scope": "labs"}
        end_s, change = time.time() + rng.uniform(3, 6), rng.choice(list(MOVES_S))
        status, reply = self._load.ask("grant", "/v1/grants", grant | {"epoch": 0, "ends": _text(end_s)})
        line: Json = {"asked": grant, "ends": _text(end_s), "status": status}
        if status == 200 and change != "none":
            again = grant | {"epoch": 0, "ends": _text(end_s + MOVES_S[change])}
            again |= {"extends": _text(end_s)} if change == "extended" else {}
            answer, state = self._load.ask("grant", "/v1/grants", again)
            line["change"] = {"kind": change, "ends": again["ends"], "status": answer, "got": now_us()}
            line["change"]["said"] = state.get("ends")
            end_s += 0 if change == "later" else MOVES_S[change]
        self._tape.write("dated", **line)
        for after_s in OFFERS_S if status == 200 else ():
            time.sleep(max(0, end_s + after_s - time.time()))
            self._offer(reply["ticket"])
        return grant

    def await_end(self, grant: Json, until_us: int) -> None:
        while now_us() < until_us:
            status, state = self._load.ask("lookup", "/v1/lookups", grant)
            if status == 200 and "ticket" not in state:
                return
            time.sleep(0.2)


def record(run: Run, offer: Callable[[str], None]) -> None:
    tape = Tape(run.out, "end-dates")
    dates = EndDates(run, tape, offer)
    seconds = [
        step.second + turn / A_SECOND
        for step in run.steps("end-dates")
        for turn in range(int(step.words[0]) * A_SECOND)
    ]
    with ThreadPoolExecutor(20 * A_SECOND) as pool:
        tasks = []
        for number, second in enumerate(seconds):
            run.sleep_until(second)
            tasks.append(pool.submit(dates.live_and_end, number))
        grants = [task.result() for task in tasks]
        list(pool.map(dates.await_end, grants, [now_us() + PATIENCE_US] * len(grants)))
    tape.close()
