"""Ends that come early, late, twice or never."""

from judge.record import END_DATE, Json, Record, key_of

from .planting import breaks, pick


def ended(record: Record) -> tuple[Json, Json]:
    """A grant whose end was not moved, and its receipt."""
    dated = pick(record, "dated", lambda each: each["status"] == 200 and len(record.ends(each)) == 1)
    return dated, record.receipts[record.covering(key_of(dated["asked"]))[0]]


@breaks("end-dates", needs="dated")
def revoke_before_the_end(record: Record) -> None:
    dated, _ = ended(record)
    dated.pop("change", None)
    dated["ends"] = "2100-01-01T00:00:00.000Z"


@breaks("end-dates", needs="dated")
def end_that_never_comes(record: Record) -> None:
    dated, _ = ended(record)
    record.events["dated"].append(dated | {"asked": dated["asked"] | {"patient": "another"}})


@breaks("end-dates", needs="dated")
def end_of_a_grant_that_had_none(record: Record) -> None:
    pick(record, "receipt", lambda each: each["target"].get("app") == "a0")["requester"] = END_DATE


@breaks("end-dates", needs="dated")
def old_request_that_puts_the_end_off(record: Record) -> None:
    dated = pick(record, "dated", lambda each: each.get("change", {}).get("kind") == "later")
    dated["change"] |= {"status": 200, "said": dated["change"]["ends"]}


@breaks("end-dates", needs="dated")
def work_past_the_end_and_the_bound(record: Record) -> None:
    dated, _ = ended(record)
    for receipt in record.events["receipt"]:
        receipt["accepted"]["earliest"] = receipt["accepted"]["latest"]
    ticket = next(t for t, (key, _) in record.tickets.items() if key == key_of(dated["asked"]))
    late = {"ticket": ticket, "at": max(record.ends(dated)) + 4_600_001}
    record.events["effect"].append(pick(record, "effect") | late)
