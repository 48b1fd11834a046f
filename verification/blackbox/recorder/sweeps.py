"""The slices of a round's tickets that each host has yet to try with a lease."""

from collections import defaultdict
from typing import NamedTuple

from .tape import Json

SLICE = 1_000


class Order(NamedTuple):
    """The hosts are to sweep, and to be at work again by `due_us`."""

    round: int
    tickets: list[str]
    hosts: list[str]
    due_us: int


class Slice(NamedTuple):
    order: int
    first: int
    tickets: list[str]


class Sweeps:
    def __init__(self) -> None:
        self._orders = 0
        self._owed: dict[str, dict[tuple[int, int], Slice]] = defaultdict(dict)

    def order(self, order: Order) -> Json:
        """Returns what the record is to say of it."""
        self._orders += 1
        for first in range(0, len(order.tickets), SLICE):
            piece = Slice(self._orders, first, order.tickets[first : first + SLICE])
            for host in order.hosts:
                self._owed[host][piece.order, first] = piece
        return {
            "order": self._orders,
            "round": order.round,
            "hosts": order.hosts,
            "due": order.due_us,
        }

    def next(self, host: str) -> Slice | None:
        """A slice stays owed while it is out, since its worker may never be heard from again."""
        owed = self._owed[host]
        if not owed:
            return None
        key = next(iter(owed))
        owed[key] = owed.pop(key)
        return owed[key]

    def done(self, host: str, piece: Slice) -> None:
        self._owed[host].pop((piece.order, piece.first), None)
