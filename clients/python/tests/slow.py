"""Exports two records and rests between them until a line of input: slow.py API_PORT TICKET"""

import sys
from unittest import mock

import fenceline


def export_slowly(name: str) -> None:
    with fenceline.Sidecar(int(sys.argv[1])).export(name) as export:
        export.write(b"first ", [sys.argv[2]])
        print(name, "rests", flush=True)
        input()
        export.write(b"last", [sys.argv[2]])


export_slowly("slow")

# The sidecar does not find this marker, as it would not find that of another user's process.
with mock.patch("os.getpid", return_value=0):
    with mock.patch("fenceline._export._REMINDER_SECONDS", 0.01):
        export_slowly("unseen")
