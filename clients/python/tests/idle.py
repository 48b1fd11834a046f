"""Has a timeout end a write while its sidecar is paused, and rests until input ends.

    idle.py API_PORT FILE TICKET SIDECAR_PID
"""

import os
import signal
import sys
import time
from contextlib import suppress
from unittest import mock

import fenceline

port, path, ticket, sidecar_pid = sys.argv[1:]


def pause_and_time_out(descriptor: int, data: bytes) -> int:
    os.kill(int(sidecar_pid), signal.SIGSTOP)
    time.sleep(0.5)
    raise TimeoutError


with open(path, "ab") as file, mock.patch("os.write", pause_and_time_out), suppress(TimeoutError):
    fenceline.Sidecar(int(port)).write(file, b"x", [ticket])
sys.stdin.read()
