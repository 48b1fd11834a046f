"""A host with its agent and components, and the faults of the files that they share."""

import json
import os
import shutil
import subprocess
from pathlib import Path

from .machine import Machine, Setting

PAGE = 4096
CELL = 4
JVM = (
    "-Xmx64m",
    "-XX:+UseSerialGC",
    "-XX:TieredStopAtLevel=1",
    "--enable-native-access=ALL-UNNAMED",
)


class Host(Machine):
    def __init__(self, setting: Setting, components: int, sink: str) -> None:
        super().__init__(setting)
        config = setting.cluster / "hosts" / setting.name / "agent.json"
        self._shared = Path(json.loads(config.read_text())["directory"])
        self._kept: dict[Path, bytes] = {}
        shutil.rmtree(self._shared, ignore_errors=True)  # As a reboot does to a tmpfs.
        self._agent = self.supervise_fenceline("agent", config)
        java, address = self._compile(), sink.rsplit(":", 1)
        self._components = [
            self.supervise(str(i), *java, self._shared, f"{setting.name}.{i}", *address)
            for i in range(components)
        ]

    def _compile(self) -> list[str | Path]:
        tools, jars = Path(os.environ["JAVA_HOME"], "bin"), self.setting.checkout / "build/lib/*"
        classes = self.setting.out / f"{self.setting.name}.classes"
        if not (classes / "Component.class").exists():
            source = Path(__file__).parent.parent / "Component.java"
            subprocess.run(
                [tools / "javac", "-proc:none", "-cp", jars, "-d", classes, source], check=True
            )
        return [tools / "java", *JVM, "-cp", f"{classes}:{jars}", "Component"]

    def do_kill_agent(self, down_s: str) -> None:
        self._agent.kill(float(down_s))

    def do_pause_agent(self, seconds: str) -> None:
        self._agent.pause(float(seconds))

    def do_kill_components(self, count: str) -> None:
        for component in self._components[: int(count)]:
            component.kill(0)

    def do_pause_components(self, seconds: str) -> None:
        for component in self._components:
            component.pause(float(seconds))

    def do_remove_table(self) -> None:
        (self._shared / "table").unlink()

    def do_keep(self) -> None:
        """Copies the table and the slots, for a later step to write back in place."""
        files = [self._shared / "table", *self._shared.glob("slots/*.slot")]
        self._kept = {file: content for file in files if (content := _read(file))}

    def do_put_back_table(self) -> str:
        return self._put_back("table")

    def do_put_back_slots(self) -> str:
        return self._put_back("*.slot")

    def do_put_back_cells(self) -> str:
        """Leaves the header, and the cells that were not in use, since zeroes are easy to notice."""
        table = self._shared / "table"
        old, count = self._kept[table], 0
        with table.open("r+b", buffering=0) as file:
            now = file.read()
            for page in range(PAGE, min(len(old), len(now)), PAGE):
                if old[page : page + PAGE] == now[page : page + PAGE]:
                    continue
                for at in range(page, page + PAGE, CELL):
                    cell = old[at : at + CELL]
                    if any(cell) and cell != now[at : at + CELL]:
                        os.pwrite(file.fileno(), cell, at)
                        count += 1
        return f"({count} cells)"

    def _put_back(self, pattern: str) -> str:
        count = 0
        for path in (path for path in self._kept if path.match(pattern)):
            try:
                with path.open("r+b", buffering=0) as file:
                    file.write(self._kept[path])
                count += 1
            except FileNotFoundError:
                pass  # Its component has ended since.
        return f"({count} files)"


def _read(file: Path) -> bytes:
    try:
        return file.read_bytes()
    except FileNotFoundError:
        return b""
