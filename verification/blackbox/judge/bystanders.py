"""While a plan expects calm, a greedy caller, a hung component or a leaving host harms nobody else."""

from collections import Counter
from collections.abc import Iterator
from fnmatch import fnmatchcase

from .effects import host_of
from .record import NEVER, Json, Record, Violation

# Half of the bound. A receipt that waits for somebody else's lease takes longer.
HELD_US = 2_000_000
# A node that accepted nothing for this long before the calm is not a running member.
SERVING_US = 5_000_000


def calm_spans(record: Record) -> list[tuple[int, int, list[str]]]:
    steps = record.events["expect-calm"]
    return [(s["at"], s["at"] + round(float(s["words"][0]) * 1e6), s["words"][1:]) for s in steps]


def _single_revokes(record: Record, start: int, end: int) -> list[Json]:
    calls = record.events["revoke"]
    serving = {c.get("node") for c in calls if c["status"] == 200 and 0 < start - c["sent"] < SERVING_US}
    return [c for c in calls if start < c["sent"] < end and len(c["targets"]) == 1 and c.get("node") in serving]


def _waits_us(record: Record, start: int, end: int) -> dict[int, int]:
    """At least how long each receipt was open on whose target no effect could be: it was never granted."""
    return {
        i: record.local(receipt["completed"]["earliest"]) - record.local(receipt["accepted"]["latest"])
        for i, receipt in record.receipts.items()
        if start < record.sent.get(i, 0) < end and not receipt["known"] and "completed" in receipt
    }


def unharmed(record: Record) -> Iterator[Violation]:
    began = {effect["by"]: effect["at"] for effect in reversed(record.events["effect"])}
    hung = {spell["process"] for spell in record.events["hung"]}
    for start, end, excused in calm_spans(record):
        for call in _single_revokes(record, start, end):
            if call["status"] != 200:
                yield Violation("bystanders", f"{call} failed")
        for i, wait_us in _waits_us(record, start, end).items():
            if wait_us > HELD_US:
                yield Violation("bystanders", f"receipt {i} was held for {wait_us} us")
        for refusal in record.refusals:
            name = refusal["by"]
            if refusal["reason"] != "LEASE_EXPIRED" or name.rpartition("-")[0] in hung:
                continue
            if max(start, began.get(name, NEVER)) < refusal["at"] < end:
                if not any(fnmatchcase(host_of(refusal), hosts) for hosts in excused):
                    yield Violation("bystanders", f"{refusal} shows a lost lease")


def coverage(record: Record) -> Json:
    spans = [(start, end) for start, end, _ in calm_spans(record)]
    waits = [wait for span in spans for wait in _waits_us(record, *span).values()]
    revokes = [call for span in spans for call in _single_revokes(record, *span)]
    statuses: Counter[str] = Counter()
    for thread in record.events["greedy"]:
        statuses.update(thread["statuses"])
    return {
        "the greedy caller's requests, by status": statuses,
        "components hung": len(record.events["hung"]),
        "single revokes in a calm, and the slowest, ms": [
            len(revokes),
            max((call.get("got", 0) - call["sent"] for call in revokes), default=0) // 1000,
        ],
        "bystanders' receipts in a calm, and the longest open, ms": [len(waits), max(waits, default=0) // 1000],
    }
