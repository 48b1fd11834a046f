"""Runs one effect in many workers, and stops each at another line of the package.

    frozen.py file|export|commit API_PORT PLACE WARM_UP_TICKET TICKET

PLACE is a directory or a connection string. It prints "frozen" once every worker has stopped or
finished, and wakes them when its input ends. The last worker is never stopped. If UNDUMPABLE is
set, the workers hide their descriptors.
"""

import ctypes
import os
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import Any

import psycopg

import fenceline
from fenceline.postgres import Database

PR_SET_DUMPABLE = 4

if "UNDUMPABLE" in os.environ:
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)

kind, port, place, warm_up_ticket, ticket = sys.argv[1:]
sidecar = fenceline.Sidecar(int(port))


def write_file(number: int, tickets: list[str]) -> None:
    with open(f"{place}/{number}", "wb") as file:
        sidecar.write(file, b"data", tickets)


def export(number: int, tickets: list[str]) -> None:
    with sidecar.export(str(number)) as file:
        file.write(b"data", tickets)


def commit(number: int, tickets: list[str]) -> None:
    with psycopg.connect(place) as connection:
        with Database(sidecar, connection).transaction(tickets):
            connection.execute("INSERT INTO landed VALUES (%s)", [number])


effect = {"file": write_file, "export": export, "commit": commit}[kind]


def run_traced(number: int, own: str, at_line: Callable[[str], None]) -> None:
    def trace(frame: FrameType, event: str, argument: object) -> Any:
        if not frame.f_code.co_filename.startswith(os.path.dirname(fenceline.__file__)):
            return None
        # A call to the sidecar is told apart by its caller.
        caller = frame.f_back if frame.f_code.co_name == "call" else None
        if event == "line" and caller is None:
            at_line(f"{frame.f_code.co_name}:{frame.f_lineno}")
        return trace

    sys.settrace(trace)
    try:
        effect(number, [own])
    finally:
        sys.settrace(None)


def start(number: int, stop_at: str) -> int:
    """Returns the worker's id if it has stopped, or else 0."""
    stops = {stop_at}

    def at_line(line: str) -> None:
        if line in stops:
            stops.clear()
            os.kill(os.getpid(), signal.SIGSTOP)

    pid = os.fork()
    if pid == 0:
        with suppress(fenceline.Error, psycopg.Error):
            run_traced(number, ticket, at_line)
        os._exit(0)
    return pid if os.WIFSTOPPED(os.waitpid(pid, os.WUNTRACED)[1]) else 0


effect(-2, [warm_up_ticket])
lines: list[str] = []
run_traced(-1, warm_up_ticket, lines.append)
workers = [start(number, line) for number, line in enumerate([*dict.fromkeys(lines), "never"])]
stopped = [pid for pid in workers if pid]
print("frozen", len(stopped), flush=True)
sys.stdin.read()
for worker in stopped:
    os.kill(worker, signal.SIGCONT)
print("killed", sum(os.WIFSIGNALED(os.waitpid(pid, 0)[1]) for pid in stopped))
