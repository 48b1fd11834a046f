"""Audit reads and listings from a node that is behind."""

from judge.effects import seen_complete
from judge.record import Json, Record, key_of

from .planting import breaks, pick


def after(at: int) -> Json:
    return {"sent": at + 1, "got": at + 2}


@breaks("linearizable")
def search_that_ends_before_an_accepted_revoke(record: Record) -> None:
    call = pick(record, "read", lambda each: each["way"] == "search" and each.get("most", 0) > 1)
    call |= after(record.accepted[call["most"]]) | {"least": 0, "most": call["most"] - 1}


@breaks("linearizable")
def search_with_a_hole(record: Record) -> None:
    pick(record, "read", lambda each: "skipped" in each)["skipped"] = True


@breaks("linearizable")
def receipt_denied_after_its_acceptance(record: Record) -> None:
    call = pick(record, "read", lambda each: "pending" in each)
    call |= after(record.accepted[call["least"]]) | {"least": 0, "most": call["least"] - 1}


@breaks("linearizable")
def receipt_that_is_pending_again(record: Record) -> None:
    call = pick(record, "read", lambda each: each.get("pending") is False)
    call |= after(seen_complete(record)[call["least"]]) | {"pending": True}


@breaks("linearizable")
def stale_listing(record: Record) -> None:
    call = pick(record, "listed", lambda each: each["epoch"])
    ender = record.covering(key_of(call["asked"]))[call["epoch"] - 1]
    call |= after(record.accepted[ender]) | {"epoch": call["epoch"] - 1}
