"""Records one run against a new cluster, whose faults must have ended when the load does."""

import argparse
import asyncio
import multiprocessing
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from machine import plan

from . import (
    bursts,
    cohort,
    consents,
    end_dates,
    erasures,
    feeders,
    greedy,
    load,
    operations,
    reads,
    stacks,
    watchers,
    withdrawals,
)
from .api import Api
from .collect import collect
from .run import Run
from .sink import Sink
from .sweeps import Order
from .tape import FORMAT, Tape, clocks

PROCESSES = 5
# A start that is no further ahead than this means "as soon as the table is filled".
PLANNED_AHEAD_S = 5
FOR_THE_JUDGE = ("hand-over", "leave", "expect-calm", "upgraded")
FURTHER_LOADS = ("end-dates", "greedy", watchers.ACTION, erasures.ACTION)
ACTIONS = (*cohort.ACTIONS, *withdrawals.ACTIONS, *operations.COMMANDS, *FURTHER_LOADS, *FOR_THE_JUDGE)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="recorder", description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="made by 'found'")
    parser.add_argument("--previous-release", type=Path, help="that issues tokens and first protects the tables")
    parser.add_argument("--launcher", type=Path, required=True, help="bin/fenceline")
    parser.add_argument("--out", type=Path, required=True, help="a new directory for the record")
    parser.add_argument("--plan", type=Path, required=True, help="for its steps for 'recorder'")
    parser.add_argument("--sink-host", default="127.0.0.1", help="where components reach it")
    parser.add_argument("--sink-port", type=int, default=7500)
    parser.add_argument("--start", type=float, default=0, help="of the load, as Unix time")
    parser.add_argument("--grants", type=int, default=500_000, help="to make before the load")
    parser.add_argument("--rate", type=float, default=667, help="revoke requests a second, and the largest burst")
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--stacks", default="", metavar="HOST,...", help="the hosts that run with --stacks")
    parser.add_argument("--keycloak", type=Path, help="its distribution's archive, to give consents there too")
    parser.add_argument("--seed", required=True)
    return parser.parse_args()


def main() -> None:
    args = arguments()
    args.out.mkdir()
    is_timed = args.start > time.time() + PLANNED_AHEAD_S
    profile, steps = args.cluster / "client.json", plan.read(args.plan)
    for step in steps:
        if step.who == plan.RECORDER and step.action not in ACTIONS:
            raise SystemExit(f"the recorder cannot do {step}")
    tickets: multiprocessing.SimpleQueue[str] = multiprocessing.SimpleQueue()
    orders: multiprocessing.SimpleQueue[Order] = multiprocessing.SimpleQueue()
    first_launcher = args.previous_release / "bin/fenceline" if args.previous_release else args.launcher
    to_withdraw = withdrawals.prepare(
        first_launcher, args.cluster, args.out, [step for step in steps if step.action in withdrawals.ACTIONS]
    )
    load.fill(profile, args.grants)
    if is_timed and time.time() > args.start:
        raise SystemExit("the set-up outlasted --start, so the machines would play the plan too early")
    start = clocks(ahead_s=max(0, args.start - time.time()))
    run = Run(args.cluster, args.launcher, args.out, args.seed, start["at"], args.seconds, steps)
    stack_hosts = args.stacks.replace(",", " ").split()
    jobs: list[Callable[[], None]] = [
        *(partial(load.record, run, i, args.rate / PROCESSES, tickets.put) for i in range(PROCESSES)),
        partial(cohort.record, run, args.grants, orders.put),
        partial(bursts.record, run, round(args.rate)),
        partial(withdrawals.run, profile, args.out, start["at"], args.seconds, to_withdraw),
        partial(reads.record, run),
        partial(end_dates.record, run, tickets.put),
        partial(greedy.record, run),
        partial(watchers.record, run),
        partial(erasures.record, run),
        partial(operations.record, run),
        partial(consents.record, run, tickets.put, args.sink_host, args.sink_port, args.keycloak),
        partial(stacks.record, run, stack_hosts, args.sink_host, args.sink_port, first_launcher.parent.parent),
    ]
    loads = [multiprocessing.Process(target=job) for job in jobs]
    for process in loads:
        process.start()

    tape = Tape(args.out, "sink")
    tape.write("start", format=FORMAT, seconds=args.seconds, **start)
    for step in steps:
        if step.action in FOR_THE_JUDGE:
            tape.write(step.action, hosts=step.who, words=step.words, at=run.at_us(step.second))
    sink = Sink(tape, args.seed)

    def pass_tickets_on() -> None:
        while True:
            sink.offer(tickets.get())

    def pass_orders_on() -> None:
        while True:
            sink.order(orders.get())

    def await_load() -> None:
        for process in loads:
            process.join()
            if process.exitcode:
                raise SystemExit("a load process failed, so the record is incomplete")
        time.sleep(5)  # The last revokes' deadlines pass while the sink still watches.

    threading.Thread(target=pass_tickets_on, daemon=True).start()
    threading.Thread(target=pass_orders_on, daemon=True).start()
    api = Api(profile)
    for node in api.nodes:
        threading.Thread(target=feeders.watch, args=(api, node, sink), daemon=True).start()
    asyncio.run(sink.serve(args.sink_host, args.sink_port, await_load))
    tape.write("end", **clocks())
    tape.close()
    collect(profile, args.launcher, args.out)


main()
