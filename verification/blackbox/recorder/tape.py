"""The record: JSON Lines, one file for each process, all timed by this machine's monotonic clock."""

import hashlib
import json
import threading
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]
FORMAT = 7


def now_us() -> int:
    return time.monotonic_ns() // 1000


def clocks(ahead_s: float = 0) -> dict[str, int]:
    """The record's clock, the wall clock, and the raw one that shows whether either was upset."""

    def read() -> tuple[int, int, int, int]:
        at, wall, raw = now_us(), time.time_ns(), time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        return now_us() - at, at, wall // 1000, raw // 1000

    _, *least_interrupted = min(read() for _ in range(100))
    names = ("at", "wall", "raw")
    return {name: us + round(ahead_s * 1e6) for name, us in zip(names, least_interrupted)}


def digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


def receipt_digests(receipt: Json) -> Json:
    """What may never change once accepted, and once complete. Only some replies have the rest."""
    fixed = ("id", "target", "epoch", "known", "ended", "requested", "accepted", "registry_version")
    extras = ("components", "fully_guarded", "proof", "repeated", "live_again", "still_live")
    compact = {key: value for key, value in receipt.items() if key not in extras}
    return {
        "id": receipt["id"],
        "fixed": digest([receipt.get(key) for key in fixed]),
        "whole": digest(compact) if receipt["state"] == "complete" else None,
    }


def without_proof(roll_call: Json) -> Json:
    """The proof is against the newest checkpoint, so it alone may change."""
    return {key: value for key, value in roll_call.items() if key != "proof"}


class Tape:
    def __init__(self, directory: Path, name: str, prefix: str = "") -> None:
        self._prefix = prefix
        self._file = (directory / f"{name}.jsonl").open("x")
        self._lock = threading.Lock()

    def write(self, kind: str, /, **fields: object) -> None:
        line = json.dumps({"is": self._prefix + kind, **fields}, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)

    def close(self) -> None:
        with self._lock:
            self._file.close()
