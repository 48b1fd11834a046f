"""Opens sessions until the sidecar refuses one, and keeps them until its input ends."""

import os
import resource
import sys

import fenceline

_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
sidecar = fenceline.Sidecar(int(sys.argv[1]))


def pipe(end: int) -> dict[str, int]:
    ends = os.pipe()
    os.close(ends[1 - end])
    return {"fd": ends[end], "inode": os.fstat(ends[end]).st_ino}


try:
    while True:
        pipes: dict[str, object] = {"marker": pipe(0), "answers": pipe(0), "requests": pipe(1)}
        sidecar._api.call("POST", "/v1/sessions", pipes | {"pid": os.getpid()}, seconds=60)
except fenceline.Error as refusal:
    print("refused:", refusal, flush=True)
sys.stdin.read()
