"""Has timeouts cut writes short, at each line and then by real signals, and rests until input ends.

    interrupted.py API_PORT FILE TICKET
"""

import linecache
import signal
import sys
import time
from types import FrameType
from typing import Any

import fenceline

port, path, ticket = sys.argv[1:]
sidecar = fenceline.Sidecar(int(port))

# A caller may keep its exceptions, and with them every frame's variables.
caught: list[TimeoutError] = []


def write(lines_allowed: int) -> bool:
    """Returns whether the write got to its end."""
    lines = iter(range(lines_allowed))

    def trace(frame: FrameType, event: str, argument: object) -> Any:
        if "/fenceline/" not in frame.f_code.co_filename:
            return None
        # A signal handler cannot run between the end of a `with` block and its exit, as this can.
        leaving = frame.f_code.co_name == "write" and "permit" in frame.f_locals
        if event == "line" and not (leaving and is_with(frame)) and next(lines, None) is None:
            raise TimeoutError
        return trace

    with open(path, "ab") as file:
        sys.settrace(trace)
        try:
            sidecar.write(file, b"x", [ticket])
            return True
        except TimeoutError as timeout:
            caught.append(timeout)
            return False
        finally:
            sys.settrace(None)


def is_with(frame: FrameType) -> bool:
    return linecache.getline(frame.f_code.co_filename, frame.f_lineno).lstrip().startswith("with")


def ring(number: int, frame: FrameType | None) -> None:
    raise TimeoutError


while not write(len(caught)):
    pass
at_lines = len(caught)

signal.signal(signal.SIGALRM, ring)
with open(path, "ab") as log:
    for micros in range(1, 3_000, 10):
        try:
            signal.setitimer(signal.ITIMER_REAL, micros / 1e6)
            # Python drops an exception that is raised inside a finalizer.
            while signal.getitimer(signal.ITIMER_REAL)[0]:
                sidecar.write(log, b"x", [ticket])
            time.sleep(0)
        except TimeoutError as timeout:
            caught.append(timeout)
print("interrupted at", at_lines, "lines", flush=True)
sys.stdin.read()
