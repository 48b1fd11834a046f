"""Prints the end of a test run: a short block for each failed job, then the counts.

CI shows only the last 2,000 characters of its output, so the blocks share that space.
Each job has left NAME.log, and a test class also NAME/TEST-*.xml.
"""

import re
from pathlib import Path
from xml.etree import ElementTree

from jobs import Usage

SLOWEST = 10
BUDGET = 1850
FRAME = re.compile(r"\s+at (?:\S*/)?([\w.$]+)\.[\w$<>]+\((\w+\.java:\d+)\)")


def cases(log: Path) -> list[ElementTree.Element]:
    reports = sorted(log.with_suffix("").glob("TEST-*.xml"))
    return [case for report in reports for case in ElementTree.parse(report).iter("testcase")]


def trace(case: ElementTree.Element) -> str | None:
    """The stack trace of a test that failed, or why it was skipped."""
    if (skipped := case.find("skipped")) is not None:
        return f"skipped: {skipped.text or ''}"
    return next((child.text or "" for child in case if child.tag in ("failure", "error")), None)


def squeeze(text: str) -> str:
    """One line, with the packages left out of exceptions' names."""
    return " ".join(re.sub(r"\b(?:[a-z]\w*\.)+(?=\w+(?:Exception|Error)\b)", "", text).split())


def shorten(text: str, room: int) -> str:
    """Keeps both ends, as a message often has what was expected last."""
    if len(text) <= room:
        return text
    tail = max(room - 3, 0) // 3
    return text[: 2 * tail] + "..." + text[len(text) - tail:]


def place(case: ElementTree.Element, stack: str) -> str:
    """The method, and the line in the test's own class, or else in the project's code."""
    frames = FRAME.findall(stack)
    own = [line for owner, line in frames if owner.split("$")[0] == case.get("classname")]
    ours = [line for owner, line in frames if owner.startswith("io.fenceline.")]
    method = re.sub(r"\(.*\)", "", case.get("name", ""))
    return " ".join([method, *(own or ours)[:1]])


def message(stack: str) -> str:
    """What was thrown, and its deepest cause if that adds something."""
    thrown = squeeze(re.split(r"\n\tat ", stack)[0])
    causes = [squeeze(cause) for cause in re.findall(r"^Caused by: (.*)", stack, re.MULTILINE)]
    return " <- ".join([thrown, *(cause for cause in causes[-1:] if cause not in thrown)])


def block(log: Path, room: int) -> str:
    """At most that many characters about one failed job."""
    heading = f"FAILED {log.stem}"
    failures = [(case, stack) for case in cases(log) if (stack := trace(case)) is not None]
    if not failures:
        # A script, or a JVM that crashed or ran out of time.
        end = squeeze(" | ".join(log.read_text(errors="replace").strip().splitlines()[-12:]))
        return f"{heading}\n  {end[max(len(end) - room + len(heading) + 3, 0):]}"[:room]
    shown = failures[: max(room // 450, 1)]
    if len(failures) > len(shown):
        heading += f" ({len(failures)} tests)"
    lines = [heading]
    for case, stack in shown:
        start = f"  {place(case, stack)}: "
        share = (room - len(heading)) // len(shown) - len(start) - 1
        lines.append(start + shorten(message(stack), share))
    return "\n".join(lines)[:room]


def at_once(log: Path) -> str:
    """The cause and the log of a job that has just failed, to stand under its line."""
    return "\n".join([*block(log, BUDGET).splitlines()[1:], f"  see {log}\n"])


def has_trouble(log: Path) -> bool:
    """A test that was skipped has shown nothing, so its class fails although its JVM did not."""
    return any(trace(case) is not None for case in cases(log))


def usage_table(used: list[Usage]) -> str:
    by_name = sorted(used, key=lambda job: job.name)
    return "".join(f"{job.seconds:.0f} {job.cores:.1f} {job.name}\n" for job in by_name)


def slowest(used: list[Usage]) -> str:
    lines = [f"{job.seconds:6.0f} s  {job.name}" for job in sorted(used, reverse=True)[:SLOWEST]]
    return "\n".join(["The slowest jobs:", *lines])


def report(logs: Path, failed: list[Path]) -> str:
    tests = [case for log in logs.glob("*.log") for case in cases(log)]
    skipped = sum(case.find("skipped") is not None for case in tests)
    passed = sum(trace(case) is None for case in tests)
    blocks = [block(log, max(BUDGET // len(failed) - 1, 70)) for log in failed]
    return "\n".join([*blocks, f"{passed} passed, {len(failed)} failed, {skipped} skipped"])
