"""A feeder, and faults that strike it while hosts return through it."""

import json
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from urllib.request import ProxyHandler, build_opener

from .machine import Machine, Setting

SENT = "fenceline_feeder_sent_bytes_total"
LOOK_S = 0.01


class Feeder(Machine):
    """Its metrics are on the port after its own."""

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        config = setting.cluster / "feeders" / setting.name / "feeder.json"
        host, port = json.loads(config.read_text())["listen"].rsplit(":", 1)
        self._metrics = f"{host}:{int(port) + 1}"
        self._ambush: Callable[[], None] | None = None
        self.supervise_fenceline("feeder", "feeder", "--config", config, "--metrics", self._metrics)

    def tend(self) -> None:
        if self._ambush:
            self._ambush()
            self._ambush = None
            self.setting.clock.say(self.setting.name, "was struck in the middle of a burst")
        super().tend()

    def do_kill_after(self, kilobytes: str, down_s: str) -> None:
        self._lie_in_wait(int(kilobytes), lambda: self.do_kill(down_s))

    def do_pause_after(self, kilobytes: str, seconds: str) -> None:
        self._lie_in_wait(int(kilobytes), lambda: self.do_pause(seconds))

    def _lie_in_wait(self, kilobytes: int, ambush: Callable[[], None]) -> None:
        """Strikes once it has sent that much between two looks, which the live feed never does."""

        def watch() -> None:
            before = float("inf")
            while True:
                with suppress(OSError, HTTPException):
                    sent = self._sent_bytes()
                    if sent - before >= kilobytes << 10:
                        self._ambush = ambush
                        return
                    before = sent
                time.sleep(LOOK_S)

        threading.Thread(target=watch, daemon=True).start()

    def _sent_bytes(self) -> float:
        with build_opener(ProxyHandler({})).open(f"http://{self._metrics}/metrics", timeout=1) as response:
            lines = response.read().decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(SENT))
