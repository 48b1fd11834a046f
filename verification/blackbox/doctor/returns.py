"""Hosts that come back late, or with another table."""

from judge.effects import host_of
from judge.record import Json, Record

from .planting import breaks, pick


def leased_sweep(record: Record, outcome: str) -> Json:
    return pick(record, "sweep", lambda s: outcome in s["outcomes"] and "L" not in s["outcomes"])


@breaks("deadline")
def cell_that_a_return_missed(record: Record) -> None:
    sweep = leased_sweep(record, "R")
    sweep["outcomes"] = sweep["outcomes"].replace("R", "E", 1)
    sweep["since"] += 4_000_001


@breaks("refusals")
def cell_that_a_return_raised_for_nothing(record: Record) -> None:
    order = record.events["order"][-1]["order"]
    sweep = pick(record, "sweep", lambda each: each["order"] == order and "E" in each["outcomes"])
    sweep["outcomes"] = sweep["outcomes"].replace("E", "R", 1)


@breaks("recovers")
def host_that_returns_late(record: Record) -> None:
    order = pick(record, "order")
    for sweep in record.events["sweep"]:
        if host_of(sweep) == order["hosts"][0]:
            sweep["at"] = max(sweep["at"], order["due"] + 1)


@breaks("recovers")
def slice_that_no_lease_covers(record: Record) -> None:
    first = leased_sweep(record, "E")["first"]
    record.events["sweep"] = [each for each in record.events["sweep"] if each["first"] != first]


@breaks("epochs")
def batch_that_left_another_epoch(record: Record) -> None:
    cohort = pick(record, "cohort")
    record.events["cohort"].append(cohort | {"round": 0, "tickets": [None, *cohort["tickets"][1:]]})
