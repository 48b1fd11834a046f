"""Follows the stream of changes under the load, each page from any node, and lists revokes as they come."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from .api import Api, insist
from .lists import MOST_GRANTS, record_list
from .run import Run
from .tape import Json, Tape, now_us

ACTION = "watch"
# One page in so many is not saved, as by a reader that crashes.
FORGOTTEN = 10


def record(run: Run) -> None:
    for step in run.steps(ACTION)[:1]:
        run.sleep_until(step.second)
        tape, to_list = Tape(run.out, "watchers"), list[int]()
        with ThreadPoolExecutor(len(step.words) + 2) as pool:
            jobs = [pool.submit(_follow, run, app, tape, to_list) for app in ("", *step.words)]
            for job in [*jobs, pool.submit(_list, run, tape, to_list)]:
                job.result()
        tape.close()


def _follow(run: Run, app: str, tape: Tape, to_list: list[int]) -> None:
    api, rng = Api(run.profile), random.Random(f"{run.seed} {app}")
    asked: Json = {"app": app} if app else {}
    complete, more = 0, True
    while (loaded := now_us() < run.at_us(run.seconds)) or more:
        body = asked | {"limit": rng.choice((3, 1000, 10_000))}
        sent = now_us()
        if loaded:
            status, page = api.call(api.any_node(rng), "/v1/watch?wait=1s", body)
        else:
            status, page = 200, insist(api, None, "/v1/watch", body | {"limit": 10_000})
        if status != 200:
            tape.write("page-refused", app=app, status=status, detail=page.get("detail"))
            time.sleep(0.05)
            continue
        got = now_us()
        tape.write("page", app=app, after=asked.get("after", ""), sent=sent, got=got, **page)
        if not app and page["complete_through"] > complete:
            tape.write("range", got=got, complete=True, first=complete + 1, last=page["complete_through"])
            complete = page["complete_through"]
        if not app:
            to_list += [e["receipt"] for e in page["events"] if e["kind"] == "revoke" and _is_listed(e)]
        if not loaded or rng.randrange(FORGOTTEN):
            asked["after"], more = page["cursor"], page["more"] or loaded


def _is_listed(event: Json) -> bool:
    return "scope" not in event and bool(0 < event["grants"] <= MOST_GRANTS)


def _list(run: Run, tape: Tape, to_list: list[int]) -> None:
    api = Api(run.profile)
    while now_us() < run.at_us(run.seconds):
        if to_list:
            record_list(api, to_list.pop(), lambda: None, tape)
        time.sleep(0.5)
