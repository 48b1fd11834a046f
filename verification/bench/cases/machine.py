"""Watches what one case costs this machine: its packets, and the CPU of each role."""

import os
import threading
import time
from dataclasses import dataclass
from pathlib import Path

# Every process of a case inherits this variable, even one that detaches itself.
MARK = "FENCELINE_SUITE"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_SECONDS = 1
# By the word that follows a JVM's main class. Every other process makes the load.
ROLES = {
    b"log": "log",
    b"feeder": "feeder",
    b"fleet-feeders": "feeder",
    b"agent": "agent",
    b"fleet-hosts": "agent",
}


@dataclass(frozen=True)
class Sample:
    """The counters at one moment. Each process has its role and its seconds of CPU."""

    at: float
    packets: int
    busy: float
    stolen: float
    processes: dict[int, tuple[str, float]]


@dataclass(frozen=True)
class Cost:
    packets_per_s: float
    busy_cores: float
    stolen_cores: float
    cores_by_role: dict[str, float]


def role_of(words: list[bytes]) -> str:
    if any(word.startswith(b"--initial-cluster") for word in words):
        return "log"  # A member of etcd.
    commands = (b for a, b in zip(words, words[1:]) if a.startswith(b"io.fenceline."))
    return ROLES.get(next(commands, b""), "load")


def marked_processes(mark: str) -> dict[int, tuple[str, float]]:
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"{MARK}={mark}\0".encode() in (process / "environ").read_bytes():
                fields = (process / "stat").read_text().rpartition(")")[2].split()
                seconds = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
                words = (process / "cmdline").read_bytes().split(b"\0")
                found[int(process.name)] = role_of(words), seconds
        except OSError:
            continue  # It has ended, or is another user's.
    return found


def sample(mark: str | None) -> Sample:
    cards = [line.split(":")[1] for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    user, nice, system, _, _, irq, softirq, stolen = (
        int(ticks) / TICKS_PER_SECOND for ticks in Path("/proc/stat").read_text().split()[1:9]
    )
    return Sample(
        time.time(),
        sum(int(card.split()[9]) for card in cards),
        user + nice + system + irq + softirq,
        stolen,
        marked_processes(mark) if mark else {},
    )


def watch(mark: str | None, done: threading.Event) -> list[Sample]:
    """Samples until done. With no mark, it leaves out the processes."""
    samples = [sample(mark)]
    while not done.wait(SAMPLE_SECONDS):
        samples.append(sample(mark))
    return samples


def cost(samples: list[Sample], start: float, end: float) -> Cost | None:
    """The means between those moments, if it has two samples of them."""
    inside = [each for each in samples if start <= each.at <= end]
    if len(inside) < 2:
        return None
    first, last = inside[0], inside[-1]
    seconds = last.at - first.at
    cores: dict[str, float] = {}
    for before, after in zip(inside, inside[1:]):
        for pid, (role, used) in after.processes.items():
            _, earlier = before.processes.get(pid, (role, 0))
            cores[role] = cores.get(role, 0) + (used - earlier) / seconds
    return Cost(
        (last.packets - first.packets) / seconds,
        (last.busy - first.busy) / seconds,
        (last.stolen - first.stolen) / seconds,
        cores,
    )
