"""False lists of the affected."""

from judge.record import Record

from .planting import breaks, pick


@breaks("lists")
def patient_who_was_left_off_a_list(record: Record) -> None:
    pick(record, "list")["grants"].pop()


@breaks("lists")
def stranger_on_a_list(record: Record) -> None:
    pick(record, "list")["grants"][0]["patient"] = "stranger"


@breaks("lists")
def statement_of_another_list(record: Record) -> None:
    record.events["list"][0]["note"] = record.events["list"][-1]["note"]
