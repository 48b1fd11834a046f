"""A host with its agent and components, and the faults of what they share."""

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from .machine import Machine, Setting

ZEROED_BYTES = 32 << 10
STANDBY_AGAIN_S = 2
STOP_S = 0.1
JVM = (
    "-Xmx64m",
    "-XX:+UseSerialGC",
    "-XX:TieredStopAtLevel=1",
    "--enable-native-access=ALL-UNNAMED",
    "-XX:+EnableDynamicAgentLoading",
)


class Host(Machine):
    def __init__(self, setting: Setting, components: int, sink: str, feeders: list[str]) -> None:
        super().__init__(setting)
        self._feeders = feeders
        config = self._configure()
        self._shared = Path(json.loads(config.read_text())["directory"])
        self._kept: dict[Path, bytes] = {}
        shutil.rmtree(self._shared, ignore_errors=True)  # As a reboot does to a tmpfs.
        self._agent_words: list[str | Path] = ["agent", "--standby", "--config", config]
        self._agent = self.supervise_fenceline("agent", *self._agent_words)
        java, address = self._compile(self.release()), sink.rsplit(":", 1)
        self._new_java = self._compile(setting.checkout)
        self._sink = address[0], int(address[1])
        self._components = [
            self.supervise(str(i), *java, self._shared, f"{setting.name}.{i}", *address)
            for i in range(components)
        ]

    def _configure(self) -> Path:
        home = self.setting.cluster.resolve() / "hosts" / self.setting.name
        if not self._feeders:
            return home / "agent.json"
        keys = json.loads((home / "agent.json").read_text())
        config = self.setting.out / f"{self.setting.name}.agent.json"
        config.write_text(json.dumps(keys | {"credential": str(home), "feeders": self._feeders}))
        return config

    def _compile(self, release: Path) -> list[str | Path]:
        tools, jars = Path(os.environ["JAVA_HOME"], "bin"), release / "build/lib/*"
        is_previous = release != self.setting.checkout
        classes = self.setting.out / f"{self.setting.name}.{'previous-' * is_previous}classes"
        if not (classes / "Component.class").exists():
            source = Path(__file__).parent.parent / "Component.java"
            subprocess.run([tools / "javac", "-proc:none", "-cp", jars, "-d", classes, source], check=True)
        return [tools / "java", *JVM, "-cp", f"{classes}:{jars}", "Component"]

    def do_upgrade(self) -> None:
        """Starts a standby of this release. The plan goes on with 'hand-over' and 'upgrade-components'."""
        self._upgraded.touch()
        self._agent.command = [self.release() / "bin/fenceline", *self._agent_words]
        self.do_add_standby()

    def do_upgrade_components(self) -> None:
        for component in self._components:
            component.command = [*self._new_java, *component.command[len(self._new_java) :]]
            component.stop(0)

    def do_hang(self, seconds: str) -> None:
        """Freezes one component, and tells the sink between which of its stamps that was."""

        def hang(pid: int) -> None:
            with socket.create_connection(self._sink) as link, link.makefile("rw") as sink:

                def stamp() -> str:
                    sink.write("stamp\n")
                    sink.flush()
                    return sink.readline().strip()

                os.kill(pid, signal.SIGSTOP)
                time.sleep(STOP_S)
                since = stamp()
                time.sleep(float(seconds))
                sink.write(f"hung {self.setting.name}.0-{pid} {since} {stamp()}\n")
            if self._components[0].is_running() and self._components[0].pid() == pid:
                os.kill(pid, signal.SIGCONT)

        if self._components[0].is_running():
            threading.Thread(target=hang, args=(self._components[0].pid(),), daemon=True).start()

    def do_reboot(self) -> None:
        """Loses the table, and leaves the components to a new one."""
        self.do_kill("0")
        shutil.rmtree(self._shared, ignore_errors=True)

    def do_kill_agent(self, down_s: str) -> None:
        self._agent.kill(float(down_s))

    def do_stop_agent(self, down_s: str) -> None:
        self._agent.stop(float(down_s))

    def do_hand_over(self) -> None:
        """To a standby. That is so quick that the judge has to be told of it."""
        self._agent.stop(STANDBY_AGAIN_S)

    def do_pause_agent(self, seconds: str) -> None:
        self._agent.pause(float(seconds))

    def do_kill_components(self, count: str) -> None:
        for component in self._components[: int(count)]:
            component.kill(0)

    def do_pause_components(self, seconds: str) -> None:
        for component in self._components:
            component.pause(float(seconds))

    def do_add_standby(self) -> None:
        self.supervise_fenceline("standby", *self._agent_words)

    def do_keep(self) -> None:
        """Copies the directory's files, as a backup would."""
        files = [file for file in self._shared.rglob("*") if file.is_file()]
        self._kept = {file: file.read_bytes() for file in files}

    def do_put_back(self) -> str:
        """Writes them back in place, under the running agent and guards."""
        for file, content in self._kept.items():
            with open(os.open(file, os.O_WRONLY | os.O_CREAT), "wb") as opened:
                opened.write(content)
        return f"({len(self._kept)} files)"

    def do_remove_files(self) -> None:
        for file in self._shared.iterdir():
            file.unlink(missing_ok=True)

    def do_zero_cells(self) -> str:
        """Faulty memory: the newest grants' cells, which the load uses, read as zeroes."""
        for descriptor in Path(f"/proc/{self._agent.pid()}/fd").iterdir():
            with suppress(FileNotFoundError):
                if "fenceline-table-" in os.readlink(descriptor):
                    with descriptor.open("r+b") as table:
                        table.seek(-ZEROED_BYTES, os.SEEK_END)
                        table.write(bytes(ZEROED_BYTES))
                    return "(done)"
        return "(the agent has no table)"
