"""What log nodes and hosts share: programs to keep running, and clocks to upset."""

import inspect
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from .clock import Clock
from .plan import Step
from .program import Program


class Setting(NamedTuple):
    name: str
    cluster: Path
    checkout: Path
    data: Path
    out: Path
    clock: Clock
    previous_release: Path | None


class Machine:
    """A method named do_X is the plan's action X. What it returns goes into the machine's log."""

    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self._programs: list[Program] = []
        self._upgraded = setting.out / f"{setting.name}.upgraded"

    def release(self) -> Path:
        """The previous one, if there is one, until the plan has upgraded this machine."""
        previous = self.setting.previous_release
        return previous if previous and not self._upgraded.exists() else self.setting.checkout

    def supervise(self, label: str, *command: str | Path) -> Program:
        log = self.setting.out / f"{self.setting.name}.{label}.log"
        self._programs.append(Program(command, log, self.setting.clock))
        return self._programs[-1]

    def supervise_fenceline(self, label: str, *words: str | Path) -> Program:
        return self.supervise(label, self.release() / "bin/fenceline", *words)

    def leads(self) -> bool:
        return False

    def check(self, step: Step) -> None:
        try:
            inspect.signature(self._action(step)).bind(*step.words)
        except (AttributeError, TypeError) as failure:
            raise SystemExit(f"{self.setting.name} cannot do {step}: {failure}") from failure

    def do(self, step: Step) -> str | None:
        return self._action(step)(*step.words)

    def tend(self) -> None:
        for program in self._programs:
            program.tend()

    def stop(self) -> None:
        self.do_kill("0")

    def do_kill(self, down_s: str) -> None:
        for program in self._programs:
            program.kill(float(down_s))

    def do_stop(self, down_s: str) -> None:
        """In order, by SIGTERM."""
        for program in self._programs:
            program.stop(float(down_s))

    def do_upgrade(self) -> None:
        self._upgraded.touch()
        for program in self._programs:
            program.command = [self.release() / "bin/fenceline", *program.command[1:]]
        self.do_stop("0")

    def do_leave(self) -> None:
        self.do_stop("inf")

    def do_start(self) -> None:
        """Of a machine that is down until further notice."""
        self.do_kill("0")

    def do_pause(self, seconds: str) -> None:
        for program in self._programs:
            program.pause(float(seconds))

    def do_rate(self, rate: str) -> str:
        return f"(measured {self.setting.clock.set_rate(float(rate)):.4f})"

    def do_wall(self, error_s: str) -> None:
        self.setting.clock.set_wall(float(error_s))

    def _action(self, step: Step) -> Callable[..., str | None]:
        action: Callable[..., str | None] = getattr(self, "do_" + step.action.replace("-", "_"))
        return action
