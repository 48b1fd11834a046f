"""States a store's erasure under the load, rightly and wrongly, and reads each result back from any node."""

import json
import random
import subprocess
import time
from pathlib import Path

from .api import Api, insist
from .run import Run
from .tape import Json, Tape, now_us

ACTION = "state-erasure"
STORE, SILENT, OWNER = "lake", "never-stated", "lake-team"
TURNS = ("clean", "kept", "pending", "stranger", "clean", "reset", "outdated")
FAR_AHEAD = 10**9


def record(run: Run) -> None:
    for step in run.steps(ACTION)[:1]:
        run.sleep_until(step.second)
        tape, rng, admin = Tape(run.out, "erasures"), random.Random(run.seed), Api(run.profile)
        run.command("token", "issue", OWNER, "--role", "monitor", "--out", run.out / OWNER)
        owner = Api(run.out / OWNER / "client.json")
        for name in (STORE, SILENT):
            insist(admin, None, f"/v1/stores/{name}", {"owner": OWNER, "erase_within_seconds": 1}, method="PUT")
        turn = 0
        while turn < len(TURNS) or now_us() < run.at_us(run.seconds):
            _take_turn(TURNS[turn % len(TURNS)], turn, admin, owner, rng, tape)
            before = _begin(owner)["generation"]
            sent = now_us()
            report = insist(admin, None, "/v1/erasures/report", {})
            after = _begin(owner)["generation"]
            tape.write("erasure-report", sent=sent, generations=[before, after], report=report)
            turn += 1
            time.sleep(0.2)
        _prove(run, insist(admin, None, "/v1/erasures/report?prove=true", {}), tape)
        tape.close()


def _begin(owner: Api) -> Json:
    return insist(owner, None, f"/v1/stores/{STORE}")


def _take_turn(kind: str, turn: int, admin: Api, owner: Api, rng: random.Random, tape: Tape) -> None:
    start = _begin(owner)
    if kind == "reset":
        insist(owner, None, "/v1/erasures/reset", {"store": STORE})
        tape.write("erasure-reset", generations=[start["generation"], _begin(owner)["generation"]])
        return
    said = {
        "store": STORE,
        "generation": start["generation"] - (kind == "outdated"),
        "through": start["complete_through"] + FAR_AHEAD * (kind == "pending"),
        "kept": 0 if kind == "clean" else turn + 1,
    }
    api = admin if kind == "stranger" else owner
    status, _ = api.call(api.any_node(rng), "/v1/erasures", said)
    tape.write("erasure-statement", rightful=kind in ("clean", "kept"), status=status, got=now_us(), **said)


def _prove(run: Run, report: Json, tape: Tape) -> None:
    key, node = run.cluster / "receipt.pub", run.launcher.parent.parent / "receipt/verifier/verify.mjs"
    for genuine, saved in ((True, report), (False, report | {"stores": report["stores"][:1]})):
        file = run.out / f"erasure-{genuine}.json"
        file.write_text(json.dumps(saved))
        commands: list[list[str | Path]] = [[run.launcher, "verify", "--key", key, file], ["node", node, key, file]]
        for command in commands:
            status = subprocess.run(command, capture_output=True, check=False).returncode
            tape.write("erasure-verified", genuine=genuine, exit=status)
