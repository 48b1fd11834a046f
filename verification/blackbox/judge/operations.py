"""Changes of members, backups and an upgrade come to what was asked. The other checks hold across them."""

from collections import Counter
from collections.abc import Iterator

from .receipts import outcomes
from .record import Json, Record, Violation

KINDS = ("add-node", "remove-node", "back-up")
# Release 0.1.0 has no such enforcement, so it shows which components have been upgraded.
UPGRADED = "kernel-timer-sinks-only"


def done(record: Record) -> Iterator[Violation]:
    members = {node["name"] for node in record.events["status"][0]["nodes"]}
    for kind in KINDS:
        for node, last_try in {each["node"]: each for each in record.events[kind]}.items():
            if last_try["exit"] != 0:
                yield Violation("recovers", f"{last_try} failed")
            elif kind != "back-up" and (node in members) != (kind == "add-node"):
                yield Violation("members", f"after {last_try} the members are {members}")


def upgraded(record: Record) -> Iterator[Violation]:
    if record.upgraded:
        last = max(record.receipts)
        said = outcomes(record.receipts[last], record.members(last))
        living = [m for m in record.members(last) if said[m["number"]] == "blocked_at_host"]
        if record.receipts[1]["format"] != 1:
            yield Violation("upgrade", "the first receipt is not in the format that it was signed in")
        if old := [member for member in living if member["enforcement"] != UPGRADED]:
            yield Violation("upgrade", f"the last receipt still has {old} running")


def coverage(record: Record) -> Json:
    return {
        "operations, with their exit status and seconds": [
            [kind, each["node"], each["exit"], round((each["got"] - each["sent"]) / 1e6, 1)]
            for kind in KINDS
            for each in record.events[kind]
        ],
        "receipts by format": Counter(receipt["format"] for receipt in record.receipts.values()),
    }
