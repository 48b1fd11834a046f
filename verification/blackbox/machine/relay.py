"""A relay, with a go-between on the next port, and the faults of both."""

import asyncio
import hashlib
import random
import threading
from collections.abc import Callable

from .go_between import LACKS, PARCEL, Address, GoBetween, frame, truth
from .machine import Machine, Setting

NAGS = 1_000


def _address(text: str, ports_on: int = 0) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port) + ports_on


class Relay(Machine):
    def __init__(self, setting: Setting, listen: str, sink: str) -> None:
        super().__init__(setting)
        credential = setting.cluster / "hosts" / setting.name
        self.supervise_fenceline("relay", "relay", "--credential", credential, "--listen", listen)
        self._between = GoBetween(_address(listen, 1), _address(listen), credential, _address(sink))
        self._ambush: Callable[[], None] = lambda: None
        self._sprung = threading.Event()

    def tend(self) -> None:
        if self._sprung.is_set():
            self._ambush()
            self.setting.clock.say(self.setting.name, "was struck in the middle of a return")
            self.do_tell_the_truth()
            self._sprung.clear()
        super().tend()

    def do_tell_the_truth(self) -> None:
        self._between.lie = truth

    def do_change_parcels(self) -> None:
        """Flips a bit in the later half of each, where the cells are."""

        async def change(message: bytes) -> tuple[bytes, str]:
            if message[0] != PARCEL:
                return await truth(message)
            changed = bytearray(message)
            changed[random.randrange(len(changed) // 2, len(changed))] ^= 1 << random.randrange(8)
            return frame(bytes(changed)), "changed"

        self._between.lie = change

    def do_drip(self, gap_s: str) -> None:
        async def drip(message: bytes) -> tuple[bytes, str]:
            await asyncio.sleep(float(gap_s))
            return frame(message), "dripped"

        self._between.lie = drip

    def do_nag(self) -> None:
        """Gives no parcel, and sends the agent to fetch each one over and over."""

        async def nag(message: bytes) -> tuple[bytes, str]:
            if message[0] == PARCEL:
                start = next(i for i in range(1, len(message)) if message[i] < 0x80) + 1
                name = hashlib.sha256(message[start:]).digest()
                message = bytes([LACKS, len(name)]) + name
            return frame(message) * NAGS, "nagged"

        self._between.lie = nag

    def do_kill_after(self, answers: str, down_s: str) -> None:
        self._lie_in_wait(int(answers), lambda: self.do_kill(down_s), 0)

    def do_pause_after(self, answers: str, seconds: str) -> None:
        self._lie_in_wait(int(answers), lambda: self.do_pause(seconds), float(seconds))

    def _lie_in_wait(self, answers: int, ambush: Callable[[], None], late_s: float) -> None:
        """Strikes the relay once so many answers have passed. Those on their way share its fate."""
        self._ambush = ambush

        async def count(message: bytes) -> tuple[bytes, str]:
            nonlocal answers
            answers -= 1
            if answers >= 0:
                return await truth(message)
            self._sprung.set()
            await asyncio.sleep(late_s)
            return (frame(message), "frozen") if late_s else (b"", "killed")

        self._between.lie = count
