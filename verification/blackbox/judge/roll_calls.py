"""Every receipt gets one roll call, which never changes and speaks only for the living."""

from collections.abc import Iterator
from statistics import median

from .receipts import Witness
from .record import NEVER, WALL_SLACK_US, Json, Record, Violation


def answers(statement: Json, i: int, members: list[Json]) -> dict[int, str]:
    """What a statement says of each component, for one of its revokes."""
    silent = {each["component"]: each["cause"] for each in statement["silent"] if i > each["after"]}
    return {
        member["number"]: silent.get(member["number"])
        or ("lease_expired" if member["table"] in statement["silent_tables"] else "acknowledged")
        for member in members
    }


def statements(record: Record) -> dict[int, Json]:
    """By revoke, the statement that the final history has for it."""
    return {
        i: call["statement"]
        for call in record.events["roll-call"]
        for i in range(call["statement"]["first"], call["statement"]["last"] + 1)
    }


def called_once(record: Record) -> Iterator[Violation]:
    final = statements(record)
    for i, receipt in record.receipts.items():
        if receipt["counts"].get("blocked") and i not in final:
            yield Violation("recovers", f"receipt {i} never got its roll call")
    for call in record.events["roll-call"] + record.events["called"]:
        statement = call["statement"]
        ids = range(statement["first"], statement["last"] + 1)
        if call["id"] not in ids or any(final.get(i) != statement for i in ids):
            yield Violation("stable", f"the roll call of {call['id']} changed")


def counted(record: Record) -> Iterator[Violation]:
    """The counts and lists that readers see follow from the signed statement."""
    for call in record.events["roll-call"] + record.events["called"]:
        members = record.members(call["id"])
        said = answers(call["statement"], call["id"], members)
        silent = {number for number, answer in said.items() if answer != "acknowledged"}
        counts = {"total": len(said), "confirmed": len(said) - len(silent), "silent": len(silent)}
        tables = {host["table"] for host in call["silent_hosts"]}
        shown = {m["number"]: "lease_expired" for m in members if m["table"] in tables}
        shown |= {each["number"]: each["cause"] for each in call["silent"]}
        if call["counts"] != counts or shown != {number: said[number] for number in silent}:
            yield Violation(
                "accounted", f"the roll call of {call['id']} differs from its statement"
            )


def truthful(record: Record) -> Iterator[Violation]:
    witness = Witness(record)
    first_read: dict[int, int] = {}
    for call in sorted(record.events["called"], key=lambda each: -int(each["got"])):
        first_read[call["statement"]["first"]] = call["got"]
    for i, statement in statements(record).items():
        if i not in record.sent:
            continue
        early, late = (record.local(statement["at"][edge]) for edge in ("earliest", "latest"))
        read = first_read.get(statement["first"], NEVER)
        if late < record.sent[i] - WALL_SLACK_US or early > read + WALL_SLACK_US:
            yield Violation("times", f"the roll call of {i} is dated {early} to {late}")
        members = record.members(i)
        said = answers(statement, i, members)
        named = [(member["name"], said[member["number"]]) for member in members]
        yield from witness.contradict(i, named, min(read, late + WALL_SLACK_US))


def coverage(record: Record) -> Json:
    waits = [
        (call["got"] - record.sent[call["id"]]) // 1000
        for call in record.events["called"]
        if call["id"] in record.sent and call["got"] < record.events["end"][0]["at"]
    ] or [0]
    return {
        "roll calls": len(record.events["roll-call"]),
        "of those, with someone silent": sum(
            bool(call["counts"]["silent"]) for call in record.events["roll-call"]
        ),
        "request to roll call, median and most, ms": [median(waits), max(waits)],
    }
