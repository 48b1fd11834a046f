"""Hands out jobs, and times their effects on the recorder's clock.

Bytes that have left a component are beyond recall, so the arrival of a message proves nothing.
A direct effect therefore fetches a stamp and echoes it inside its permit: it was still running
after that stamp, however late the echo comes. For a receiver-enforced effect the sink is the
receiver. It starts a time limit, and the effect lands when it takes the commit. It counts that
limit as the slowest clock that is allowed would.

A sweep fetches one stamp and then tries many tickets, so each of its effects came after that stamp.
It gives a letter for each: E for an effect, R for revoked, and L for an expired lease, which ends it.
"""

import asyncio
import random
from collections.abc import Callable
from queue import SimpleQueue

from . import forge
from .sweeps import Order, Slice, Sweeps
from .tape import Tape, now_us

# Kind, milliseconds and weight. A deaf effect ignores its abort; the longest is ended by the kernel.
JOBS = (
    ("polite", 0, 500),
    ("polite", 300, 40),
    ("polite", 6000, 2),
    ("deaf", 200, 20),
    ("deaf", 1500, 4),
    ("deaf", 9000, 1),
    ("commit", 500, 300),
    ("abandon", 500, 40),
)
SLOWEST_RATE = 0.9
FORGED_SHARE = 0.03


class Sink:
    def __init__(self, tape: Tape, seed: str) -> None:
        self._tape = tape
        self._rng = random.Random(seed)
        self._tickets: list[str] = []
        self._open = True
        self._orders: SimpleQueue[Order] = SimpleQueue()
        self.sweeps = Sweeps()

    def offer(self, ticket: str) -> None:
        self._tickets.append(ticket)

    def order(self, order: Order) -> None:
        self._orders.put(order)

    def next_slice(self, host: str) -> Slice | None:
        while not self._orders.empty():
            self.record("order", at=now_us(), **self.sweeps.order(self._orders.get()))
        return self.sweeps.next(host)

    def record(self, kind: str, /, **fields: object) -> None:
        if self._open:
            self._tape.write(kind, **fields)

    async def next_job(self) -> tuple[str, str, int]:
        """Mostly a fresh ticket, and sometimes one of any age, as from an old queue, or forged."""
        while not self._tickets:
            await asyncio.sleep(0.1)
        reach = self._rng.choice((20, 20, 20, 1000, 3000, len(self._tickets)))
        ticket = self._tickets[-1 - self._rng.randrange(min(reach, len(self._tickets)))]
        if self._rng.random() < FORGED_SHARE:
            by = self._rng.choice((1, 2))
            ticket = forge.raised(ticket, by)
            self.record("forged", ticket=ticket, raised=by)
            return "polite", ticket, 0
        kind, millis, _ = self._rng.choices(JOBS, [weight for _, _, weight in JOBS])[0]
        return kind, ticket, millis

    async def serve(self, host: str, port: int, run: Callable[[], None]) -> None:
        """Serves for as long as `run` runs."""
        server = await asyncio.start_server(lambda r, w: Worker(self, r, w).talk(), host, port)
        await asyncio.to_thread(run)
        self._open = False
        server.close()


class Worker:
    """The dialogue with one thread of one component."""

    def __init__(
        self, sink: Sink, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._sink = sink
        self._reader = reader
        self._writer = writer
        self._name = ""
        self._host = ""
        self._ticket = ""
        self._slice: Slice | None = None
        self._limit_us = 0

    async def talk(self) -> None:
        try:
            while (line := await self._reader.readline()).endswith(b"\n"):
                reply = await self._answer(line.decode().split())
                if reply is not None:
                    self._writer.write(f"{reply}\n".encode())
        except ConnectionError:
            pass
        except asyncio.CancelledError:
            return
        self._sink.record("ended", by=self._name, at=now_us())

    async def _answer(self, words: list[str]) -> object:
        match words:
            case ["hello", name]:
                self._name, self._host = name, name.rpartition(".")[0]
            case ["job"]:
                self._slice = self._sink.next_slice(self._host)
                if self._slice:
                    return f"sweep {','.join(self._slice.tickets)}"
                kind, self._ticket, millis = await self._sink.next_job()
                return f"{kind} {self._ticket} {millis}"
            case ["stamp"]:
                return now_us()
            case ["echo", stamp]:
                self._effect(self._ticket, int(stamp), direct=True)
            case ["refused", reason]:
                self._sink.record(
                    "refusal", by=self._name, ticket=self._ticket, at=now_us(), reason=reason
                )
            case ["swept", stamp, outcomes] if self._slice:
                self._swept(self._slice, int(stamp), outcomes)
            case ["hung", process, since, until]:
                self._sink.record("hung", process=process, since=int(since), until=int(until))
            case ["arm", millis]:
                self._limit_us = now_us() + int(int(millis) * 1000 / SLOWEST_RATE)
                return "armed"
            case ["commit"]:
                self._commit(self._ticket, self._limit_us)
                return "over"
            case ["commit-late"]:
                delay_s = (self._limit_us - now_us()) * 0.95e-6
                loop = asyncio.get_running_loop()
                loop.call_later(delay_s, self._commit, self._ticket, self._limit_us)
            case _:
                raise ValueError(f"a component said {words}")
        return None

    def _swept(self, piece: Slice, stamp: int, outcomes: str) -> None:
        where = {"order": piece.order, "first": piece.first}
        self._sink.record(
            "sweep", by=self._name, since=stamp, at=now_us(), outcomes=outcomes, **where
        )
        if "L" not in outcomes:
            self._sink.sweeps.done(self._host, piece)

    def _commit(self, ticket: str, limit_us: int) -> None:
        if (at := now_us()) <= limit_us:
            self._effect(ticket, at, direct=False)

    def _effect(self, ticket: str, at: int, direct: bool) -> None:
        self._sink.record("effect", by=self._name, ticket=ticket, at=at, direct=direct)
