"""Usage: doctor.py RECORD. Plants one fault at a time in a clean record; each must be caught."""

import json
import sys
from collections.abc import Callable
from pathlib import Path

from judge.effects import host_of, seen_complete
from judge.receipts import outcomes
from judge.record import Json, Record, key_of, read
from judge.roll_calls import answers
from judge.verdict import violations

Doctoring = Callable[[Record], object]
BATCH = 3
CASES: list[tuple[str, Doctoring]] = []


def breaks(promise: str) -> Callable[[Doctoring], None]:
    return lambda doctoring: CASES.append((promise, doctoring))


def pick(record: Record, kind: str, wanted: Callable[[Json], object] = bool) -> Json:
    matches = [event for event in record.events[kind] if wanted(event)]
    return matches[len(matches) // 2]


def stale_effect(record: Record, at: Callable[[int], int]) -> None:
    """Adds an effect at a time that depends on the revoke that ended its epoch."""
    complete = seen_complete(record)
    for ticket, (key, epoch) in record.tickets.items():
        for i in complete.keys() & record.covering(key)[epoch : epoch + 1]:
            effect = pick(record, "effect") | {"ticket": ticket, "at": at(i)}
            return record.events["effect"].append(effect)


def hot_lookup(record: Record) -> Json:
    return pick(record, "lookup", lambda call: call.get("epoch", 0) > 20)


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


@breaks("durable")
def id_given_to_another_revoke(record: Record) -> None:
    pick(record, "receipt")["target"] = {"patient": "another"}


@breaks("durable")
def node_that_denies_a_receipt(record: Record) -> None:
    record.events["missing"].append({"is": "missing", "id": 1})


@breaks("durable")
def lost_revoke(record: Record) -> None:
    record.events["receipt"].remove(pick(record, "receipt"))


@breaks("once")
def repeat_that_revokes_again(record: Record) -> None:
    pick(record, "revoke", lambda call: call.get("repeated"))["first"] += 1


@breaks("once")
def revoke_from_nowhere(record: Record) -> None:
    record.events["receipt"].append(pick(record, "receipt") | {"id": len(record.receipts) + 1})


@breaks("epochs")
def reversed_epoch(record: Record) -> None:
    pick(record, "receipt")["epoch"] -= 1


@breaks("linearizable")
def stale_lookup(record: Record) -> None:
    call = hot_lookup(record)
    ender = record.covering(key_of(call["asked"]))[call["epoch"] - 1]
    call |= {"epoch": call["epoch"] - 1, "sent": record.accepted[ender] + 1}
    call["got"] = call["sent"] + 1


@breaks("linearizable")
def lookup_from_the_future(record: Record) -> None:
    call = hot_lookup(record)
    call["got"] = record.sent[record.covering(key_of(call["asked"]))[call["epoch"] - 1]] - 1
    call["sent"] = call["got"] - 1


@breaks("linearizable")
def revokes_out_of_order(record: Record) -> None:
    call = pick(record, "revoke", lambda each: len(record.attempts[each["key"]]) == 1)
    call["sent"] = record.accepted[call["last"] + 1] + 1
    call["got"] = call["sent"] + 1


@breaks("grants")
def old_ticket_granted_again(record: Record) -> None:
    old = next(iter(record.tickets))
    grant = pick(record, "grant", lambda call: call.get("ticket", old) != old)
    record.events["grant"].append(grant | {"ticket": old})


@breaks("grants")
def lost_grant(record: Record) -> None:
    grant = pick(record, "grant", lambda call: "ticket" in call)
    lookup = grant | {"is": "lookup", "sent": grant["got"] + 1, "got": grant["got"] + 2}
    del lookup["ticket"]
    record.events["lookup"].append(lookup)


@breaks("grants")
def delayed_grant_that_wins(record: Record) -> None:
    pick(record, "grant", lambda call: "ticket" in call and call["epoch"])["asked"]["epoch"] -= 1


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


@breaks("recovers")
def receipt_that_stays_open(record: Record) -> None:
    pick(record, "receipt")["state"] = "pending"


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


@breaks("ended")
def live_grant_that_was_not_counted(record: Record) -> None:
    receipt = pick(record, "receipt", lambda each: each["ended"])
    receipt["ended"] = 0
    agree_with_receipts(record)


@breaks("ended")
def dead_grant_that_was_counted(record: Record) -> None:
    receipt = pick(record, "receipt", lambda each: "scope" in each["target"] and each["ended"])
    receipt["ended"] += 1
    agree_with_receipts(record)


def agree_with_receipts(record: Record) -> None:
    """Leaves only the grants to show that a count is false."""
    for call in record.events["revoke"]:
        if call["status"] == 200:
            ended = [record.receipts[i]["ended"] for i in range(call["first"], call["last"] + 1)]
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


@breaks("once")
def group_whose_revokes_share_an_id(record: Record) -> None:
    call = pick(
        record, "revoke", lambda c: "grouped" in c and c["key"].endswith(".0") and "first" in c
    )
    call["first"] = call["last"] = call["first"] + 1


@breaks("forgeries")
def forged_ticket_that_works(record: Record) -> None:
    ticket = pick(record, "forged")["ticket"]
    record.events["effect"].append(pick(record, "effect") | {"ticket": ticket})


@breaks("forgeries")
def forged_ticket_that_blocks_its_queue(record: Record) -> None:
    for refusal in record.events["refusal"]:
        if record.forged.get(refusal["ticket"]) == 2:
            refusal["reason"] = "LEASE_EXPIRED"


@breaks("proofs")
def forgery_that_verifies(record: Record) -> None:
    pick(record, "verified", lambda run: not run["genuine"])["exit"] = 0


@breaks("proofs")
def rewritten_past(record: Record) -> None:
    pick(record, "growth", lambda each: len(each["path"]) > 1)["path"].reverse()


def leased_sweep(record: Record, outcome: str) -> Json:
    return pick(record, "sweep", lambda s: outcome in s["outcomes"] and "L" not in s["outcomes"])


@breaks("deadline")
def cell_that_a_return_missed(record: Record) -> None:
    sweep = leased_sweep(record, "R")
    sweep["outcomes"] = sweep["outcomes"].replace("R", "E", 1)
    sweep["since"] += 4_000_001


@breaks("refusals")
def cell_that_a_return_raised_for_nothing(record: Record) -> None:
    order = record.events["order"][-1]["order"]
    sweep = pick(record, "sweep", lambda each: each["order"] == order and "E" in each["outcomes"])
    sweep["outcomes"] = sweep["outcomes"].replace("E", "R", 1)


@breaks("recovers")
def host_that_returns_late(record: Record) -> None:
    order = pick(record, "order")
    for sweep in record.events["sweep"]:
        if host_of(sweep) == order["hosts"][0]:
            sweep["at"] = max(sweep["at"], order["due"] + 1)


@breaks("recovers")
def slice_that_no_lease_covers(record: Record) -> None:
    first = leased_sweep(record, "E")["first"]
    record.events["sweep"] = [each for each in record.events["sweep"] if each["first"] != first]


@breaks("epochs")
def batch_that_left_another_epoch(record: Record) -> None:
    cohort = pick(record, "cohort")
    record.events["cohort"].append(cohort | {"round": 0, "tickets": [None, *cohort["tickets"][1:]]})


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


@breaks("once")
def burst_that_the_client_sent_twice(record: Record) -> None:
    call = pick(record, "revoke", lambda each: "java" in each and each["status"] == 200)
    record.events["revoke"].append(call | {"first": call["first"] - 1, "last": call["last"] - 1})


def main() -> int:
    original = json.dumps(read(Path(sys.argv[1])))
    if violations(Record(json.loads(original))):
        raise SystemExit("the record has violations of its own, which would pass for planted ones")
    missed = 0
    for promise, doctoring in CASES:
        record = Record(json.loads(original))
        doctoring(record)
        doctored = Record(event for events in record.events.values() for event in events)
        caught = promise in {violation.promise for violation in violations(doctored)}
        print("caught" if caught else "MISSED", doctoring.__name__)
        missed += not caught
    return 1 if missed else 0


sys.exit(main())
