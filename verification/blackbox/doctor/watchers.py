"""False pages of the stream of changes."""

from judge.record import Json, Record
from judge.watchers import position

from .planting import breaks, pick


def _of_all_apps(record: Record) -> Json:
    return pick(record, "page", lambda page: not page["app"] and len(page["events"]) > 1)


@breaks("stream", needs="page")
def change_that_a_reader_never_got(record: Record) -> None:
    _of_all_apps(record)["events"].pop(0)


@breaks("stream", needs="page")
def changes_out_of_order(record: Record) -> None:
    _of_all_apps(record)["events"].reverse()


@breaks("stream", needs="page")
def revoke_that_was_sent_as_a_hold(record: Record) -> None:
    page = pick(record, "page", lambda page: any(event["kind"] == "revoke" for event in page["events"]))
    next(event for event in page["events"] if event["kind"] == "revoke")["kind"] = "hold"


@breaks("stream", needs="page")
def whole_patient_that_her_app_never_heard_of(record: Record) -> None:
    for page in record.events["page"]:
        page["events"] = [event for event in page["events"] if not event.get("whole_patient")]


@breaks("stream", needs="page")
def reader_who_got_every_app(record: Record) -> None:
    _of_all_apps(record)["app"] = "stranger"


@breaks("stream", needs="page")
def completeness_mark_that_ran_ahead(record: Record) -> None:
    record.events["page"][0]["complete_through"] = max(record.receipts)


@breaks("stream", needs="page")
def node_that_took_its_own_end_for_the_present(record: Record) -> None:
    page = pick(record, "page", lambda page: not page["more"] and position(page["after"]))
    page["sent"] = record.events["end"][0]["at"]


@breaks("stream", needs="page")
def true_cursor_that_was_called_lost(record: Record) -> None:
    record.events["page-refused"].append({"is": "page-refused", "app": "", "status": 410, "detail": "gone"})
