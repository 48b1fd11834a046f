"""Revokes are stored once and for good, and revokes, grants and lookups are linearizable."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from .effects import seen_complete
from .record import NEVER, Json, Key, Record, Violation, key_of


def stored_once(record: Record) -> Iterator[Violation]:
    owners: dict[int, str] = {}
    if skipped := len(record.events["not-begun"]):
        yield Violation("recovers", f"the load fell so far behind that {skipped} calls were not begun")
    for key, attempts in record.attempts.items():
        answers = [attempt for attempt in attempts if attempt["status"] == 200]
        if not answers:
            yield Violation("recovers", f"request {key} was never accepted")
            continue
        fresh = sum(not answer["repeated"] for answer in answers)
        if len({(answer["first"], answer["last"]) for answer in answers}) > 1 or fresh > 1:
            yield Violation("once", f"request {key} took effect twice: {answers}")
        for i, target in enumerate(answers[0]["targets"], answers[0]["first"]):
            is_anothers = i in owners or i in record.holds or i in record.lifts
            if record.receipts.get(i, {}).get("target") != target or is_anothers:
                yield Violation("durable", f"request {key} was accepted as {i}, and is not there")
            owners[i] = key
    if all(any(a["status"] == 200 for a in each) for each in record.attempts.values()):
        for i in record.receipts.keys() - owners.keys() - set(record.by_end_date) - record.by_consent:
            yield Violation("once", f"nobody asked for revoke {i}")
    if sorted(record.receipts) != list(range(1, record.events["status"][0]["position"] + 1)):
        yield Violation("durable", "the history has a gap")
    for miss in record.events["missing"]:
        yield Violation("durable", f"an accepted revoke was not found: {miss}")


def counted(record: Record) -> Iterator[Violation]:
    for i, receipt in record.receipts.items():
        revokes_nothing = i in record.holds or i in record.lifts
        epoch = 0 if revokes_nothing else bisect_right(record.covering(key_of(receipt["target"])), i)
        if receipt["epoch"] != epoch:
            yield Violation("epochs", f"receipt {i} has epoch {receipt['epoch']}, not {epoch}")


def linearizable(record: Record) -> Iterator[Violation]:
    """Gives each call the earliest position that its answer and real time allow.

    The ids already order the revokes, so a read of epoch e fits only between two known positions.
    An earlier choice never hurts a later call, so if this fails then no order exists.
    """
    calls = [*_revokes(record), *_reads(record), *_audit_reads(record)]
    batch_end = {
        i: call["last"] for call in record.events["revoke"] if call["status"] == 200
        for i in range(call["first"], call["last"])
    }  # fmt: skip
    sent_by = [0]  # When every revoke up to each position had been sent.
    for i in range(1, max(record.receipts) + 1):
        sent_by.append(max(sent_by[-1], record.sent.get(i, 0)))
    moments = [(call["sent"], False, n) for n, call in enumerate(calls)]
    moments += [(call["got"], True, n) for n, call in enumerate(calls)]
    floor = 0
    places: dict[int, int] = {}
    for _, is_answer, n in sorted(moments):
        call = calls[n]
        if is_answer:
            floor = max(floor, places.get(n, 0))
            continue
        place = max(floor, batch_end.get(call["from"], call["from"]))
        if floor > call["latest_floor"] or place > call["to"]:
            yield Violation("linearizable", f"{call} came after position {floor} was visible")
        elif place >= len(sent_by) or sent_by[place] > call["got"]:
            yield Violation("linearizable", f"{call} shows a revoke that had not been sent")
        else:
            places[n] = place


def _revokes(record: Record) -> Iterator[Json]:
    for attempts in record.attempts.values():
        for answer in [attempt for attempt in attempts if attempt["status"] == 200][:1]:
            first, last = answer["first"], answer["last"]
            times = {"sent": record.sent[first], "got": record.accepted[first]}
            yield times | {"from": last, "to": last, "latest_floor": first - 1}


def _reads(record: Record) -> Iterator[Json]:
    for call in record.reads + record.events["listed"]:
        ids, epoch = record.covering(key_of(call["asked"])), call["epoch"]
        begins = 0 if epoch == 0 else ids[epoch - 1] if epoch <= len(ids) else NEVER
        ends = ids[epoch] - 1 if epoch < len(ids) else NEVER
        yield call | {"from": begins, "to": ends, "latest_floor": ends}


def _audit_reads(record: Record) -> Iterator[Json]:
    """A receipt that is there, one that is not, and a search's last page each limit the position."""
    for call in record.events["read"]:
        if "least" in call:
            most = call.get("most", NEVER)
            yield call | {"from": call["least"], "to": most, "latest_floor": most}


def audit_reads_whole(record: Record) -> Iterator[Violation]:
    complete = seen_complete(record)
    for call in record.events["read"]:
        if call.get("skipped"):
            yield Violation("linearizable", f"{call} left a revoke out")
        elif call.get("pending") and complete.get(call["least"], NEVER) < call["sent"]:
            yield Violation("linearizable", f"{call} came after that receipt was seen complete")


def granted(record: Record) -> Iterator[Violation]:
    """An epoch has one ticket, from when it is granted and not before."""
    asked: dict[tuple[Key, int], int] = defaultdict(lambda: NEVER)
    for call in record.events["grant"]:
        expected = call["asked"]["epoch"]
        if "epoch" in call and (call["epoch"] == expected) != ("ticket" in call):
            yield Violation("grants", f"{call} ignored the epoch that it named")
        if call["status"] != 409:
            state = key_of(call["asked"]), expected
            asked[state] = min(asked[state], call["sent"])
    shown: dict[tuple[Key, int], Json] = {}
    for call in sorted(record.reads, key=lambda each: int(each["got"])):
        state = key_of(call["asked"]), call["epoch"]
        if "ticket" in call:
            ticket = shown.setdefault(state, call)["ticket"]
            if call["ticket"] != ticket or record.tickets[ticket] != state:
                yield Violation("grants", f"{call} has another epoch's ticket")
            if asked[state] > call["got"]:
                yield Violation("grants", f"{call} has a ticket that nobody had asked for")
        elif call["is"] == "lookup" and state in shown and shown[state]["got"] < call["sent"]:
            if record.sent.get(record.held.get(state, 0), NEVER) > call["got"]:
                yield Violation("grants", f"{call} lost the grant of {shown[state]}")
