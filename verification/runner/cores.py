"""Hands out the machine's cores.

A job is pinned to a few cores, since a JVM that sees them all starts threads for them all. Most
jobs wait for much of their time, so they share theirs, up to a mean load that leaves room for
bursts. A job that times the product shares with nobody (journal/pinned-tests.md).
"""

from collections.abc import Iterable
from dataclasses import dataclass

# In hundredths of a core.
WHOLE = 100
SHARED = 70


@dataclass(frozen=True)
class Need:
    """How many cores a job is pinned to, and how many hundredths of each it takes."""

    width: int
    share: int


class Cores:
    def __init__(self, cpus: Iterable[int]) -> None:
        self._load = dict.fromkeys(sorted(cpus), 0)

    def take(self, need: Need) -> list[int] | None:
        """The least busy cores, if each is idle or has room."""
        chosen = sorted(self._load, key=self._load.__getitem__)[: need.width]
        if any(self._load[cpu] and self._load[cpu] + need.share > SHARED for cpu in chosen):
            return None
        for cpu in chosen:
            self._load[cpu] += need.share
        return sorted(chosen)

    def give_back(self, cpus: list[int], need: Need) -> None:
        for cpu in cpus:
            self._load[cpu] -= need.share
