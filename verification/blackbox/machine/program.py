"""A process that is started again when it ends, as by a supervisor."""

import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .clock import Clock

RESTART_S = 0.5


class Program:
    def __init__(self, command: Sequence[str | Path], log: Path, clock: Clock) -> None:
        self.command = command
        self.log = log
        self._clock = clock
        self._process: subprocess.Popen[bytes] | None = None
        self._start_at = clock.second()
        self._resume_at: float | None = None
        self._down_after_stop_s: float | None = None

    def tend(self) -> None:
        now = self._clock.second()
        if self._process is None:
            if now >= self._start_at:
                with self.log.open("ab") as log:
                    self._process = subprocess.Popen(self.command, stdout=log, stderr=log)
        elif self._process.poll() is not None:
            down_s = self._down_after_stop_s
            how = "ended with" if down_s is None else "stopped with"
            self._clock.say(self.log.stem, how, self._process.returncode)
            self.kill(RESTART_S if down_s is None else down_s)
        elif self._resume_at is not None and now >= self._resume_at:
            self._resume_at = None
            self._process.send_signal(signal.SIGCONT)

    def is_running(self) -> bool:
        return self._process is not None

    def pid(self) -> int:
        if self._process is None:
            raise ProcessLookupError(f"{self.log.stem} is not running")
        return self._process.pid

    def kill(self, down_s: float) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()
        self._process, self._resume_at, self._down_after_stop_s = None, None, None
        self._start_at = self._clock.second() + down_s

    def stop(self, down_s: float) -> None:
        if self._process is not None:
            self._process.terminate()
            self._down_after_stop_s = down_s

    def pause(self, seconds: float) -> None:
        if self._process is not None:
            self._process.send_signal(signal.SIGSTOP)
            self._resume_at = self._clock.second() + seconds
