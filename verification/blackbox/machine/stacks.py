"""A host that also runs the components in stacks/, and their observer, which no fault touches."""

import os
import random
import shutil
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from stacks import routes
from stacks.clients import NotesClient, ResultsClient
from stacks.link import Link, keep_linked
from stacks.observer import Observer

from .host import Host
from .machine import Setting
from .program import Program

JVM = ("-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
QUIET = ("--enable-native-access=ALL-UNNAMED", "-XX:+EnableDynamicAgentLoading")
AFTER_RECORDER = 'until (: <"/dev/tcp/$0") 2>/dev/null; do sleep 0.2; done; exec "$@"'
# Below the ports of outgoing connections, one of which could take a server's while it is down.
PORTS = range(10_000, 16_000)
STUTTERS_S = (0.05, 0.15, 0.3, 0.5, 0.8)
Command = list[str | Path]


class StackHost(Host):
    def __init__(self, setting: Setting, components: int, sink: str, feeders: list[str]) -> None:
        super().__init__(setting, components, sink, feeders)
        name = setting.name
        self._recorder, port = sink.rsplit(":", 1)
        self._dispatcher = int(port) + routes.DISPATCHER
        self._database = f"{self._recorder}:{int(port) + routes.DATABASE}/postgres?user=component"
        self._broker = f"{self._recorder}:{int(port) + routes.BROKER}"
        self._ring = self.setting.cluster.resolve() / "stacks.keyring"
        self._files = self.setting.data.resolve() / f"{name}.files"
        shutil.rmtree(self._files, ignore_errors=True)
        self._files.mkdir(parents=True)
        self._claims: list[socket.socket] = []
        ports = {stack: self._free_port() for stack in ("java", "spring", "python")}
        services = {f"{name}.{stack}/download": port for stack, port in ports.items()}
        services |= {f"{name}.spring/{way}": ports["spring"] for way in ("post", "cached")}
        self._observer = Observer(self._files, services)
        self._ports = ports | {"api": self._free_port(), "service": self._free_port()}
        self._stacks = {label: self.supervise(label, *command) for label, command in self._commands().items()}
        self._watch(self._observer.run)
        self._watch(NotesClient(f"{name}.spring/notes", ports["spring"]).run)
        self._observer.add({f"{name}.spring/{way}": ports["spring"] for way in routes.FORWARDED})
        self._watch(ResultsClient(f"{name}.spring/results", ports["spring"]).run)
        self._watch(ResultsClient(f"{name}.python/results", ports["python"], self._ports["service"]).run)
        self._stutter_until = 0.0
        self._next_stutter = dict.fromkeys(self._stacks.values(), 0.0)
        self._rng = random.Random(name)

    def tend(self) -> None:
        now = self.setting.clock.second()
        for program, due in self._next_stutter.items():
            if due <= now < self._stutter_until:
                seconds = self._rng.choice(STUTTERS_S)
                program.pause(seconds)
                self._next_stutter[program] = now + seconds + self._rng.uniform(0.1, 0.5)
        super().tend()

    def do_upgrade_components(self) -> None:
        super().do_upgrade_components()
        for label, command in self._commands().items():
            self._stacks[label].command = command
            self._stacks[label].stop(0)

    def do_pause_stack(self, stack: str, seconds: str) -> None:
        for program in self._named(stack):
            program.pause(float(seconds))

    def do_kill_stack(self, stack: str, down_s: str) -> None:
        for program in self._named(stack):
            program.kill(float(down_s))

    def do_stutter_stacks(self, seconds: str) -> None:
        """Many short freezes, so that some fall between a check and its effect."""
        self._stutter_until = self.setting.clock.second() + float(seconds)

    def _named(self, stack: str) -> list[Program]:
        return list(self._stacks.values()) if stack == "all" else [self._stacks[stack]]

    def _watch(self, run: Callable[[Link], None]) -> None:
        threading.Thread(target=keep_linked, args=(self._recorder, self._dispatcher, run), daemon=True).start()

    def _commands(self) -> dict[str, Command]:
        return {"java": self._java(), "spring": self._spring(), "sidecar": self._sidecar(), "python": self._python()}

    def _java(self) -> Command:
        settings = {
            "name": f"{self.setting.name}.java",
            "guards": self._shared,
            "files": self._files,
            "database": f"jdbc:postgresql://{self._database}",
            "broker": self._broker,
            "keyring": self._ring,
            "dispatcher.host": self._recorder,
            "dispatcher.port": self._dispatcher,
            "reader.port": self._observer.port,
            "download.port": self._ports["java"],
        }
        return self._jvm(settings, "-cp", self.release() / "build/stacks/java/*", "io.fenceline.blackbox.Worker")

    def _spring(self) -> Command:
        settings = {
            "spring.application.name": f"{self.setting.name}.spring",
            "fenceline.directory": self._shared,
            "spring.datasource.url": f"jdbc:postgresql://{self._database}",
            "spring.kafka.bootstrap-servers": self._broker,
            "spring.kafka.consumer.auto-offset-reset": "earliest",
            "spring.kafka.consumer.properties.fenceline.keyring": self._ring,
            "server.port": self._ports["spring"],
            "partner": f"http://127.0.0.1:{self._observer.port}",
            "archive": self._files / "archive",
        }
        return self._jvm(settings, "-jar", self.release() / "build/stacks/spring.jar")

    def _sidecar(self) -> Command:
        return [
            *(self.release() / "bin/fenceline", "sidecar", f"--name={self.setting.name}.python", "--owner=audit"),
            *(f"--host-dir={self._shared}", f"--export-dir={self._files}", "--pid-permits-only"),
            *(f"--port={self._ports['python']}", *self._sidecar_ports()),
            *(["--direct"] if self.release() == self.setting.checkout else []),
        ]

    def _python(self) -> Command:
        folders = [self.release() / "clients/python", self.release() / "verification/blackbox"]
        folders.append(self.setting.checkout / "build/stacks/python")  # For a carried psycopg.
        return self._after_recorder(
            *("env", "PYTHONPATH=" + ":".join(map(str, folders)), "/usr/bin/python3"),
            *("-P", "-B", "-m", "stacks.worker", f"--name={self.setting.name}.python"),
            *(f"--files={self._files}", f"--database=postgresql://{self._database}"),
            *(f"--dispatcher-host={self._recorder}", f"--dispatcher-port={self._dispatcher}"),
            *self._sidecar_ports(),
        )

    def _sidecar_ports(self) -> list[str]:
        return [f"--{name}-port={self._ports[name]}" for name in ("api", "service")]

    def _jvm(self, settings: dict[str, object], *words: str | Path) -> Command:
        java = Path(os.environ["JAVA_HOME"], "bin/java")
        properties = [f"-D{key}={value}" for key, value in settings.items()]
        return self._after_recorder(java, *JVM, *QUIET, *properties, *words)

    def _after_recorder(self, *command: str | Path) -> Command:
        return ["bash", "-c", AFTER_RECORDER, f"{self._recorder}/{self._dispatcher}", *command]

    def _free_port(self) -> int:
        """Holding the UDP port of the same number keeps other tests' searches off it."""
        while True:
            address = ("127.0.0.1", random.choice(PORTS))
            claim = socket.socket(type=socket.SOCK_DGRAM)
            with suppress(OSError), socket.create_server(address):
                claim.bind(("127.0.0.254", address[1]))
                self._claims.append(claim)
                return address[1]
