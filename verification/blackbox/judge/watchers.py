"""Each page of the stream has just the changes between its two cursors, and calls nothing pending complete."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate

from .lists import enders
from .record import END_DATE, NEVER, WALL_SLACK_US, Json, Record, Violation


def position(cursor: str) -> int:
    return int(cursor.split("-")[1]) if cursor else 0


def whole(record: Record) -> Iterator[Violation]:
    """Whole patients' holds are left to the reader of all apps, since no ticket shows whom they touched."""
    if not record.events["page"]:
        return
    (surely, maybe), steps = enders(record), record.holds | record.lifts
    for page in record.events["page"]:
        app, ids = page["app"], [event["receipt"] for event in page["events"]]
        needed, allowed = set(), set()
        for i in range(position(page["after"]) + 1, position(page["cursor"]) + 1):
            named = record.receipts.get(i, {}).get("target", {}).get("app")
            if not app or named == app or any(key[1] == app for key in surely[i]):
                needed.add(i)
            elif not named and (i in steps or any(key[1] == app for key in maybe[i])):
                allowed.add(i)
        what = f"the page of '{app}' after '{page['after']}'"
        if missing := needed - set(ids):
            yield Violation("stream", f"{what} lacks {min(missing)}")
        if extra := set(ids) - needed - allowed:
            yield Violation("stream", f"{what} has {min(extra)}")
        if ids != sorted(set(ids)):
            yield Violation("stream", f"{what} is out of order")


def true_to_receipts(record: Record) -> Iterator[Violation]:
    for page in record.events["page"]:
        for event in page["events"]:
            receipt = record.receipts.get(event["receipt"])
            if receipt is None:
                yield Violation("stream", f"event {event['receipt']} has no receipt")
                continue
            action = receipt.get("hold", {}).get("action")
            kind = action if action in ("hold", "lift") else "end" if receipt["requester"] == END_DATE else "revoke"
            target = ({"app": page["app"]} if page["app"] else {}) | receipt["target"]
            named = {part: event[part] for part in ("patient", "app", "scope") if part in event}
            if (event["kind"], named) != (kind, target):
                yield Violation("stream", f"{event} is not of the {kind} of {target}")


def current(record: Record) -> Iterator[Violation]:
    pages = record.events["page"]
    if not pages:
        return
    ids = sorted(record.receipts)
    sealed = (record.receipts[i].get("completed") for i in ids)
    completed = dict(zip(ids, accumulate((record.local(at["earliest"]) if at else NEVER for at in sealed), max)))
    answers = sorted((got, i) for i, got in record.accepted.items())
    highest = list(accumulate((i for _, i in answers), max, initial=0))
    for page in pages:
        through = page["complete_through"]
        if through and completed.get(through, NEVER) > page["got"] + WALL_SLACK_US:
            yield Violation("stream", f"receipts through {through} were called complete before they were")
        known = highest[bisect_left(answers, (page["sent"], 0))]
        if not page["more"] and position(page["cursor"]) < known:
            yield Violation("stream", f"the stream ended at {page['cursor']} after {known} was accepted")
    for refusal in record.events["page-refused"]:
        if 400 <= refusal["status"] < 429:
            yield Violation("stream", f"a true cursor was refused: {refusal['detail']}")


def coverage(record: Record) -> Json:
    pages, failed = record.events["page"], record.events["page-refused"]
    events = sum(len(page["events"]) for page in pages)
    return {"pages of the stream, their events, and failed calls": [len(pages), events, len(failed)]}
