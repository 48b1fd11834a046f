"""A hidden worker writes just as another thread forks: forking.py API_PORT FILE TICKET"""

import ctypes
import os
import sys
from unittest import mock

import fenceline

PR_SET_DUMPABLE = 4

port, path, ticket = sys.argv[1:]
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
real_pipe = os.pipe2
inherited: list[int] = []


def pipe_that_a_child_gets(flags: int) -> tuple[int, int]:
    """Keeps the first pipe's write end open, as a child does until its exec."""
    ends = real_pipe(flags)
    if not inherited:
        inherited.append(os.dup(ends[1]))
    return ends


with open(path, "ab") as file, mock.patch("os.pipe2", pipe_that_a_child_gets):
    fenceline.Sidecar(int(port)).write(file, b"valid", [ticket])
assert inherited
