"""Exports two records with a rest between them: slow.py API_PORT TICKET SECONDS"""

import sys
import time
from unittest import mock

import fenceline


def export_slowly(name: str) -> None:
    with fenceline.Sidecar(int(sys.argv[1])).export(name) as export:
        export.write(b"first ", [sys.argv[2]])
        time.sleep(float(sys.argv[3]))
        export.write(b"last", [sys.argv[2]])


export_slowly("slow")

# The sidecar does not find this marker, as it would not find that of another user's process.
with mock.patch("os.getpid", return_value=0):
    with mock.patch("fenceline._export._REMINDER_SECONDS", 0.01):
        export_slowly("unseen")
