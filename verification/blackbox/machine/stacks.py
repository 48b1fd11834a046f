"""A host that also runs the components in stacks/, and their observer, which no fault touches."""

import os
import random
import shutil
import socket
import threading
from contextlib import suppress
from pathlib import Path

from stacks import routes
from stacks.observer import Observer

from .host import Host
from .machine import Setting
from .program import Program

JVM = ("-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
QUIET = ("--enable-native-access=ALL-UNNAMED", "-XX:+EnableDynamicAgentLoading")
AFTER_RECORDER = 'until (: <"/dev/tcp/$0") 2>/dev/null; do sleep 0.2; done; exec "$@"'
# Below the ports of outgoing connections, one of which could take a server's while it is down.
PORTS = range(10_000, 28_000)
STUTTERS_S = (0.05, 0.15, 0.3, 0.5, 0.8)


class StackHost(Host):
    def __init__(self, setting: Setting, components: int, sink: str, feeders: list[str]) -> None:
        super().__init__(setting, components, sink, feeders)
        name = setting.name
        self._recorder, port = sink.rsplit(":", 1)
        self._dispatcher = int(port) + routes.DISPATCHER
        self._database = f"{self._recorder}:{int(port) + routes.DATABASE}/postgres?user=component"
        self._broker = f"{self._recorder}:{int(port) + routes.BROKER}"
        self._files = self.setting.data.resolve() / f"{name}.files"
        shutil.rmtree(self._files, ignore_errors=True)
        self._files.mkdir(parents=True)
        self._claims: list[socket.socket] = []
        ports = {stack: self._free_port() for stack in ("java", "spring", "python")}
        services = {f"{name}.{stack}/download": port for stack, port in ports.items()}
        services |= {f"{name}.spring/{way}": ports["spring"] for way in ("post", "cached")}
        observer = Observer(self._files, services)
        address = (self._recorder, self._dispatcher)
        threading.Thread(target=observer.run, args=address, daemon=True).start()
        api, service = self._free_port(), self._free_port()
        self._stacks = {
            "java": self._java(ports["java"], observer.port),
            "spring": self._spring(ports["spring"]),
            "sidecar": self._sidecar(api, service, ports["python"]),
            "python": self._python(api, service),
        }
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

    def _java(self, port: int, reader_port: int) -> Program:
        settings = {
            "name": f"{self.setting.name}.java",
            "guards": self._shared,
            "files": self._files,
            "database": f"jdbc:postgresql://{self._database}",
            "broker": self._broker,
            "dispatcher.host": self._recorder,
            "dispatcher.port": self._dispatcher,
            "reader.port": reader_port,
            "download.port": port,
        }
        jars = self.setting.checkout / "build/stacks/java/*"
        return self._jvm("java", settings, "-cp", jars, "io.fenceline.blackbox.Worker")

    def _spring(self, port: int) -> Program:
        settings = {
            "spring.application.name": f"{self.setting.name}.spring",
            "fenceline.directory": self._shared,
            "spring.datasource.url": f"jdbc:postgresql://{self._database}",
            "spring.kafka.bootstrap-servers": self._broker,
            "server.port": port,
        }
        jar = self.setting.checkout / "build/stacks/spring.jar"
        return self._jvm("spring", settings, "-jar", jar)

    def _sidecar(self, api_port: int, service_port: int, port: int) -> Program:
        return self.supervise_fenceline(
            "sidecar",
            *("sidecar", f"--name={self.setting.name}.python", "--owner=audit"),
            *(f"--host-dir={self._shared}", f"--export-dir={self._files}", "--pid-permits-only"),
            *(f"--api-port={api_port}", f"--service-port={service_port}", f"--port={port}"),
        )

    def _python(self, api_port: int, service_port: int) -> Program:
        folders = [self.setting.checkout / "clients/python", Path(__file__).parent.parent]
        folders.append(self.setting.checkout / "build/stacks/python")  # For a carried psycopg.
        return self._after_recorder(
            "python",
            *("env", "PYTHONPATH=" + ":".join(map(str, folders)), "/usr/bin/python3"),
            *("-m", "stacks.worker", f"--name={self.setting.name}.python"),
            *(f"--files={self._files}", f"--database=postgresql://{self._database}"),
            *(f"--dispatcher-host={self._recorder}", f"--dispatcher-port={self._dispatcher}"),
            *(f"--api-port={api_port}", f"--service-port={service_port}"),
        )

    def _jvm(self, label: str, settings: dict[str, object], *words: str | Path) -> Program:
        java = Path(os.environ["JAVA_HOME"], "bin/java")
        properties = [f"-D{key}={value}" for key, value in settings.items()]
        return self._after_recorder(label, java, *JVM, *QUIET, *properties, *words)

    def _after_recorder(self, label: str, *command: str | Path) -> Program:
        dispatcher = f"{self._recorder}/{self._dispatcher}"
        return self.supervise(label, "bash", "-c", AFTER_RECORDER, dispatcher, *command)

    def _free_port(self) -> int:
        """Holding the UDP port of the same number keeps other tests' searches off it."""
        while True:
            address = ("127.0.0.1", random.choice(PORTS))
            claim = socket.socket(type=socket.SOCK_DGRAM)
            with suppress(OSError), socket.create_server(address):
                claim.bind(address)
                self._claims.append(claim)
                return address[1]
