"""Bursts of single revokes through the Java client, which groups them and follows the leader."""

import json
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from .api import Api
from .load import Load
from .tape import Json, Tape, now_us, receipt_digests

MEAN_GAP_S = 2
RETRIES_AT_ONCE = 20


def _listen(lines: IO[str], tape: Tape, unanswered: dict[str, Json]) -> None:
    for line in lines:
        kind, got, text = line.split(" ", 2)
        reply = json.loads(text)
        if kind == "accepted":
            tape.write("revoke", **unanswered.pop(reply["key"]), **reply, got=int(got), status=200)
        else:
            tape.write("seen", got=int(got), **receipt_digests(reply))


def _caller(launcher: Path, profile: Path) -> list[str | Path]:
    java, jars = Path(os.environ["JAVA_HOME"], "bin/java"), launcher.parent.parent / "build/lib/*"
    quiet = ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
    return [java, *quiet, "-cp", jars, Path(__file__).parent.parent / "Caller.java", profile]


def run(
    profile: Path, out: Path, name: str, start_us: int, seconds: float, most: int, launcher: Path
) -> None:
    tape, rng = Tape(out, "bursts"), random.Random(name)
    load = Load(Api(profile), tape, name, lambda _: None, start_us, seconds)
    unanswered: dict[str, Json] = {}
    pipe = subprocess.PIPE
    with subprocess.Popen(_caller(launcher, profile), stdin=pipe, stdout=pipe, text=True) as caller:
        assert caller.stdin and caller.stdout
        listener = threading.Thread(target=_listen, args=(caller.stdout, tape, unanswered))
        listener.start()
        second = 0.0
        while second < seconds:
            time.sleep(max(0, start_us + second * 1e6 - now_us()) / 1e6)
            size = max(1, round(most * rng.random() ** 2))
            burst = {f"{name}/{second:.6f}.{i}": load.any_targets()[0] for i in range(size)}
            call = {"sent": now_us(), "streamed": True, "java": True}
            for key, target in burst.items():
                unanswered[key] = call | {"targets": [target]}
                words = [target.get(part, "") for part in ("patient", "app", "scope")]
                caller.stdin.write(",".join([key, *words]) + "\n")
            caller.stdin.flush()
            second += rng.expovariate(1 / MEAN_GAP_S)
        caller.stdin.close()
        listener.join()
    if caller.returncode:
        raise SystemExit("the Java caller failed")
    # The client's patience ran out on these. A caller then asks again with the same key.
    for key, call in unanswered.items():
        tape.write("revoke", key=key, status=0, **call)
    with ThreadPoolExecutor(RETRIES_AT_ONCE) as pool:
        list(pool.map(load.revoke, unanswered, [call["targets"] for call in unanswered.values()]))
    tape.close()
