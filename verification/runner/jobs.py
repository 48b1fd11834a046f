"""Finds the test classes and check scripts, and says how each is run."""

import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

MACHINE = os.sched_getaffinity(0)
TESTS = "/src/test/java/"
NOT_SOURCE = {"target", "build", "node_modules", ".git"}
GUARD = ("host/guard", "host/guard/tests")
# bin/test runs the models beside the build.
MODELS = "verification/models/check"
# A guard's gate stays in the test's JVM, where these go on writing. pom.xml has the same list.
DECLARED = "code:org.junit.,code:io.fenceline.harness.,code:io.fenceline.testkit."
# Tests make load with parallel streams and virtual threads, which pinning must not narrow.
FULL_WIDTH = [
    f"-Djava.util.concurrent.ForkJoinPool.common.parallelism={max(len(MACHINE) - 1, 1)}",
    f"-Djdk.virtualThreadScheduler.parallelism={len(MACHINE)}",
]
TIME_LIMIT = ["timeout", "--foreground", "-k", "10", "600"]
# A JVM that runs out of time first prints what its threads are doing.
DUMP_THREADS = ["timeout", "--foreground", "--preserve-status", "-s", "QUIT", "-k", "11", "598"]
# It adopts the servers that a job detaches, so that their CPU time counts as the job's. It also
# ends the job's group if the runner is gone, since a job has no terminal to be interrupted from.
ADOPT = ["tini", "-s", "-g", "-p", "SIGTERM", "--"]
OWN_NETWORK = str(Path(__file__).resolve().with_name("own-network"))
# These run Maven or npm.
NEEDS_REGISTRY = r"deploy/dist/(Release|ConsentExample)IT|verification/lint/check"
# Each line names a tester's script that is expected to fail, and says "registry" if it runs Maven.
OPEN_BUGS = "verification/open-bugs/list"
SCRIPTS = "journal/bugs/scripts/"
FIRST_PORT, PORTS_EACH = 2000, 200


def open_bugs() -> dict[str, list[str]]:
    lines = map(str.split, Path(OPEN_BUGS).read_text().splitlines())
    return {SCRIPTS + script: notes for script, *notes in lines}


@dataclass(frozen=True, order=True)
class Usage:
    """How long a job took, and how many cores it kept busy on average."""

    seconds: float
    cores: float
    name: str


@dataclass(frozen=True)
class Job:
    """A test class in a JVM of its own, or a script. Its path starts at the checkout's root."""

    path: str
    older_java: int | None = None

    @property
    def module(self) -> str:
        return self.path.partition(TESTS)[0]

    @property
    def is_class(self) -> bool:
        return TESTS in self.path

    @property
    def shows_a_bug(self) -> bool:
        return self.path.startswith(SCRIPTS)

    @property
    def name(self) -> str:
        name = f"{self.module}/{Path(self.path).stem}" if self.is_class else self.path
        return name + (f"-on-{self.older_java}" if self.older_java else "")

    def annotation(self, pattern: str) -> re.Match[str] | None:
        """One of the class's own, which unlike a method's are not indented."""
        return re.search("^@" + pattern, Path(self.path).read_text(), re.MULTILINE)

    @property
    def older_javas(self) -> list[int]:
        """The libraries' unit tests run on 17 too, and so do their classes that are tagged for it.

        The guard instruments the JDK, so its own also run on 21.
        """
        if not (
            self.is_class
            and "compiler.release>17<" in Path(self.module, "pom.xml").read_text()
            and (self.path.endswith("Test.java") or self.annotation(r'Tag\("java17"\)'))
        ):
            return []
        return [17, 21] if self.module in GUARD else [17]

    @property
    def directory(self) -> str:
        return self.module if self.is_class else "."

    @property
    def network(self) -> list[str]:
        """The words before its command that give it a network of its own, as only root can."""
        fetches = self.shows_a_bug and "registry" in open_bugs()[self.path]
        is_shared = os.geteuid() or fetches or re.match(NEEDS_REGISTRY, self.name)
        return [] if is_shared else [OWN_NETWORK]

    def command(self, reports: Path) -> list[str]:
        """Runs it in its directory, on the jars that were just built."""
        if not self.is_class:
            # Without --foreground, so that the script's own children are ended too.
            limit = [word for word in TIME_LIMIT if word != "--foreground"]
            if self.shows_a_bug:
                port = FIRST_PORT + PORTS_EACH * list(open_bugs()).index(self.path)
                return [*limit, "verification/open-bugs/expect", self.path, str(port)]
            return [*limit, self.path]
        java_25 = f"{os.environ['JAVA_HOME']}/bin/java"
        if self.older_java:
            home = os.environ[f"JAVA_{self.older_java}_HOME"]
            java = [f"{home}/bin/java", f"-Dfenceline.servers.java={java_25}"]
        else:
            java = [java_25, "--enable-native-access=ALL-UNNAMED"]
            java.append("--sun-misc-unsafe-memory-access=allow")
        target = Path(self.module, "target").resolve()
        classes = [target / "test-classes", *target.glob("fenceline-*[0-9].jar")]
        class_path = ":".join([*map(str, classes), (target / "test-classpath").read_text()])
        test_class = self.path.partition(TESTS)[2].removesuffix(".java").replace("/", ".")
        return [
            *TIME_LIMIT, *DUMP_THREADS,
            *java, "-ea", f"-Dfenceline.home={Path.cwd()}", "-cp", class_path,
            f"-Dfenceline.gate.declare={DECLARED}", *FULL_WIDTH,
            "org.junit.platform.console.ConsoleLauncher", "execute", "--select-class", test_class,
            *(["--exclude-tag", "embedded-servers"] if self.older_java else []),
            "--reports-dir", str(reports), "--fail-if-no-tests",
            "--disable-banner", "--disable-ansi-colors", "--details-theme", "ascii",
        ]


def files_in(place: Path) -> Iterator[Path]:
    if place.is_file():
        yield place
    elif place.is_dir() and (place.name not in NOT_SOURCE or TESTS in str(place)):
        for child in place.iterdir():
            if not child.is_symlink():
                yield from files_in(child)


def find(place: str) -> Iterator[Job]:
    """Every *Test and *IT class, program named check and open bug, at or under that path."""
    for file in files_in(Path(place)):
        path = os.path.relpath(file)
        if TESTS in path and path.endswith(("Test.java", "IT.java")):
            yield Job(path)
        elif file.name == "check" and path != MODELS:
            yield Job(path)
        elif path == OPEN_BUGS:
            yield from map(Job, open_bugs())
        elif path.startswith(SCRIPTS) and path in open_bugs():
            yield Job(path)
