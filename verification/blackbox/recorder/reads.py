"""Reads of every kind from every node, for the judge to fit into one order with the revokes.

Each thread keeps its connection open and waits longer than a plan's pauses. So a node that wakes
finds requests that were sent after it was deposed, and can answer them before it learns of that.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from .api import Api, NoAnswer
from .load import APPS
from .run import Run
from .stream import Streams
from .tape import Json, Tape, now_us, receipt_digests

THREADS_A_NODE = 24
MEAN_GAP_S = 1.5
TIMEOUT_S = 8
HOT = [{"patient": "p0", "app": f"a{app}", "scope": "labs"} for app in range(APPS)]
# Of the receipt that is asked for, from the newest that any node has shown.
OFFSETS = (-20, 0, 0, 1, 10, 50)


class Reader:
    def __init__(self, run: Run, tape: Tape) -> None:
        self._run = run
        self._tape = tape
        self._streams = Streams(Api(run.profile))
        self._newest = 0

    def keep_reading(self, node: str, number: int) -> None:
        api, rng = Api(self._run.profile), random.Random(f"{self._run.seed}.{node}.{number}")
        self._run.sleep_until(rng.uniform(0, MEAN_GAP_S))
        while now_us() < self._run.at_us(self._run.seconds):
            way = rng.choice(("search", "search", "receipt", "list", "batch", "stream"))
            call = {"node": node, "way": way, "sent": now_us()}
            status = getattr(self, "_" + way)(api, call, rng)
            self._tape.write("read", **call, got=now_us(), status=status)
            time.sleep(rng.uniform(0, 2 * MEAN_GAP_S))

    def _search(self, api: Api, call: Json, _: random.Random) -> int:
        after = max(0, self._newest - 3)
        query: Json = {"after": after, "limit": 1000}
        if now_us() > self._run.at_us(self._run.upgraded_s):
            query["include"] = "holds"
        status, page = api.call(call["node"], "/v1/searches", query, TIMEOUT_S)
        if status == 200:
            ids = [receipt["id"] for receipt in page["receipts"]]
            last = max(ids, default=0)
            self._newest = max(self._newest, last)
            call |= {"least": last, "skipped": ids != list(range(after + 1, after + 1 + len(ids)))}
            if "next" not in page:
                call["most"] = max(last, after)
        return status

    def _receipt(self, api: Api, call: Json, rng: random.Random) -> int:
        wanted = max(1, self._newest + rng.choice(OFFSETS))
        status, receipt = api.call(call["node"], f"/v1/receipts/{wanted}", None, TIMEOUT_S)
        if status == 200:
            call |= {"least": wanted, "pending": receipt["state"] == "pending"}
            self._tape.write("seen", got=now_us(), **receipt_digests(receipt))
        elif status == 404:
            call |= {"least": 0, "most": wanted - 1}
        return status

    def _list(self, api: Api, call: Json, _: random.Random) -> int:
        status, reply = api.call(call["node"], "/v1/grants/list", {"patient": "p0"}, TIMEOUT_S)
        got = now_us()
        for each in reply["grants"] if status == 200 else []:
            self._tape.write("listed", **call, got=got, asked=each["target"], epoch=each["epoch"])
        return status

    def _batch(self, api: Api, call: Json, _: random.Random) -> int:
        status, reply = api.call(call["node"], "/v1/lookups/batch", {"grants": HOT}, TIMEOUT_S)
        got = now_us()
        for asked, state in zip(HOT, reply["grants"] if status == 200 else []):
            self._tape.write("lookup", **call, got=got, asked=asked, status=status, **state)
        return status

    def _stream(self, _: Api, call: Json, rng: random.Random) -> int:
        asked = rng.choice(HOT)
        with suppress(NoAnswer), self._streams.call(call["node"], "lookup", asked, TIMEOUT_S) as get:
            status, state = get()
            if status == 200:
                self._tape.write("lookup", **call, got=now_us(), asked=asked, status=status, **state)
            return status
        return 0


def record(run: Run) -> None:
    tape, nodes = Tape(run.out, "reads"), Api(run.profile).nodes
    reader = Reader(run, tape)
    threads = [(node, number) for node in nodes for number in range(THREADS_A_NODE)]
    with ThreadPoolExecutor(len(threads)) as pool:
        list(pool.map(reader.keep_reading, *zip(*threads)))
    tape.close()
