"""The plan's time, and the faults of this machine's clocks.

The plan runs on CLOCK_MONOTONIC_RAW, which neither a step nor a change of the tick touches.
"""

import ctypes
import os
import struct
import time
from pathlib import Path

ADJ_TICK = 0x4000
TRUE_TICK_US = 10_000
TIMEX_BYTES = 208
TIMEX_TICK_OFFSET = 88
MEASURE_S = 0.1


def _raw_s() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class Clock:
    def __init__(self, start_unix_s: float, memo: Path) -> None:
        """The memo is for a later start, which may find the wall clock wrong."""
        if not memo.exists():
            memo.write_text(str(_raw_s() + start_unix_s - time.time()))
        self._start_unix_s = start_unix_s
        self._start_raw_s = float(memo.read_text())

    def second(self) -> float:
        return _raw_s() - self._start_raw_s

    def say(self, *words: object) -> None:
        print(f"{self.second():.2f}", *words, flush=True)

    def set_wall(self, error_s: float) -> None:
        time.clock_settime(time.CLOCK_REALTIME, self._start_unix_s + self.second() + error_s)

    def set_rate(self, rate: float) -> float:
        """Changes the tick, and so every other clock and timer. Returns the rate as measured."""
        timex = ctypes.create_string_buffer(TIMEX_BYTES)
        struct.pack_into("I", timex, 0, ADJ_TICK)
        struct.pack_into("q", timex, TIMEX_TICK_OFFSET, round(TRUE_TICK_US * rate))
        if ctypes.CDLL(None, use_errno=True).adjtimex(timex) < 0:
            raise OSError(f"the kernel refuses the rate {rate}: {os.strerror(ctypes.get_errno())}")
        raw_s, boot_s = _raw_s(), time.clock_gettime(time.CLOCK_BOOTTIME)
        time.sleep(MEASURE_S)
        return (time.clock_gettime(time.CLOCK_BOOTTIME) - boot_s) / (_raw_s() - raw_s)
