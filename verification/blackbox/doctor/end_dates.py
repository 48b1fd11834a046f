"""Ends that come early, late, twice or never."""

from judge.record import END_DATE, Json, Record, key_of

from .planting import breaks, pick


def ended(record: Record) -> Json:
    """A grant that was revoked at an end which was not moved. Its caller may have had no answer."""
    revoked = {key_of(record.receipts[i]["target"]) for i in record.by_end_date}
    return pick(
        record,
        "dated",
        lambda each: key_of(each["asked"]) in revoked and each.get("change", {}).get("kind", "later") == "later",
    )


@breaks("end-dates", needs="dated")
def revoke_before_the_end(record: Record) -> None:
    dated = ended(record)
    dated.pop("change", None)
    dated["ends"] = "2100-01-01T00:00:00.000Z"


@breaks("end-dates", needs="dated")
def end_that_never_comes(record: Record) -> None:
    dated = ended(record)
    record.events["dated"].append(dated | {"asked": dated["asked"] | {"patient": "another"}, "status": 200})


@breaks("end-dates", needs="dated")
def end_of_a_grant_that_had_none(record: Record) -> None:
    pick(record, "receipt", lambda each: each["target"].get("app") == "a0")["requester"] = END_DATE


@breaks("end-dates", needs="dated")
def old_request_that_puts_the_end_off(record: Record) -> None:
    later = "2100-01-01T00:00:00.000Z"
    ended(record)["change"] = {"kind": "later", "ends": later, "status": 200, "said": later}


@breaks("end-dates", needs="dated")
def work_past_the_end_and_the_bound(record: Record) -> None:
    dated = ended(record)
    for receipt in record.events["receipt"]:
        receipt["accepted"]["earliest"] = receipt["accepted"]["latest"]
    answer = {"asked": dated["asked"], "epoch": 0, "ticket": "of the dated grant"}
    record.events["lookup"].append(pick(record, "lookup", lambda each: "ticket" in each) | answer)
    late = {"ticket": answer["ticket"], "at": max(record.ends(dated)) + 4_600_001}
    record.events["effect"].append(pick(record, "effect") | late)
