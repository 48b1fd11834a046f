"""Late effects, false refusals and forged tickets."""

from collections.abc import Callable

from judge.effects import seen_complete
from judge.record import Json, Record, key_of

from .planting import breaks, pick

BATCH = 3


def stale_effect(record: Record, at: Callable[[int], int]) -> None:
    """Adds an effect at a time that depends on the revoke that ended its epoch."""
    complete = seen_complete(record)
    for ticket, (key, epoch) in record.tickets.items():
        for i in complete.keys() & record.covering(key)[epoch : epoch + 1]:
            effect = pick(record, "effect") | {"ticket": ticket, "at": at(i)}
            return record.events["effect"].append(effect)


@breaks("deadline")
def effect_just_past_the_bound(record: Record) -> None:
    stale_effect(record, lambda i: record.accepted[i] + 4_000_001)


@breaks("deadline")
def late_effect_whose_revoke_was_answered_late(record: Record) -> None:
    def past_the_bound(i: int) -> int:
        for attempt in record.events["revoke"]:
            if attempt["status"] == 200 and attempt["first"] <= i <= attempt["last"]:
                attempt["got"] += 10_000_000
        return record.accepted[i + BATCH] + 4_000_001

    stale_effect(record, past_the_bound)


@breaks("stopped")
def effect_just_after_its_receipt(record: Record) -> None:
    stale_effect(record, lambda i: seen_complete(record)[i] + 1)


@breaks("last-stale")
def effect_after_last_stale(record: Record) -> None:
    stale_effect(record, lambda i: record.local(record.receipts[i]["last_stale"]) + 101_000)


@breaks("last-stale")
def last_stale_that_says_nothing(record: Record) -> None:
    pick(record, "receipt")["last_stale"] = "2100-01-01T00:00:00.000000Z"


@breaks("refusals")
def refusal_without_a_reason(record: Record) -> None:
    record.refusals[0]["reason"] = "null"


@breaks("refusals")
def current_ticket_called_revoked(record: Record) -> None:
    next(each for each in record.refusals if each["reason"] == "REVOKED")["at"] = record.start["at"]


@breaks("recovers")
def fleet_that_stays_stalled(record: Record) -> None:
    stalled = record.start["at"] + record.start["seconds"] * 1e6
    record.events["effect"] = [each for each in record.events["effect"] if each["at"] < stalled]
    for sweep in record.events["sweep"]:
        sweep["since"] = min(sweep["since"], stalled)


@breaks("stopped")
def scope_that_a_pair_revoke_missed(record: Record) -> None:
    complete = seen_complete(record)
    for ticket, (key, epoch) in record.tickets.items():
        for i in complete.keys() & record.covering(key)[epoch : epoch + 1]:
            if is_pair(record.receipts[i]):
                late = {"ticket": ticket, "at": complete[i] + 1}
                return record.events["effect"].append(pick(record, "effect") | late)


@breaks("epochs")
def grant_that_forgot_a_pair_revoke(record: Record) -> None:
    def after_a_pair(receipt: Json) -> bool:
        earlier = record.covering(key_of(receipt["target"]))[: receipt["epoch"]]
        return "scope" in receipt["target"] and any(is_pair(record.receipts[i]) for i in earlier)

    pick(record, "receipt", after_a_pair)["epoch"] -= 1


def is_pair(receipt: Json) -> bool:
    return bool(receipt["target"].keys() == {"patient", "app"})


@breaks("forgeries")
def forged_ticket_that_works(record: Record) -> None:
    ticket = pick(record, "forged")["ticket"]
    record.events["effect"].append(pick(record, "effect") | {"ticket": ticket})


@breaks("forgeries")
def forged_ticket_that_blocks_its_queue(record: Record) -> None:
    for refusal in record.events["refusal"]:
        if record.forged.get(refusal["ticket"]) == 2:
            refusal["reason"] = "LEASE_EXPIRED"
