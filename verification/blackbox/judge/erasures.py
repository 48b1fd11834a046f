"""A report of erasure shows the owner's standing statement, and nothing that was refused or voided."""

from collections.abc import Iterator

from .record import Json, Record, Violation

STORE, SILENT = "lake", "never-stated"


def refused(record: Record) -> Iterator[Violation]:
    for said in record.events["erasure-statement"]:
        if said["status"] == 200 and not said["rightful"]:
            yield Violation("erasure", f"{said} was accepted")
    for reset in record.events["erasure-reset"]:
        if reset["generations"][1] <= reset["generations"][0]:
            yield Violation("erasure", f"a reset left the store in generation {reset['generations'][1]}")
    for each in record.events["erasure-verified"]:
        if each["exit"] != (0 if each["genuine"] else 1):
            yield Violation("erasure", f"a verifier gave {each}")


def reported(record: Record) -> Iterator[Violation]:
    for read in record.events["erasure-report"]:
        report, (generation, later) = read["report"], read["generations"]
        stores = {store["name"]: store for store in report["stores"]}
        if stores.keys() != {STORE, SILENT} or "statement" in stores[SILENT]:
            yield Violation("erasure", f"a report has the stores {report['stores']}")
            continue
        for store in stores.values():
            if store["state"] != _state(store, report):
                yield Violation("erasure", f"{store} is {_state(store, report)} through {report['through']}")
        if generation == later:
            made = [s for s in record.events["erasure-statement"] if s["rightful"] and s["generation"] == generation]
            yield from _standing(stores[STORE].get("statement"), made, read)


def _standing(shown: Json | None, made: list[Json], read: Json) -> Iterator[Violation]:
    if shown and not any((s["through"], s["kept"]) == (shown["through"], shown["kept"]) for s in made):
        yield Violation("erasure", f"its owner has not stated {shown} since the last reset")
    saved = [s["through"] for s in made if s["status"] == 200 and s["got"] < read["sent"]]
    if saved and (not shown or shown["through"] < min(max(saved), read["report"]["through"])):
        yield Violation("erasure", f"the statement through {max(saved)} is lost: the report has {shown}")


def _state(store: Json, report: Json) -> str:
    said = store.get("statement")
    if said and said["through"] >= report["through"]:
        return "exceptions" if said["kept"] or said["exceptions"] else "erased"
    return "overdue" if "due" in store and report["at"] > store["due"] else "pending"


def coverage(record: Record) -> Json:
    kinds = ("erasure-statement", "erasure-reset", "erasure-report")
    return {"statements of erasure, resets and reports": [len(record.events[kind]) for kind in kinds]}
