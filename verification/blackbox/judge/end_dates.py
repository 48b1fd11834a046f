"""A grant is revoked at its end, once and never early, and work under it stops in time."""

from collections import Counter
from collections.abc import Iterator
from functools import cache, partial
from statistics import median

from .effects import bound_us
from .record import NEVER, WALL_SLACK_US, Json, Key, Record, Violation, key_of

OVERDUE_US = 500_000


def _enders(record: Record) -> dict[Key, int]:
    return {key_of(record.receipts[i]["target"]): i for i in record.by_end_date}


def _disagreement_us(record: Record, ender: int, end: int) -> int:
    """An end is late by as much as the clocks disagree, which the receipts since then show."""
    widest = 0
    for i in range(ender, 0, -1):
        if moment := record.receipts.get(i, {}).get("accepted"):
            widest = max(widest, record.local(moment["latest"]) - record.local(moment["earliest"]))
        if record.accepted.get(i, NEVER) < end:
            break
    return widest


def kept(record: Record) -> Iterator[Violation]:
    enders = _enders(record)
    for key, count in Counter(key_of(record.receipts[i]["target"]) for i in record.by_end_date).items():
        if key not in record.dated or count > 1:
            yield Violation("end-dates", f"{key} was revoked for an end that it did not have")
    for key, dated in record.dated.items():
        ends, change = record.ends(dated), dated.get("change", {})
        if change.get("status") == 200 and record.local(change["said"]) not in ends:
            yield Violation("end-dates", f"{dated} broke the rules for a second request")
        if key in enders:
            by = record.local(record.receipts[enders[key]]["accepted"]["latest"])
            if min(by, record.accepted.get(enders[key], NEVER)) < min(ends) - WALL_SLACK_US:
                yield Violation("end-dates", f"{dated} was revoked early, as {enders[key]}")
        elif dated["status"] == 200:
            yield Violation("end-dates", f"{dated} was never revoked")
    allowed = OVERDUE_US + bound_us(record) + WALL_SLACK_US
    disagreement_us = cache(partial(_disagreement_us, record))
    for effect in record.effects:
        key, _ = record.tickets[effect["ticket"]]
        if key in enders and key in record.dated:
            end = max(record.ends(record.dated[key]))
            late = effect["at"] - end - allowed
            if late > 0 and late > disagreement_us(enders[key], end):
                yield Violation("end-dates", f"{effect} was {late} us late for {record.dated[key]}")


def coverage(record: Record) -> Json:
    delays = [
        (record.accepted[i] - record.sent[i] - WALL_SLACK_US) // 1000
        for i in record.by_end_date
        if i in record.accepted
    ] or [0]
    return {
        "grants revoked at their end": len(record.by_end_date),
        "end to acceptance, median and most, ms": [median(delays), max(delays)],
        "effects under grants with an end": sum(
            record.tickets[effect["ticket"]][0] in record.dated for effect in record.effects
        ),
    }
