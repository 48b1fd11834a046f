"""How long a process goes on running after a deadline, under each way of ending it."""

import ctypes
import fcntl
import mmap
import os
import signal
import statistics
import struct
import time
from collections.abc import Callable

LIBC = ctypes.CDLL(None, use_errno=True)
BOOTTIME, ABSOLUTE, TRIALS, GIVE_UP = 7, 1, 100, 0.5


def now() -> float:
    return time.clock_gettime(BOOTTIME)


def setting(at: float) -> bytes:
    return struct.pack("4q", 0, 0, int(at), int(at % 1 * 1e9))


def arm(at: float, number: int) -> None:
    timer = ctypes.c_void_p()
    event = struct.pack("qii48x", 0, number, 0)
    assert LIBC.timer_create(BOOTTIME, event, ctypes.byref(timer)) == 0
    assert LIBC.timer_settime(timer, ABSOLUTE, setting(at), None) == 0


def die_on_event(descriptor: int) -> None:
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)


def own_timer(at: float) -> None:
    arm(at, signal.SIGKILL)


def stop_timer(at: float) -> None:
    arm(at, signal.SIGSTOP)


def shared_timerfd(at: float) -> None:
    timer = LIBC.timerfd_create(BOOTTIME, 0)
    die_on_event(timer)
    assert LIBC.timerfd_settime(timer, ABSOLUTE, setting(at), None) == 0


def helper(at: float, starved: bool = False) -> None:
    near, far = os.pipe()
    core = {min(os.sched_getaffinity(0))}
    if os.fork() == 0:
        own_timer(at)
        if starved:
            os.sched_setaffinity(0, core)
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        os.kill(os.getpid(), signal.SIGSTOP)
        os._exit(0)
    os.close(far)
    die_on_event(near)
    if starved:
        os.sched_setaffinity(0, core)


def starved_helper(at: float) -> None:
    helper(at, starved=True)


def overrun_ms(prepare: Callable[[float], None]) -> float:
    last = mmap.mmap(-1, 8)
    deadline = now() + 0.05
    worker = os.fork()
    if worker == 0:
        prepare(deadline)
        while now() < deadline + GIVE_UP:
            struct.pack_into("d", last, 0, now())
        os._exit(0)
    time.sleep(0.07)
    os.kill(worker, signal.SIGCONT)
    os.waitpid(worker, 0)
    return max(0.0, 1e3 * (float(struct.unpack("d", last)[0]) - deadline))


for way in (own_timer, helper, starved_helper, stop_timer, shared_timerfd):
    runs = [overrun_ms(way) for _ in range(TRIALS if way in (own_timer, helper, starved_helper) else 5)]
    print(f"{way.__name__}: median {statistics.median(runs):.3f} ms, worst {max(runs):.3f} ms")
