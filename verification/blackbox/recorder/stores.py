"""PostgreSQL and Kafka, on the recorder's machine and so on its clock."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import zipfile
from contextlib import suppress
from functools import partial
from pathlib import Path

from stacks import routes
from stacks.files import Files, Landing

from .tape import clocks

# The servers listen this many ports after those that components use.
BEHIND = 2
CONTROLLER = 6
BROKER = """
node.id=1
process.roles=broker,controller
listeners=PLAINTEXT://{host}:{port},CONTROLLER://{host}:{controller}
advertised.listeners=PLAINTEXT://{host}:{advertised},CONTROLLER://{host}:{controller}
controller.listener.names=CONTROLLER
controller.quorum.voters=1@{host}:{controller}
log.dirs={directory}
auto.create.topics.enable=false
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
group.initial.rebalance.delay.ms=0
"""
COMMITS = """
SELECT substring(body, '<.*>'), extract(epoch FROM max(pg_xact_commit_timestamp(xmin))) * 1e6, count(*)
FROM (SELECT body, xmin FROM notes_stored UNION ALL SELECT body, xmin FROM reminders) rows
WHERE body LIKE '%<%' GROUP BY 1
"""
TABLES = ("notes", "profiles", "results")
START_S = 60


class Stores:
    """Components reach each through a proxy, which can delay the message that makes a write land."""

    def __init__(self, checkout: Path, first_release: Path, out: Path, host: str, sink_port: int) -> None:
        self._jars = checkout.resolve() / "build/stacks/java"
        self._first_jars = first_release / "build/stacks/java"
        self._log = (out / "stores.log").open("ab")
        self._host = host
        self._sink_port = sink_port
        self._home = Path(tempfile.mkdtemp(prefix="blackbox-stores"))
        self._home.chmod(0o777)
        self._programs = max(Path("/usr/lib/postgresql").iterdir()) / "bin"
        self._servers: list[tuple[subprocess.Popen[bytes], signal.Signals]] = []
        self._delay_until = 0.0
        self.delayed = 0
        self.segments = Files(self._home / "kafka", "[!_f]*/*.log")

    def start(self) -> None:
        self._start_broker()
        self._start_database()

    def stop(self) -> None:
        for server, how in self._servers:
            server.send_signal(how)
            server.wait()
        shutil.rmtree(self._home)

    def commits(self) -> dict[Landing, int]:
        """The last row of each piece of data, by the server's own commit times, and the number of its rows."""
        now, landings = clocks(), {}
        for line in self._psql(COMMITS).stdout.splitlines():
            route, ticket, wall, rows = re.split("[ |]", line.replace("<", "").replace(">", ""))
            landings[Landing(route, ticket, int(float(wall)) - now["wall"] + now["at"])] = int(rows)
        return landings

    def upgrade(self) -> None:
        """The changelog's step for tables of the previous release."""
        self._install(self._jars)

    def protect(self) -> None:
        """An operator may repeat this at any time."""
        for table in TABLES:
            self._psql(f"SELECT fenceline_guard.protect('{table}')")

    def delay(self, seconds: float) -> None:
        """Commits and records that are sent from now on arrive together, even if their sender dies."""
        self._delay_until = time.monotonic() + seconds

    async def open_proxies(self) -> list[asyncio.Server]:
        last_words = {routes.DATABASE: re.compile(rb"COMMIT"), routes.BROKER: routes.DATA}
        return [
            await asyncio.start_server(
                partial(self._proxy, self._sink_port + offset + BEHIND, last),
                self._host,
                self._sink_port + offset,
            )
            for offset, last in last_words.items()
        ]

    async def _proxy(
        self,
        port: int,
        last: re.Pattern[bytes],
        from_client: asyncio.StreamReader,
        to_client: asyncio.StreamWriter,
    ) -> None:
        with suppress(OSError, asyncio.CancelledError):
            from_server, to_server = await asyncio.open_connection(self._host, port)
            upwards = self._pass_on(from_client, to_server, last)
            await asyncio.gather(upwards, self._pass_on(from_server, to_client, None))
        to_client.close()

    async def _pass_on(
        self, source: asyncio.StreamReader, to: asyncio.StreamWriter, last: re.Pattern[bytes] | None
    ) -> None:
        with suppress(OSError):
            while chunk := await source.read(1 << 16):
                if last and time.monotonic() < self._delay_until and last.search(chunk):
                    self.delayed += 1
                    await asyncio.sleep(self._delay_until - time.monotonic())
                to.write(chunk)
                await to.drain()
        to.close()

    def _start_broker(self) -> None:
        advertised, config = self._sink_port + routes.BROKER, self._home / "server.properties"
        ports = {"port": advertised + BEHIND, "controller": self._sink_port + CONTROLLER}
        where = {"host": self._host, "directory": self._home / "kafka"}
        config.write_text(BROKER.format(advertised=advertised, **ports, **where))
        script = (
            '"$@" kafka.tools.StorageTool format -t blackbox-check-kafka-A -c "$0"'
            ' && exec "$@" kafka.Kafka "$0"'
        )
        java = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1"]
        command = ["sh", "-c", script, str(config), *java, "-cp", f"{self._jars}/*"]
        broker = subprocess.Popen(command, stdout=self._log, stderr=self._log)
        self._servers.append((broker, signal.SIGKILL))

    def _start_database(self) -> None:
        if self._as_postgres("initdb", "-A", "trust", "-N", "-U", "postgres").wait():
            raise SystemExit(f"initdb failed: see {self._log.name}")
        (self._home / "postgres/pg_hba.conf").write_text("host all all all trust\n")
        address = ["-h", self._host, "-p", str(self._sink_port + routes.DATABASE + BEHIND), "-k", ""]
        # A purge would delete the late rows that the check looks for.
        settings = ["-N", "300", "--track_commit_timestamp=on", "--fenceline.purge=off"]
        server = self._as_postgres("postgres", *address, *settings)
        self._servers.append((server, signal.SIGQUIT))
        deadline = time.monotonic() + START_S
        while self._psql("SELECT 1", check=time.monotonic() > deadline).returncode:
            time.sleep(0.1)
        self._install(self._first_jars)
        self._psql((Path(routes.__file__).parent / "schema.sql").read_text())
        self.protect()
        # Its rows only show when a commit lands.
        self._psql("SELECT fenceline_guard.declare_no_patient_data('reminders')")

    def _install(self, jars: Path) -> None:
        with zipfile.ZipFile(next(jars.glob("fenceline-jdbc-*.jar"))) as jar:
            self._psql(jar.read("io/fenceline/jdbc/protect.sql").decode())

    def _as_postgres(self, program: str, *words: str) -> subprocess.Popen[bytes]:
        """PostgreSQL refuses to run as root."""
        command = [str(self._programs / program), "-D", "postgres", *words]
        user = "postgres" if os.getuid() == 0 else None
        return subprocess.Popen(
            command, cwd=self._home, user=user, stdout=self._log, stderr=self._log
        )

    def _psql(self, script: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        url = f"postgresql://postgres@{self._host}:{self._sink_port + routes.DATABASE + BEHIND}"
        command = [str(self._programs / "psql"), "-qAtX", "-v", "ON_ERROR_STOP=1", url]
        return subprocess.run(
            command, input=script, stdout=subprocess.PIPE, stderr=self._log, text=True, check=check
        )
