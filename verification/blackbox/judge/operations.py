"""Changes of members, backups and an upgrade come to what was asked. The other checks hold across them."""

from collections import Counter
from collections.abc import Iterator

from .record import Json, Record, Violation

KINDS = ("add-node", "remove-node", "back-up")


def done(record: Record) -> Iterator[Violation]:
    members = {node["name"] for node in record.events["status"][0]["nodes"]}
    for kind in KINDS:
        for node, last_try in {each["node"]: each for each in record.events[kind]}.items():
            if last_try["exit"] != 0:
                yield Violation("recovers", f"{last_try} failed")
            elif kind != "back-up" and (node in members) != (kind == "add-node"):
                yield Violation("members", f"after {last_try} the members are {members}")


def upgraded(record: Record) -> Iterator[Violation]:
    """Format 3 is for a receipt that names open work. Only this release lists the restores."""
    for step in record.events["upgraded"]:
        if record.receipts[1]["format"] != (3 if record.receipts[1].get("open_work") else 2):
            yield Violation("upgrade", "the first receipt is not in the format that it was signed in")
        if not all(copy["lists_restores"] for copy in record.events["copy"]):
            yield Violation("upgrade", "a node is not of the new release")
        if not any(each["format"] == 3 and record.sent.get(i, 0) > step["at"] for i, each in record.receipts.items()):
            yield Violation("upgrade", "no receipt names open work after the upgrade")


def coverage(record: Record) -> Json:
    return {
        "operations, with their exit status and seconds": [
            [kind, each["node"], each["exit"], round((each["got"] - each["sent"]) / 1e6, 1)]
            for kind in KINDS
            for each in record.events[kind]
        ],
        "receipts by format": Counter(receipt["format"] for receipt in record.receipts.values()),
    }
