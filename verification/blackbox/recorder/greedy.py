"""The plan's step 'greedy SECONDS': one token sends the largest requests, and heeds no refusal.

Its batch of revokes always has the same key, so the history gets it once however often it is sent.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from .api import Api, NoAnswer
from .load import BATCH, Load
from .run import Run
from .tape import Json, Tape, now_us

THREADS_A_WAY = 3
TIMEOUT_S = 15
UNREAD_S = 4
KEY = "greedy"
TARGETS = [{"patient": f"greedy{i}"} for i in range(BATCH)]
GRANTS = {"grants": [{"patient": f"hoard{i}", "app": "hoard", "scope": "labs"} for i in range(BATCH)]}
WAYS: dict[str, tuple[str, Json]] = {
    "revokes": ("/v1/revokes/batch", {"targets": TARGETS}),
    "previews": ("/v1/revokes/preview", {"targets": TARGETS}),
    "grants": ("/v1/grants/batch", GRANTS),
    "lookups": ("/v1/lookups/batch", GRANTS),
    "searches": ("/v1/searches", {"limit": 1000}),
    "unread": ("/v1/searches", {"limit": 1000}),
}


def _flood(api: Api, node: str, way: str, until_us: int) -> Counter[int]:
    statuses: Counter[int] = Counter()
    headers = {"Idempotency-Key": KEY} if way == "revokes" else {}
    while now_us() < until_us:
        status = 0
        with suppress(NoAnswer), api.open(node, *WAYS[way], headers, TIMEOUT_S) as response:
            status = response.status
            time.sleep(UNREAD_S if way == "unread" else 0)
        statuses[status] += 1
        time.sleep(0 if status else 0.2)
    return statuses


def record(run: Run) -> None:
    if not run.steps("greedy"):
        return
    home, tape = run.out / "token-greedy", Tape(run.out, "greedy")
    run.command("token", "issue", "greedy", "--role", "grant,revoke,audit", "--out", home)
    api = Api(home / "client.json")
    threads = [(node, way) for node in api.nodes for way in WAYS] * THREADS_A_WAY
    for step in run.steps("greedy"):
        run.sleep_until(step.second)
        Load(api, tape, KEY, lambda _: None, run.start_us, run.seconds).revoke(KEY, TARGETS)
        until_us = run.at_us(step.second + float(step.words[0]))
        with ThreadPoolExecutor(len(threads)) as pool:
            tasks = [pool.submit(_flood, api, node, way, until_us) for node, way in threads]
        for (node, way), task in zip(threads, tasks):
            tape.write("greedy", node=node, way=way, statuses=task.result())
    tape.close()
