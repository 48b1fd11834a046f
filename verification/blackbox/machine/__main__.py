"""Runs a log node, a feeder, or a host's agent and components, and plays its part of a plan.

Started again after a power loss, it leaves out the steps whose time has passed.
"""

import argparse
import signal
import time
from pathlib import Path

from . import plan
from .clock import Clock
from .feeder import Feeder
from .host import Host
from .log_node import LogNode
from .machine import Machine, Setting
from .stacks import StackHost

TICK_S = 0.02
WHOLE_MACHINE = ("rate", "wall", "forget-mark")


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="machine", description=__doc__)
    parser.add_argument("name", help="a log node, a feeder or a host of the cluster")
    parser.add_argument("--cluster", type=Path, required=True, help="made by 'found'")
    parser.add_argument("--checkout", type=Path, required=True, help="with its jars built")
    parser.add_argument("--previous-release", type=Path, help="the same, to run until 'upgrade'")
    parser.add_argument("--plan", type=Path, required=True)
    parser.add_argument("--start", type=float, required=True, help="the plan's 0, as Unix time")
    parser.add_argument("--data", type=Path, required=True, help="on the disk under test")
    parser.add_argument("--out", type=Path, required=True, help="for logs; must outlast faults")
    parser.add_argument("--sink", required=True, metavar="HOST:PORT", help="the recorder's")
    parser.add_argument("--components", type=int, default=6, help="processes on a host")
    parser.add_argument("--stacks", action="store_true", help="also run the components in stacks/")
    parser.add_argument("--feeders", nargs="+", default=[], metavar="HOST:PORT", help="for this host's agent")
    parser.add_argument(
        "--spare-machine", action="store_true", help="the plan may change its clocks and /dev/shm"
    )
    return parser.parse_args()


def play(machine: Machine, steps: list[plan.Step], clock: Clock) -> None:
    """Until SIGTERM, which is only noted: an exception from a handler can leave a Popen locked for good."""
    signals: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    steps = [step for step in steps if step.second >= clock.second()]
    while not signals:
        while steps and steps[0].second <= clock.second():
            step = steps.pop(0)
            if step.who != plan.LEADER or machine.leads():
                clock.say(machine.setting.name, step.action, *step.words, machine.do(step) or "")
        machine.tend()
        time.sleep(TICK_S)


def main() -> None:
    args = arguments()
    args.out.mkdir(parents=True, exist_ok=True)
    clock = Clock(args.start, args.out / f"{args.name}.start")
    setting = Setting(args.name, args.cluster, args.checkout, args.data, args.out, clock, args.previous_release)
    is_node = (args.cluster / "nodes" / args.name).is_dir()
    steps = [step for step in plan.read(args.plan) if step.is_for(args.name, is_node)]
    if not args.spare_machine and any(step.action in WHOLE_MACHINE for step in steps):
        raise SystemExit(f"{args.plan} changes this whole machine, which needs --spare-machine")
    machine: Machine
    if is_node:
        machine = LogNode(setting)
    elif (args.cluster / "feeders" / args.name).is_dir():
        machine = Feeder(setting)
    else:
        machine = (StackHost if args.stacks else Host)(setting, args.components, args.sink, args.feeders)
    for step in steps:
        machine.check(step)
    try:
        play(machine, steps, clock)
    finally:
        machine.stop()


main()
