"""Divides a drill's receipts by fault: python3 verification/bench/cases/faults.py DRILL_OUT.

It prints a line for the time before the first fault, for each fault, and for each fault's end.
"""

import json
import math
import sys
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

# A fault also delays the revokes that were on their way. Between regions that takes this long.
ON_THEIR_WAY_MS = 300


@dataclass
class Revoke:
    """Times are in milliseconds."""

    due: float
    accepted: float = math.inf
    complete: float = math.inf

    @property
    def took(self) -> float:
        return self.complete - self.due


@dataclass(frozen=True, order=True)
class Event:
    at: float
    name: str


def read(lines: Iterable[str]) -> tuple[list[Event], list[Revoke]]:
    """The events and the revokes of a drill's history, each in order of time."""
    revokes: dict[str, Revoke] = {}
    names: dict[str, str] = {}
    began: dict[str, float] = {}
    ended: dict[str, float] = {}
    events = []
    for line in lines:
        match line.rstrip("\n").split("\t"):
            case ["Run", at, *_]:
                events.append(Event(int(at) / 1e3, "no fault"))
            case ["RevokeSent", at, request, *_]:
                revokes[request] = Revoke(int(at) / 1e3)
            case ["RevokeAccepted", at, request, *_]:
                revokes[request].accepted = int(at) / 1e3
            case ["Completed", at, request, *_]:
                revokes[request].complete = int(at) / 1e3
            case ["FaultPlanned", _, fault, kind, target]:
                names[fault] = f"{kind} {target}"
            case ["FaultApplied", _, at, fault, *_]:
                began[fault] = min(began.get(fault, math.inf), int(at) / 1e3)
            case ["FaultLifted", at, fault]:
                ended[fault] = min(ended.get(fault, math.inf), int(at) / 1e3)
    events += [Event(at, names[fault]) for fault, at in began.items()]
    events += [Event(at, f"end of {names[fault]}") for fault, at in ended.items()]
    return sorted(events), sorted(revokes.values(), key=lambda revoke: revoke.due)


def stall(revokes: list[Revoke]) -> float:
    """The longest time in which one of these waited, and none was accepted."""
    by_acceptance = sorted(revokes, key=lambda revoke: revoke.accepted)
    longest, oldest = 0.0, math.inf
    for place in reversed(range(len(by_acceptance))):
        oldest = min(oldest, by_acceptance[place].due)
        before = by_acceptance[place - 1].accepted if place else -math.inf
        if before < math.inf:
            longest = max(longest, by_acceptance[place].accepted - max(oldest, before))
    return longest


def describe(event: Event, revokes: list[Revoke]) -> str:
    if not revokes:
        return f"{event.name}: no revokes"
    ranked = sorted(revokes, key=lambda revoke: revoke.took)
    median, p99, last = ranked[len(ranked) // 2], ranked[len(ranked) * 99 // 100], ranked[-1]
    return (
        f"{event.name}: stall {stall(revokes):.0f}, p50 {median.took:.0f}, p99 {p99.took:.0f},"
        f" slowest {last.took:.0f} ms (due at {last.due - event.at:.0f},"
        f" accepted at {last.accepted - event.at:.0f})"
    )


def report(events: list[Event], revokes: list[Revoke]) -> list[str]:
    dues = [revoke.due for revoke in revokes]
    firsts = [bisect_left(dues, event.at - ON_THEIR_WAY_MS) for event in events]
    return [
        describe(event, revokes[first:end])
        for event, first, end in zip(events, firsts, [*firsts[1:], len(revokes)], strict=True)
    ]


def main(out: Path) -> None:
    lines = (line for file in out.glob("history/*/*.tsv") for line in file.read_text().splitlines())
    print(*report(*read(lines)), sep="\n")
    summary = json.loads((out / "summary.json").read_text())
    lost = ", ".join(f"{fault['ms']:.0f}" for fault in summary["lost_work"]["by_fault"])
    print(f"{summary['verdict']}; {summary['killed']['healthy']} killed; lost work {lost} ms")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
