"""A revoke's list has the grants that it ended and no others, and its statement is of those rows."""

import base64
import hashlib
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator

from .ended import SETTLED
from .record import Json, Key, Record, Violation, key_of


def _by_ender(record: Record, states: Iterable[tuple[Key, int]]) -> dict[int, set[Key]]:
    ended: dict[int, set[Key]] = defaultdict(set)
    for key, epoch in states:
        for i in record.covering(key)[epoch : epoch + 1]:
            ended[i].add(key)
    return ended


def enders(record: Record) -> tuple[dict[int, set[Key]], dict[int, set[Key]]]:
    """The grants that each revoke surely ended, and those whose own request got no answer."""
    unsettled = {
        (key_of(call["asked"]), call["asked"]["epoch"])
        for call in record.events["grant"]
        if call["status"] not in SETTLED
    }
    return _by_ender(record, record.tickets.values()), _by_ender(record, unsettled)


def exact(record: Record) -> Iterator[Violation]:
    surely, maybe = enders(record)
    for listed in record.events["list"]:
        i = listed["id"]
        certain = [key_of(row) for row in listed["grants"] if not row.get("perhaps")]
        if missing := surely[i] - {key_of(row) for row in listed["grants"]}:
            yield Violation("lists", f"the list of {i} lacks {min(missing)}")
        if extra := set(certain) - surely[i] - maybe[i]:
            yield Violation("lists", f"the list of {i} has {min(extra)}, which it did not end")
        if len(set(certain)) < len(certain):
            yield Violation("lists", f"the list of {i} has a grant twice")
        if listed["exact"] != (len(certain) == record.receipts.get(i, {}).get("ended")):
            yield Violation("lists", f"the list of {i} is wrong on whether it is exact")
        if not listed["exact"] and len(certain) == len(listed["grants"]):
            yield Violation("lists", f"the list of {i} is not exact, though it doubts no grant")


def stated(record: Record) -> Iterator[Violation]:
    for listed in record.events["list"]:
        i, rows = listed["id"], listed["grants"]
        perhaps = sum(bool(row.get("perhaps")) for row in rows)
        true = [
            f"revoke {i}",
            f"receipts 1 counted {record.receipts.get(i, {}).get('ended')} uncounted 0",
            f"rows {len(rows) - perhaps} perhaps {perhaps} {_digest(rows)}",
            "end",
        ]
        if listed["note"].split("\n")[4:8] != true:
            yield Violation("lists", f"the statement of list {i} is not {true}")


def coverage(record: Record) -> Json:
    lists = record.events["list"]
    return {
        "lists of the affected, their rows, and those not exact": [
            len(lists),
            sum(len(each["grants"]) for each in lists),
            sum(not each["exact"] for each in lists),
        ]
    }


def _digest(rows: list[Json]) -> str:
    digest = bytes(32)
    for row in rows:
        names = b"".join(struct.pack(">I", len(name)) + name for name in map(str.encode, key_of(row)))
        head = struct.pack(">Q?", row["receipt"], row.get("perhaps", False))
        digest = hashlib.sha256(digest + head + names).digest()
    return base64.b64encode(digest).decode()
