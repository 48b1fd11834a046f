"""Records one run against a new cluster, whose faults must have ended when the load does."""

import argparse
import asyncio
import multiprocessing
import threading
import time
from pathlib import Path

from machine import plan

from . import bursts, cohort, fetches, load, withdrawals
from .api import Api
from .collect import collect
from .sink import Sink
from .sweeps import Order
from .tape import FORMAT, Tape, clocks

PROCESSES = 4


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="recorder", description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="made by 'fenceline init'")
    parser.add_argument("--launcher", type=Path, required=True, help="bin/fenceline")
    parser.add_argument("--out", type=Path, required=True, help="a new directory for the record")
    parser.add_argument("--plan", type=Path, required=True, help="for its steps for 'recorder'")
    parser.add_argument("--sink-host", default="127.0.0.1", help="where components reach it")
    parser.add_argument("--sink-port", type=int, default=7500)
    parser.add_argument("--start", type=float, default=0, help="of the load, as Unix time")
    parser.add_argument("--grants", type=int, default=500_000, help="to make before the load")
    parser.add_argument("--rate", type=float, default=667, help="revoke requests a second, and the largest burst")
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--seed", required=True)
    return parser.parse_args()


def main() -> None:
    args = arguments()
    args.out.mkdir()
    profile = args.cluster / "client.json"
    tickets: multiprocessing.SimpleQueue[str] = multiprocessing.SimpleQueue()
    orders: multiprocessing.SimpleQueue[Order] = multiprocessing.SimpleQueue()
    whole_plan = plan.read(args.plan)
    own = [step for step in whole_plan if step.who == plan.RECORDER]
    steps = [step for step in own if step.action not in withdrawals.ACTIONS]
    to_withdraw = withdrawals.prepare(
        args.launcher, args.cluster, args.out, [step for step in own if step not in steps]
    )
    load.fill(profile, args.grants)
    start = clocks(ahead_s=max(0, args.start - time.time()))
    share = (start["at"], args.rate / PROCESSES, args.seconds, tickets.put)
    loads = [
        multiprocessing.Process(
            target=load.run, args=(profile, args.out, f"{args.seed}.{i}", *share)
        )
        for i in range(PROCESSES)
    ]
    rounds = (f"{args.seed}.cohort", start["at"], args.seconds, args.grants, steps, orders.put)
    loads.append(multiprocessing.Process(target=cohort.run, args=(profile, args.out, *rounds)))
    span = (start["at"], args.seconds)
    java = (f"{args.seed}.java", *span, round(args.rate), args.launcher)
    loads.append(multiprocessing.Process(target=bursts.run, args=(profile, args.out, *java)))
    loads.append(
        multiprocessing.Process(target=withdrawals.run, args=(profile, args.out, *span, to_withdraw))
    )
    for process in loads:
        process.start()

    tape = Tape(args.out, "sink")
    tape.write("start", format=FORMAT, seconds=args.seconds, **start)
    for step in whole_plan:
        if step.action == "hand-over":
            tape.write("hand-over", hosts=step.who, at=start["at"] + round(step.second * 1e6))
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
        threading.Thread(target=fetches.watch, args=(api, node, sink), daemon=True).start()
    asyncio.run(sink.serve(args.sink_host, args.sink_port, await_load))
    tape.write("end", **clocks())
    tape.close()
    collect(profile, args.launcher, args.out)


main()
