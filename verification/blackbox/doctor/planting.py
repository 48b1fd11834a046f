"""The list of faults, to which each module of this package adds its own."""

from collections.abc import Callable
from typing import NamedTuple

from judge.record import Json, Record

Doctoring = Callable[[Record], object]


class Case(NamedTuple):
    promise: str
    needs: str
    doctoring: Doctoring


class Lacking(Exception):
    """The run did too little for a fault to be planted in its record."""


CASES: list[Case] = []


def breaks(promise: str, needs: str = "start") -> Callable[[Doctoring], None]:
    """`needs` is a kind of line that only some plans leave. A record without it skips the case."""
    return lambda doctoring: CASES.append(Case(promise, needs, doctoring))


def pick(record: Record, kind: str, wanted: Callable[[Json], object] = bool) -> Json:
    matches = [event for event in record.events[kind] if wanted(event)]
    if kind == "effect":
        # No receipt speaks of a component that started after the last revoke, so none can lie about it.
        listed = {member["name"] for each in record.events["registry"] for member in each["components"]}
        matches = [event for event in matches if event["by"] in listed]
    if not matches:
        raise Lacking(f"none of the record's {len(record.events[kind])} '{kind}' lines suits it")
    return matches[len(matches) // 2]
