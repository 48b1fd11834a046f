"""Adds to a record what the cluster does once it has been restored from that run's backup.

Its lines' kinds begin with 'restored-'. Components get tickets from before the restore throughout,
and for a part of the time new ones, which are then revoked.
"""

import argparse
import asyncio
import json
import random
import subprocess
import time
from pathlib import Path

from .api import Api, insist
from .collect import all_receipts
from .sink import Sink
from .tape import Json, Tape, now_us, receipt_digests

SAMPLE = 2_000
REPLAYS = 100
GRANTED_AGAIN = 50
VERIFIED = 50
PHASE_S = 6


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="recorder.restore", description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="after 'restore'")
    parser.add_argument("--launcher", type=Path, required=True, help="bin/fenceline")
    parser.add_argument("--record", type=Path, required=True, help="of the run with the backup")
    parser.add_argument("--sink-host", default="127.0.0.1", help="where components reach it")
    parser.add_argument("--sink-port", type=int, default=7500)
    return parser.parse_args()


def former_grants(record: Path) -> list[Json]:
    """From the hot keys, and from the rounds, of which many were never revoked."""
    grants = []
    for file in [*record.glob("load-*.jsonl"), record / "cohort.jsonl"]:
        for line in map(json.loads, file.read_text().splitlines()):
            if line["is"] == "grant" and "ticket" in line:
                grants.append(line)
            elif line["is"] == "cohort":
                grants += [{"asked": a, "ticket": t} for a, t in zip(line["asked"], line["tickets"])]
    return random.Random(len(grants)).sample(grants, min(SAMPLE, len(grants)))


def name_of(grant: Json) -> Json:
    return {part: grant["asked"][part] for part in ("patient", "app", "scope")}


def read_back(api: Api, args: argparse.Namespace, grants: list[Json], tape: Tape) -> None:
    stranger = Api(args.cluster / "client.json")
    former_token = (args.cluster / "former.token").read_text().strip()
    stranger.authorization = {"Authorization": f"Bearer {former_token}"}
    for node in api.nodes:
        history = [receipt_digests(receipt) for receipt in all_receipts(api, node)]
        tape.write("history", node=node, receipts=[[each["id"], each["whole"]] for each in history])
        states = insist(api, node, "/v1/lookups/batch", {"grants": [name_of(g) for g in grants]})
        tape.write("lookups", node=node, states=states["grants"])
        tape.write("token", node=node, status=stranger.call(node, "/v1/searches", {"limit": 1})[0])
    for grant in grants[:REPLAYS]:
        reply = insist(api, None, "/v1/grants", grant["asked"], also=409)
        tape.write("replay", asked=grant["asked"], granted="ticket" in reply)
    files = []
    for each in random.Random(len(history)).sample(history, VERIFIED):
        files.append(args.record / "receipts" / f"restored-{each['id']}.json")
        files[-1].write_text(json.dumps(insist(api, None, f"/v1/receipts/{each['id']}?format=full")))
    # Joined files must be of one cluster key, and the new one lists the restored nodes' signers.
    key = args.record / "restored.pub"
    key.write_text("".join((args.cluster / name).read_text() for name in ("auditor.pub", "receipt.pub")))
    command = [args.launcher, "verify", "--key", key, *files]
    tape.write("verified", exit=subprocess.run(command, capture_output=True, check=False).returncode)


def work(api: Api, grants: list[Json], sink: Sink, tape: Tape) -> None:
    def offer(fresh: list[str]) -> None:
        end = time.monotonic() + PHASE_S
        while time.monotonic() < end:
            for tickets in ([grant["ticket"] for grant in grants], fresh):
                if tickets:
                    sink.offer(random.choice(tickets))
            time.sleep(0.005)

    offer([])
    names = [name_of(grant) for grant in grants[:GRANTED_AGAIN]]
    states = insist(api, None, "/v1/lookups/batch", {"grants": names})["grants"]
    asked = [name | {"epoch": state["epoch"]} for name, state in zip(names, states)]
    fresh = insist(api, None, "/v1/grants/batch", {"grants": asked})["tickets"]
    offer(fresh)
    revoked = insist(api, None, "/v1/revokes/batch?wait=20s", {"targets": names})
    tape.write("revoke", got=now_us(), first=revoked["first"], tickets=fresh)
    offer(fresh)


def main() -> None:
    args = arguments()
    api, tape = Api(args.cluster / "client.json"), Tape(args.record, "restore", "restored-")
    grants = former_grants(args.record)
    read_back(api, args, grants, tape)
    sink = Sink(tape, "restore")
    asyncio.run(sink.serve(args.sink_host, args.sink_port, lambda: work(api, grants, sink, tape)))
    tape.close()


main()
