"""False counts of the grants that a revoke ended."""

from judge.record import Record

from .planting import breaks, pick


@breaks("ended")
def live_grant_that_was_not_counted(record: Record) -> None:
    receipt = pick(record, "receipt", lambda each: each.get("ended"))
    receipt["ended"] = 0
    agree_with_receipts(record)


@breaks("ended")
def dead_grant_that_was_counted(record: Record) -> None:
    receipt = pick(record, "receipt", lambda each: "scope" in each["target"] and each.get("ended"))
    receipt["ended"] += 1
    agree_with_receipts(record)


def agree_with_receipts(record: Record) -> None:
    """Leaves only the grants to show that a count is false."""
    for call in record.events["revoke"]:
        if call["status"] == 200:
            ended = [record.receipts[i].get("ended", 0) for i in range(call["first"], call["last"] + 1)]
            call["ended"] = sum(ended)
            call["ended_nothing"] = [index for index, count in enumerate(ended) if not count]


@breaks("ended")
def reply_that_hides_a_miss(record: Record) -> None:
    pick(record, "revoke", lambda call: call.get("ended_nothing"))["ended_nothing"].pop()


@breaks("ended")
def repeat_that_hides_a_new_grant(record: Record) -> None:
    for call in record.events["revoke"]:
        call["live_again"] = []


@breaks("ended")
def new_grant_that_nobody_made(record: Record) -> None:
    granted = {call["asked"]["patient"] for call in record.events["grant"]}
    pick(
        record,
        "revoke",
        lambda call: (
            call.get("repeated") and call["targets"][0].get("patient", "p0") not in granted
        ),
    )["live_again"] = [0]
