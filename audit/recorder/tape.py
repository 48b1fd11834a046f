"""The record: JSON Lines, one file for each process, all timed by this machine's monotonic clock."""

import hashlib
import json
import threading
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def now_us() -> int:
    return time.monotonic_ns() // 1000


def digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


def receipt_digests(receipt: Json) -> Json:
    """What may never change once accepted, and once complete. Only a full receipt has the rest."""
    fixed = ("id", "target", "epoch", "known", "requested", "accepted", "registry_version")
    compact = {key: value for key, value in receipt.items() if key not in ("components", "proof")}
    return {
        "id": receipt["id"],
        "fixed": digest([receipt[key] for key in fixed]),
        "whole": digest(compact) if receipt["state"] == "complete" else None,
    }


class Tape:
    def __init__(self, directory: Path, name: str) -> None:
        self._file = (directory / f"{name}.jsonl").open("x")
        self._lock = threading.Lock()

    def write(self, kind: str, /, **fields: object) -> None:
        line = json.dumps({"is": kind, **fields}, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)

    def close(self) -> None:
        with self._lock:
            self._file.close()
