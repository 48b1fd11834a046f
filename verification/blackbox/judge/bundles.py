"""An incident's bundle holds the rows of its files and no more, and agrees with their receipts."""

from collections import Counter
from collections.abc import Iterator

from .record import Json, Record, Violation
from .roll_calls import answers, statements

OF_REQUEST = ("case", "requester", "requested", "accepted", "bound_millis", "registry_version")
OF_REVOKE = ("target", "epoch", "known", "ended")


def whole(record: Record) -> Iterator[Violation]:
    if len(record.events["bundle"]) != len(record.events["stacks"]):
        yield Violation("bundles", "the incident has no bundle")
    for bundle in record.events["bundle"]:
        rows = {
            i: target
            for call in record.events["revoke"]
            if call.get("case") == bundle["case"]
            for i, target in enumerate(call["targets"], call["first"])
        }
        held = {
            i: {key: (request | revoke).get(key) for key in OF_REQUEST + OF_REVOKE}
            for request in bundle["requests"]
            for i, revoke in enumerate(request["revokes"], request["first"])
        }
        if not rows or rows != {i: revoke["target"] for i, revoke in held.items()}:
            yield Violation("bundles", "the bundle's revokes are not the files' rows")
        elif held != {i: {key: record.receipts[i].get(key) for key in held[i]} for i in held}:
            yield Violation("bundles", "a revoke in the bundle differs from its receipt")
        elif (said := _comparable(bundle["summary"])) != (true := _summary(record, sorted(held))):
            yield Violation("bundles", f"the summary says {said}, and the receipts {true}")


def verified(record: Record) -> Iterator[Violation]:
    for run in record.events["bundle-verified"]:
        if run["exit"] != (0 if run["genuine"] else 1):
            yield Violation("bundles", f"a verifier was wrong: {run}")


def _comparable(summary: Json) -> Json:
    keys = ("revokes", "ended", "ended_nothing", "last_stale", "components")
    silent = {each["component"]["number"]: each["revokes"] for each in summary["not_heard_from"]}
    return {key: summary[key] for key in keys} | {"not_heard_from": silent}


def _summary(record: Record, ids: list[int]) -> Json:
    receipts, calls = [record.receipts[i] for i in ids], statements(record)
    silent: Counter[int] = Counter()
    for i in ids:
        said = answers(calls[i], i, record.members(i)) if i in calls else {}
        numbers = [member["number"] for member in record.members(i)]
        silent.update(number for number in numbers if said.get(number) != "acknowledged")
    return {
        "revokes": len(ids),
        "ended": sum(receipt["ended"] for receipt in receipts),
        "ended_nothing": sum(not receipt["ended"] for receipt in receipts),
        "last_stale": max((receipt["last_stale"] for receipt in receipts), key=record.local),
        "components": len({member["number"] for i in ids for member in record.members(i)}),
        "not_heard_from": dict(silent),
    }
