"""Bursts of single revokes through the Java client, which groups them and follows the leader."""

import json
import os
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from .api import Api
from .load import Load
from .run import Run
from .tape import Json, Tape, now_us, receipt_digests

MEAN_GAP_S = 2
RETRIES_AT_ONCE = 20


class Caller:
    """Caller.java, and the record of its calls."""

    def __init__(self, launcher: Path, profile: Path, load: Load, tape: Tape) -> None:
        self._load = load
        self._tape = tape
        self._unanswered: dict[str, Json] = {}
        java, jars = Path(os.environ["JAVA_HOME"], "bin/java"), launcher.parent.parent / "build/lib/*"
        quiet = ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
        source, pipe = Path(__file__).parent.parent / "Caller.java", subprocess.PIPE
        self._process = subprocess.Popen(
            [java, *quiet, "-cp", jars, source, profile], stdin=pipe, stdout=pipe, text=True
        )
        assert self._process.stdin
        self._input = self._process.stdin
        self._listener = threading.Thread(target=self._listen, args=(self._process.stdout,), daemon=True)
        self._listener.start()

    def revoke(self, targets_by_key: dict[str, Json]) -> None:
        call = {"sent": now_us(), "streamed": True, "java": True}
        for key, target in targets_by_key.items():
            self._unanswered[key] = call | {"targets": [target]}
            words = [target.get(part, "") for part in ("patient", "app", "scope")]
            self._input.write(",".join([key, *words]) + "\n")
        self._input.flush()

    def close(self) -> None:
        self._input.close()
        self._listener.join()
        if self._process.wait():
            raise SystemExit("the Java caller failed")
        # The client's patience ran out on these. A caller then asks again with the same key.
        for key, call in self._unanswered.items():
            self._tape.write("revoke", key=key, status=0, **call)
        targets = [call["targets"] for call in self._unanswered.values()]
        with ThreadPoolExecutor(RETRIES_AT_ONCE) as pool:
            list(pool.map(self._load.revoke, self._unanswered, targets))

    def _listen(self, lines: IO[str]) -> None:
        for line in lines:
            kind, got, text = line.split(" ", 2)
            reply = json.loads(text)
            if kind == "accepted":
                call = self._unanswered.pop(reply["key"])
                self._tape.write("revoke", **call, **reply, got=int(got), status=200)
            else:
                self._tape.write("seen", got=int(got), **receipt_digests(reply))


def record(run: Run, most: int) -> None:
    name = f"{run.seed}.java"
    tape, rng = Tape(run.out, "bursts"), random.Random(name)
    load = Load(Api(run.profile), tape, name, lambda _: None, run.start_us, run.seconds)
    caller = Caller(run.launcher, run.profile, load, tape)
    second = 0.0
    while second < run.seconds:
        run.sleep_until(second)
        size = max(1, round(most * rng.random() ** 2))
        caller.revoke({f"{name}/{second:.6f}.{i}": load.any_targets()[0] for i in range(size)})
        second += rng.expovariate(1 / MEAN_GAP_S)
    caller.close()
    tape.close()
