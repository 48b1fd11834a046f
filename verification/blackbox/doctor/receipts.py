"""False receipts, roll calls and proofs."""

from judge.effects import seen_complete
from judge.receipts import outcomes
from judge.record import Json, Record
from judge.roll_calls import answers

from .planting import breaks, pick


@breaks("recovers")
def receipt_that_stays_open(record: Record) -> None:
    pick(record, "receipt")["state"] = "pending"


@breaks("recovers")
def load_that_a_stall_cut_short(record: Record) -> None:
    record.events["not-begun"].append({"is": "not-begun"})


@breaks("stable")
def receipt_that_changed(record: Record) -> None:
    pick(record, "seen")["whole"] = "another"


@breaks("stable")
def node_with_another_history(record: Record) -> None:
    pick(record, "copy")["digest"] = "another"


@breaks("times")
def backdated_request(record: Record) -> None:
    pick(record, "receipt")["requested"]["latest"] = "2020-01-01T00:00:00.000000Z"


@breaks("times")
def postdated_acceptance(record: Record) -> None:
    pick(record, "receipt")["accepted"]["earliest"] = "2100-01-01T00:00:00.000000Z"


@breaks("accounted")
def full_form_with_one_fewer(record: Record) -> None:
    pick(record, "full", lambda full: full["components"])["components"].pop()


@breaks("accounted")
def component_left_out(record: Record) -> None:
    name = pick(record, "effect", lambda each: each["direct"])["by"]
    for effect in record.events["effect"]:
        if effect["by"] == name:
            effect["by"] += "-unlisted"


@breaks("accounted")
def wrong_about_its_guards(record: Record) -> None:
    receipt = pick(record, "receipt")
    receipt["fully_guarded"] = not receipt.get("fully_guarded", True)


@breaks("accounted")
def revoked_work_called_lifted(record: Record) -> None:
    record.receipts[1] |= {"format": 5, "open_work": [{"lifted_by": record.receipts[1]["last_stale"]}]}


@breaks("accounted")
def complete_with_one_pending(record: Record) -> None:
    pick(record, "receipt")["counts"]["pending"] = 1


@breaks("outcomes")
def acknowledgement_by_the_dead_in_a_roll_call(record: Record) -> None:
    death = {"is": "ended", "by": pick(record, "effect")["by"], "at": record.start["at"]}
    record.events["ended"].insert(0, death)


@breaks("outcomes")
def work_after_an_exit(record: Record) -> None:
    complete, fulls = seen_complete(record), {full["id"] for full in record.events["full"]}
    ids = complete.keys() - fulls
    receipt = pick(record, "receipt", lambda r: r["id"] in ids and r["counts"].get("blocked"))
    members = record.members(receipt["id"])
    said = outcomes(receipt, members)
    member = next(m for m in members if said[m["number"]] == "blocked_at_host")
    receipt["fenced"][str(member["number"])] = "exited"
    receipt["counts"]["blocked"] -= 1
    late = {"by": member["name"], "at": complete[receipt["id"]] + 1, "direct": True}
    record.events["effect"].append(pick(record, "effect") | late)


@breaks("accounted")
def acknowledgement_by_one_that_was_not_asked(record: Record) -> None:
    counts = pick(record, "receipt", lambda each: each["counts"].get("blocked"))["counts"]
    counts["acknowledged"] = counts.pop("blocked")
    counts["fenced"] -= counts["acknowledged"]


@breaks("accounted")
def new_receipt_in_the_old_format(record: Record) -> None:
    pick(record, "receipt")["format"] = 1


@breaks("recovers")
def roll_call_that_never_comes(record: Record) -> None:
    record.events["roll-call"].remove(pick(record, "roll-call", lambda c: c["counts"]["confirmed"]))


@breaks("stable")
def roll_call_that_changed(record: Record) -> None:
    pick(record, "called")["statement"]["silent_tables"].append(99)


@breaks("accounted")
def roll_call_that_counts_one_more(record: Record) -> None:
    pick(record, "roll-call")["counts"]["confirmed"] += 1


@breaks("accounted")
def roll_call_that_lists_one_who_confirmed(record: Record) -> None:
    call = pick(record, "called", lambda each: each["counts"]["confirmed"])
    call["silent"].append({"number": confirmer(record, call)["number"], "cause": "barred"})


@breaks("outcomes")
def work_after_an_exit_in_a_roll_call(record: Record) -> None:
    call = pick(record, "roll-call", lambda each: each["counts"]["confirmed"])
    member, statement = confirmer(record, call), call["statement"]
    statement["silent"].append({"component": member["number"], "after": 0, "cause": "exited"})
    at = record.local(statement["at"]["latest"]) + 101_000
    record.events["effect"].append(
        pick(record, "effect") | {"by": member["name"], "at": at, "direct": True}
    )


def confirmer(record: Record, call: Json) -> Json:
    members = record.members(call["id"])
    said = answers(call["statement"], call["id"], members)
    return next(member for member in members if said[member["number"]] == "acknowledged")


@breaks("times")
def roll_call_from_before_its_revoke(record: Record) -> None:
    pick(record, "roll-call")["statement"]["at"]["latest"] = "2020-01-01T00:00:00.000000Z"


@breaks("proofs")
def forgery_that_verifies(record: Record) -> None:
    pick(record, "verified", lambda run: not run["genuine"])["exit"] = 0


@breaks("proofs")
def rewritten_past(record: Record) -> None:
    pick(record, "growth", lambda each: len(each["path"]) > 1)["path"].reverse()
