"""A log node, and the faults of its disk."""

import json
import os
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from recorder.api import Api, NoAnswer
from recorder.tape import Json

from .machine import Machine, Setting

STOP_S = 0.05
COMPACT_S = 5


class LogNode(Machine):
    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        home = self._home = setting.data / setting.name
        if not home.exists():
            shutil.copytree(setting.cluster / "nodes" / setting.name, home)
            os.sync()
        config = json.loads((home / "node.json").read_text())
        self._address: str = config["api_listen"]
        self._data = home / config["data"]
        self._kept = home / "kept"
        self.supervise_fenceline("log", "log", "--config", home / "node.json")
        if config["joining"] and not self._data.exists():
            self.do_kill("inf")

    def leads(self) -> bool:
        api = Api(self.setting.cluster / "client.json")
        with suppress(NoAnswer), api.open(self._address, "/healthz", None, {}, 0.5) as response:
            return response.getheader("Fenceline-Leads") == "true"
        return False

    def do_set_members(self, *names: str) -> None:
        """As the runbook asks after a change of members."""

        def config(home: Path) -> Json:
            return dict(json.loads((home / "node.json").read_text()))

        members = {name: config(self.setting.cluster / "nodes" / name)["peer_listen"] for name in names}
        (self._home / "node.json").write_text(json.dumps(config(self._home) | {"members": members}))
        os.sync()

    def do_trust(self) -> str:
        """The operator's way to start the log after a power cut, with a member gone."""
        words = ["node", "trust", "--accept-risk", "--json", "--config", str(self._home / "node.json")]
        command = [str(self.release() / "bin/fenceline"), *words]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout.strip()

    def do_compact(self) -> str:
        """Once restarted, the node has only the whole table for a host that is further behind."""
        api = Api(self.setting.cluster / "client.json")
        return f"(status {api.call(self._address, '/v1/compactions', {}, COMPACT_S)[0]})"

    def do_keep(self) -> None:
        """Copies the disk, as a snapshot of its volume would."""
        self.do_pause("0")
        time.sleep(STOP_S)
        shutil.rmtree(self._kept, ignore_errors=True)
        shutil.copytree(self._data, self._kept)
        os.sync()  # Or a power loss would spoil the copy.

    def do_roll_back(self) -> None:
        self.do_empty()
        shutil.copytree(self._kept, self._data)
        os.sync()

    def do_forget_mark(self) -> None:
        """What a reboot does to a node that is down."""
        for mark in Path("/dev/shm").glob("fenceline-mark-*"):
            mark.unlink()

    def do_empty(self) -> None:
        self.do_kill("0")
        shutil.rmtree(self._data)
