"""Harm to bystanders, and hand-overs, changes of members and upgrades that go wrong."""

from judge.record import NEVER, Json, Record

from .planting import breaks, pick


def expect_calm_at(record: Record, at: int) -> None:
    """So short that the record's own troubles are outside it."""
    record.events["expect-calm"] = [{"is": "expect-calm", "at": at - 1, "words": ["0.000002"]}]


def single(call: Json) -> bool:
    return bool(len(call["targets"]) == 1 and call["status"] == 200 and "node" in call)


@breaks("bystanders")
def single_revoke_that_is_crowded_out(record: Record) -> None:
    call = pick(record, "revoke", single)
    record.events["revoke"].append(call | {"status": 429, "sent": call["sent"] + 1})
    expect_calm_at(record, call["sent"] + 1)


@breaks("bystanders")
def receipt_that_waits_for_a_stranger(record: Record) -> None:
    receipt = pick(record, "receipt", lambda each: not each["known"])
    receipt["completed"]["earliest"] = "2100-01-01T00:00:00.000000Z"
    expect_calm_at(record, record.sent[receipt["id"]])


@breaks("bystanders")
def lease_that_a_bystander_loses(record: Record) -> None:
    effect = pick(record, "effect", lambda each: ".0-" not in each["by"])
    lost = {"is": "refusal", "at": effect["at"] + 1, "reason": "LEASE_EXPIRED"}
    record.events["refusal"].append(effect | lost)
    expect_calm_at(record, effect["at"] + 1)


@breaks("outcomes")
def confirmation_by_a_frozen_component(record: Record) -> None:
    process = pick(record, "effect")["by"].rpartition("-")[0]
    record.events["hung"].append({"is": "hung", "process": process, "since": 0, "until": 1 << 61})


@breaks("accounted")
def work_before_the_heir_has_enrolled_it(record: Record) -> None:
    hide_behind_hand_overs(record, pick(record, "effect", lambda each: each["direct"])["by"])


@breaks("accounted")
def commit_before_the_heir_has_enrolled_it(record: Record) -> None:
    name = pick(record, "effect", lambda each: not each["direct"])["by"]
    record.events["effect"] = [each for each in record.events["effect"] if each["by"] != name or not each["direct"]]
    hide_behind_hand_overs(record, name)


@breaks("accounted", needs="stacks")
def landing_before_the_heir_has_enrolled_it(record: Record) -> None:
    route = pick(record, "landing", lambda each: each["route"].endswith("java/file"))["route"]
    hide_behind_hand_overs(record, route.partition("/")[0])


def hide_behind_hand_overs(record: Record, name: str) -> None:
    """The hand-overs leave the component's absence from the receipts excused, but not its work."""
    for registry in record.events["registry"]:
        registry["components"] = [
            member | {"name": "another"} if member["name"] == name else member
            for member in registry["components"]
        ]
    for at in range(record.start["at"], record.events["end"][0]["at"], 1_000_000):
        record.events["hand-over"].append({"is": "hand-over", "hosts": name.rpartition(".")[0], "at": at})


@breaks("members", needs="add-node")
def new_member_that_is_forgotten(record: Record) -> None:
    status, added = record.events["status"][0], record.events["add-node"][-1]["node"]
    status["nodes"] = [node for node in status["nodes"] if node["name"] != added]


@breaks("members", needs="remove-node")
def removed_member_that_comes_back(record: Record) -> None:
    record.events["status"][0]["nodes"].append({"name": record.events["remove-node"][0]["node"]})


@breaks("recovers", needs="add-node")
def member_that_cannot_be_added(record: Record) -> None:
    record.events["add-node"][-1]["exit"] = 1


@breaks("upgrade", needs="upgraded")
def old_receipt_in_a_new_format(record: Record) -> None:
    record.receipts[1] |= {"format": 3, "open_work": []}


@breaks("upgrade", needs="upgraded")
def node_that_stays_old(record: Record) -> None:
    record.events["copy"][-1]["lists_restores"] = False


@breaks("upgrade", needs="upgraded")
def log_that_names_no_more_work(record: Record) -> None:
    for receipt in record.receipts.values():
        receipt["format"] = 2


@breaks("stable", needs="upgraded")
def receipt_that_the_upgrade_changed(record: Record) -> None:
    record.receipts[min(seen["id"] for seen in record.events["seen"] if seen["whole"])]["whole"] = "another"


@breaks("deadline", needs="upgraded")
def old_ticket_that_the_upgrade_revives(record: Record) -> None:
    ticket = next(
        ticket
        for ticket, (key, epoch) in record.tickets.items()
        if any(record.sent.get(i, NEVER) < record.start["at"] + 3e6 for i in record.covering(key)[epoch:])
    )
    record.events["effect"].append(record.events["effect"][-1] | {"ticket": ticket})


@breaks("ended", needs="upgraded")
def new_receipt_without_its_count(record: Record) -> None:
    del record.receipts[max(record.receipts)]["ended"]
