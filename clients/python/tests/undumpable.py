"""Writes before and after it stops being dumpable, as a process does when it calls setuid.

    undumpable.py API_PORT FILE TICKET
"""

import ctypes
import sys

import fenceline

PR_SET_DUMPABLE = 4

port, path, ticket = sys.argv[1:]
sidecar = fenceline.Sidecar(int(port))
with open(path, "ab") as file:
    sidecar.write(file, b"before", [ticket])
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    sidecar.write(file, b" after", [ticket])
