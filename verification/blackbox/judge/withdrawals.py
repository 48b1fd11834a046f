"""A withdrawn token gets nothing from any node, and a withdrawn host stops within the bound."""

from collections import Counter
from collections.abc import Iterator

from .effects import bound_us, host_of
from .record import Json, Record, Violation

# No answer, refused, overloaded, or no majority.
TELL_NOTHING = (0, 401, 429, 503)


def _uses_after(record: Record, withdrawal: Json) -> list[Json]:
    uses = record.events["token-use"]
    return [use for use in uses if use["id"] == withdrawal["id"] and use["sent"] > withdrawal["got"]]


def for_good(record: Record) -> Iterator[Violation]:
    for withdrawal in record.events["withdrawn"]:
        for use in _uses_after(record, withdrawal):
            if use["status"] not in TELL_NOTHING:
                yield Violation("withdrawals", f"{use} was answered after {withdrawal}")
        if withdrawal["host"]:
            deadline = withdrawal["got"] + bound_us(record)
            for effect in record.effects:
                if effect["at"] > deadline and host_of(effect) == withdrawal["host"]:
                    yield Violation("withdrawals", f"{effect} came after {withdrawal}")
        elif not any(
            use["id"] == withdrawal["id"] and use["status"] == 200 for use in record.events["token-use"]
        ):
            yield Violation("recovers", f"the token of {withdrawal} never worked")


def coverage(record: Record) -> Json:
    withdrawals = record.events["withdrawn"]
    return {
        "withdrawals": len(withdrawals),
        "uses of withdrawn tokens, by status": Counter(
            use["status"] for each in withdrawals for use in _uses_after(record, each)
        ),
    }
