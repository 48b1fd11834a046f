"""Lost, repeated and reordered revokes and grants."""

from judge.record import Json, Record, key_of

from .planting import breaks, pick


def hot_lookup(record: Record) -> Json:
    return pick(record, "lookup", lambda call: call.get("epoch", 0) > 20)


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


@breaks("epochs")
def revoke_that_is_only_a_lift(record: Record) -> None:
    pick(record, "receipt", lambda each: "hold" not in each).update(format=4, hold={"action": "lift"})


@breaks("durable")
def accepted_revoke_that_is_stored_as_a_lift(record: Record) -> None:
    call = pick(record, "revoke", lambda each: each["status"] == 200)
    record.receipts[call["first"]].update(format=4, epoch=0, hold={"action": "lift"})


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


@breaks("once")
def group_whose_revokes_share_an_id(record: Record) -> None:
    call = pick(
        record, "revoke", lambda c: "grouped" in c and c["key"].endswith(".0") and "first" in c
    )
    call["first"] = call["last"] = call["first"] + 1


@breaks("once")
def burst_that_the_client_sent_twice(record: Record) -> None:
    call = pick(record, "revoke", lambda each: "java" in each and each["status"] == 200)
    record.events["revoke"].append(call | {"first": call["first"] - 1, "last": call["last"] - 1})
