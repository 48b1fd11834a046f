"""Plays a plan's steps for 'network' on machines that are network namespaces of the same names.

Usage: python3 -m machine.network PLAN START MEMO NAME=ADDRESS...
'lose SECONDS FROM TO' drops what one group sends to another, and 'split SECONDS GROUP...' all that passes between any
two. A group is a list of shell patterns with commas, and a machine belongs to the first group that matches it.
"""

import itertools
import subprocess
import sys
import time
from fnmatch import fnmatchcase
from pathlib import Path

from . import plan
from .clock import Clock

NETWORK = "network"
NOBODY = "02:00:00:00:00:00"


def cut_links(step: plan.Step, names: list[str]) -> list[tuple[str, str]]:
    """Each is a sender and a receiver."""
    groups: list[list[str]] = []
    for patterns in step.words[1:]:
        groups.append([name for name in names if any(fnmatchcase(name, each) for each in patterns.split(","))])
        names = [name for name in names if name not in groups[-1]]
    match step.action, groups:
        case "lose", [senders, receivers]:
            return list(itertools.product(senders, receivers))
        case "split", [_, _, *_]:
            pairs = itertools.permutations(groups, 2)
            return [link for senders, receivers in pairs for link in itertools.product(senders, receivers)]
    raise SystemExit(f"the network cannot do {step}")


def change(links: list[tuple[str, str]], addresses: dict[str, str], command: str) -> None:
    for sender in {sender for sender, _ in links}:
        lines = [command.format(addresses[receiver]) for each, receiver in links if each == sender]
        subprocess.run(["ip", "-n", sender, "-batch", "-"], input="\n".join(lines), text=True, check=True)


def main() -> None:
    file, start, memo, *machines = sys.argv[1:]
    clock = Clock(float(start), Path(memo))
    addresses = {name: address for name, address in (each.split("=") for each in machines)}
    cuts = [(step, cut_links(step, list(addresses))) for step in plan.read(Path(file)) if step.who == NETWORK]
    for step, links in cuts:
        time.sleep(max(0, step.second - clock.second()))
        clock.say(NETWORK, step.action, *step.words)
        # A route that refuses would tell the sender. Frames for nobody are lost in silence.
        change(links, addresses, f"neigh replace {{}} dev eth0 lladdr {NOBODY} nud permanent")
        time.sleep(float(step.words[0]))
        change(links, addresses, "neigh del {} dev eth0")


main()
