"""Valid rows, jobs and grants that go missing, and pages and consents that bring back what has ended."""

from judge.effects import limits, sent_at
from judge.record import NEVER, Json, Record

from .operations import expect_calm_at
from .planting import breaks, pick


def page(record: Record, way: str = "results", rows: int = 1) -> Json:
    """One whose rows were neither being revoked nor in doubt."""
    sent = sent_at(record)

    def is_settled(read: Json) -> bool:
        writes = [each for each in record.events["row-write"] if each["ward"] == read["ward"]]
        last = {write["slot"]: write for write in writes if write["sent"] < read["sent"]}
        shown = [last[slot] for slot, _ in read.get("rows", [])]
        return len(shown) >= rows and all(w["status"] == 200 and sent.of(w["ticket"]) > read["got"] for w in shown)

    return pick(record, "row-read", lambda read: read["route"].endswith(way) and is_settled(read))


@breaks("whole", needs="stacks")
def page_that_is_short(record: Record) -> None:
    page(record, rows=2)["rows"].pop()


@breaks("whole", needs="stacks")
def committed_note_that_is_gone(record: Record) -> None:
    del page(record, "notes")["rows"][0]


@breaks("whole", needs="stacks")
def total_that_leaves_rows_out(record: Record) -> None:
    page(record)["total"] = 0


@breaks("pages", needs="stacks")
def upsert_that_vanishes(record: Record) -> None:
    read = page(record)
    write = pick(record, "row-write") | {"ward": read["ward"], "slot": read["rows"][0][0], "version": -1}
    record.events["row-write"].append(write | {"sent": read["sent"] - 1, "status": 200})


@breaks("pages", needs="stacks")
def revoked_row_on_a_page(record: Record) -> None:
    stopped, read = limits(record)["stopped"], page(record)
    ticket = next(ticket for ticket in record.tickets if stopped.of(ticket) < read["sent"])
    for write in record.events["row-write"]:
        if [write["ward"], write["slot"], write["version"]] == [read["ward"], *read["rows"][0]]:
            write["ticket"] = ticket


@breaks("pages", needs="stacks")
def total_that_counts_revoked_rows(record: Record) -> None:
    page(record)["total"] = len(record.events["row-write"])


@breaks("refusals", needs="stacks")
def valid_read_that_is_called_revoked(record: Record) -> None:
    page(record, "notes")["status"] = 403


@breaks("bystanders", needs="stacks")
def valid_read_that_fails_with_no_fault(record: Record) -> None:
    read = page(record)
    read.update(status=500, got=read["sent"] + 1)
    expect_calm_at(record, read["sent"])
    record.events["expect-calm"][0]["words"] = ["0.000003"]


@breaks("whole", needs="stacks")
def write_that_returned_and_never_landed(record: Record) -> None:
    sent = sent_at(record)
    job = pick(record, "done", lambda job: job["at"] < min(record.events["stacks"][0]["until"], sent.of(job["ticket"])))
    pick(record, "landing", lambda each: all(each[key] == job[key] for key in ("route", "ticket")))["seen"] = 0


@breaks("whole", needs="stacks")
def job_that_a_listener_passes_over(record: Record) -> None:
    sent = sent_at(record)
    imports = pick(record, "imports", lambda each: sent.of(each["ticket"]) == NEVER)
    imports["queued"] = min(imports["stored"].values()) + 1


@breaks("consents")
def permit_that_grants_nothing(record: Record) -> None:
    del pick(record, "consent", lambda step: step["decision"] == "permit")["after"]["ticket"]


@breaks("consents")
def grant_that_outlives_its_withdrawal(record: Record) -> None:
    pick(record, "consent", lambda step: step["decision"] == "withdraw" and step["source"] == "hapi")["at_once"] = False


@breaks("consents")
def old_version_that_undoes_a_withdrawal(record: Record) -> None:
    step = pick(record, "consent", lambda step: step["decision"] == "repeat" and "ticket" not in step["after"])
    step["after"]["ticket"] = "revived"


@breaks("consents")
def new_consent_that_revives_a_held_ticket(record: Record) -> None:
    step = pick(record, "consent", lambda step: step["decision"] == "permit")
    step["before"] = {"epoch": step["after"]["epoch"], "hold": {"id": 1}}


@breaks("consents")
def whole_export_that_only_holds(record: Record) -> None:
    step = pick(record, "consent", lambda step: step["decision"] == "withdraw" and step["source"] == "files")
    step["after"]["hold"] = {"id": 1}


@breaks("once")
def withdrawal_that_ends_other_apps_too(record: Record) -> None:
    del record.receipts[min(record.by_consent)]["target"]["app"]
    record.receipts[min(record.by_consent)]["target"].pop("scope", None)
