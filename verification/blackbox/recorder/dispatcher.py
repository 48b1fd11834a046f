"""Hands out jobs to the components in stacks/, and keeps what their observers see.

They say, one to a line:
  stamp                          for the recorder's clock
  job ROUTE                      for a patient, their ticket, another patient's, and their viewer's
  job steady                     the same, for a patient who revokes nothing
  landed ROUTE TICKET AFTER      only an observer says this
  done ROUTE TICKET SINCE        the same, of a request that succeeded
  record KIND JSON               for a line of the record
  refused ROUTE REASON TICKETS
  failed ROUTE CAUSE
"""

import asyncio
import json
import random
from collections import Counter
from contextlib import suppress
from typing import NamedTuple

from stacks import routes
from stacks.files import Landing

from .tape import Tape, now_us

RECENT = 8


class Patient(NamedTuple):
    name: str
    ticket: str
    viewer: str


class Dispatcher:
    def __init__(self, tape: Tape, seed: str) -> None:
        self.live: list[Patient] = []
        self.next_to_go: dict[str, list[Patient]] = {}
        self.revoked: list[Patient] = []
        self.last_landings: dict[tuple[str, str], int] = {}
        self.last_seen: dict[tuple[str, str], int] = {}
        self.steady = Patient("", "", "")
        self.refusing: set[str] = set()
        self._tape = tape
        self._rng = random.Random(seed)
        self._turns: Counter[str] = Counter()

    def land(self, landing: Landing, seen: int) -> None:
        """Only the last landing under a ticket can be late, so only it is kept."""
        key = landing.route, landing.ticket
        self.last_landings[key] = max(landing.after, self.last_landings.get(key, 0))
        self.last_seen[key] = max(seen, self.last_seen.get(key, 0))

    async def talk(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        begun: list[str] = []
        with suppress(ConnectionError, asyncio.CancelledError):
            while (line := await reader.readline()).endswith(b"\n"):
                words = line.decode().split()
                if begun and words[0] == "job":
                    await self._answer(["done", *begun])
                begun = []
                if reply := await self._answer(words):
                    if words[0] == "job" and words[1].endswith(routes.CERTAIN):
                        begun = [words[1], str(reply).split()[1], str(now_us())]
                    writer.write(f"{reply}\n".encode())
        writer.close()

    async def _answer(self, words: list[str]) -> object:
        match words:
            case ["stamp"]:
                return now_us()
            case ["job", route]:
                while not self.revoked:
                    await asyncio.sleep(0.1)
                patient = self.steady if route == "steady" else self._patient(route)
                other = self._rng.choice(self.live[:])
                return f"{patient.name} {patient.ticket} {other.ticket} {patient.viewer}"
            case ["landed", route, ticket, after]:
                self.land(Landing(route, ticket, int(after)), now_us())
            case ["done", route, ticket, since]:
                self._tape.write("done", route=route, ticket=ticket, since=int(since), at=now_us())
            case ["record", kind, fields]:
                self._tape.write(kind, **json.loads(fields))
            case ["refused", route, reason, tickets]:
                self.refusing.add(route)
                told = {"route": route, "reason": reason, "tickets": tickets.split(",")}
                self._tape.write("route-refusal", at=now_us(), **told)
            case ["failed", route, cause]:
                self._tape.write("route-failure", route=route, cause=cause, at=now_us())
            case _:
                raise SystemExit(f"a component said {words}")
        return None

    def _patient(self, route: str) -> Patient:
        """In turn: one whose revoke comes next, one just revoked, a live one, or an old job's."""
        going = self._rng.choice(list(self.next_to_go.values()))
        pools = (going, self.revoked[-RECENT:], self.live[:], going, self.revoked)
        self._turns[route] += 1
        return self._rng.choice(pools[self._turns[route] % len(pools)])
