"""What the recorder's processes all know of a run."""

import json
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from machine.plan import RECORDER, Step

from .tape import Json, now_us


class Run(NamedTuple):
    cluster: Path
    launcher: Path
    out: Path
    seed: str
    start_us: int
    seconds: float
    plan: list[Step]

    @property
    def profile(self) -> Path:
        return self.cluster / "client.json"

    @property
    def upgraded_s(self) -> float:
        """Consents are loaded only from this second on, as the changelog asks."""
        return max((step.second for step in self.steps("upgraded")), default=0)

    def steps(self, *actions: str) -> list[Step]:
        return [step for step in self.plan if step.who == RECORDER and step.action in actions]

    def at_us(self, second: float) -> int:
        return self.start_us + round(second * 1e6)

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, self.at_us(second) - now_us()) / 1e6)

    def command(self, *words: str | Path) -> tuple[int, Json]:
        """Runs `fenceline` as the cluster's administrator. Gives its exit status and its result."""
        line = [self.launcher, *words, "--dir", self.cluster, "--json"]
        result = subprocess.run(line, stdout=subprocess.PIPE, check=False)
        return result.returncode, json.loads(result.stdout)
