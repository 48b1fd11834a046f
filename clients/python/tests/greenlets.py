"""Writes from many greenlets, some under a timeout, and then rests until its input ends.

    greenlets.py API_PORT FILE TICKET before|after

The last word says whether gevent patches the library before or after the package is imported.
"""

import importlib
import sys
from contextlib import suppress

gevent = importlib.import_module("gevent")
monkey = importlib.import_module("gevent.monkey")
port, path, ticket, order = sys.argv[1:]
if order == "before":
    monkey.patch_all()
sidecar = importlib.import_module("fenceline").Sidecar(int(port))
assert sidecar.await_lease(10)
if order == "after":
    monkey.patch_all()


def work(number: int) -> None:
    with open(path, "ab") as file:
        for turn in range(20):
            sidecar.write(file, b"w", [ticket])
            with suppress(gevent.Timeout), gevent.Timeout((number + turn) / 5_000):
                sidecar.write(file, b"t", [ticket])


gevent.joinall([gevent.spawn(work, number) for number in range(20)], raise_error=True)
print("written", flush=True)
sys.stdin.read()
