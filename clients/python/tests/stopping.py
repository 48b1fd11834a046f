"""Is in a slow write when its sidecar is told to stop.

    stopping.py API_PORT FILE TICKET SIDECAR_PID
"""

import os
import signal
import sys
import time
from unittest import mock

import fenceline

port, path, ticket, sidecar_pid = sys.argv[1:]
write = os.write


def stop_and_write(descriptor: int, data: bytes) -> int:
    os.kill(int(sidecar_pid), signal.SIGTERM)
    time.sleep(2)
    return write(descriptor, data)


with open(path, "ab") as file, mock.patch("os.write", stop_and_write):
    fenceline.Sidecar(int(port)).write(file, b"written", [ticket])
