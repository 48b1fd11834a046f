"""Tokens and hosts that work after their withdrawal."""

from judge.effects import host_of
from judge.record import Record

from .planting import breaks, pick


@breaks("withdrawals")
def token_that_a_lagging_node_still_takes(record: Record) -> None:
    token = pick(record, "withdrawn", lambda each: not each["host"])
    use = pick(record, "token-use", lambda u: u["id"] == token["id"] and u["sent"] > token["got"])
    use["status"] = 200


@breaks("withdrawals")
def withdrawn_host_that_works_on(record: Record) -> None:
    effect = pick(record, "effect")
    withdrawal = {"is": "withdrawn", "id": "", "host": host_of(effect), "got": record.start["at"]}
    record.events["withdrawn"].append(withdrawal)
