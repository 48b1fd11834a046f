"""A host that was ordered to sweep is back in time, and tries every ticket of the round."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .effects import host_of
from .record import NEVER, Json, Record, Violation


def _leased_sweeps(record: Record) -> dict[tuple[int, str], list[Json]]:
    """By order and host, the slices that were tried to their end."""
    sweeps: dict[tuple[int, str], list[Json]] = defaultdict(list)
    for sweep in record.events["sweep"]:
        if "L" not in sweep["outcomes"]:
            sweeps[sweep["order"], host_of(sweep)].append(sweep)
    return sweeps


def _back_at(sweeps: list[Json]) -> int:
    return min((sweep["at"] for sweep in sweeps), default=NEVER)


def swept(record: Record) -> Iterator[Violation]:
    sweeps = _leased_sweeps(record)
    for order in record.events["order"]:
        size = len(record.cohorts[order["round"]]["tickets"])
        for host in order["hosts"]:
            own = sweeps[order["order"], host]
            tried = sum({sweep["first"]: len(sweep["outcomes"]) for sweep in own}.values())
            if _back_at(own) > order["due"]:
                yield Violation("recovers", f"{host} was not back in time for {order}")
            elif tried != size:
                yield Violation("recovers", f"{host} tried {tried} of {size} tickets for {order}")


def granted(record: Record) -> Iterator[Violation]:
    for cohort in record.cohorts.values():
        for asked, ticket in zip(cohort["asked"], cohort["tickets"], strict=True):
            if ticket is None:
                yield Violation("epochs", f"{asked} is not in the epoch that its revokes add up to")


def coverage(record: Record) -> Json:
    sweeps = _leased_sweeps(record)

    def second(at: int) -> float:
        return round(float(at - record.start["at"]) / 1e6, 1)

    return {
        "tickets swept, by outcome": Counter(
            "".join(s["outcomes"] for s in record.events["sweep"])
        ),
        "sweeps, as the second due and when each host was back": [
            [
                second(order["due"]),
                {host: second(_back_at(sweeps[order["order"], host])) for host in order["hosts"]},
            ]
            for order in record.events["order"]
        ],
        "messages that the log counted from feeders": sum(each["more"] for each in record.events["from-feeders"]),
    }
