"""Opens sessions until the sidecar refuses one, and then sends each a line of its input."""

import os
import resource
import sys
from contextlib import suppress

import fenceline

_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
sidecar = fenceline.Sidecar(int(sys.argv[1]))


def pipe(end: int) -> dict[str, int]:
    ends = os.pipe()
    os.close(ends[1 - end])
    return {"fd": ends[end], "inode": os.fstat(ends[end]).st_ino}


def ask(session: dict[str, dict[str, int]], line: str) -> bytes:
    with suppress(BrokenPipeError):
        os.write(session["requests"]["fd"], line.encode())
    return os.read(session["answers"]["fd"], 4096)


sessions = []
try:
    while True:
        pipes = {"marker": pipe(0), "answers": pipe(0), "requests": pipe(1)}
        body: dict[str, object] = dict(pipes)
        sidecar._api.call("POST", "/v1/sessions", body | {"pid": os.getpid()}, seconds=60)
        sessions.append(pipes)
except fenceline.Error as refusal:
    print("refused:", refusal, flush=True)
for asked in sys.stdin:
    kinds = {ask(each, asked).decode().partition(" ")[0] or "closed" for each in sessions}
    print(f"answers: {sorted(kinds)}", flush=True)
