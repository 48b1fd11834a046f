"""No valid row and no finished job goes missing, and a page holds exactly the rows that are not revoked."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from stacks import routes
from stacks.clients import ANSWERED

from .bystanders import calm_spans
from .effects import Earliest, limits, sent_at
from .record import NEVER, WALL_SLACK_US, Json, Record, Violation


class Ward:
    """For each slot, the writes that it may hold. None stands for no row."""

    def __init__(self, sent: Earliest, stopped: Earliest) -> None:
        self._sent = sent
        self._stopped = stopped
        self._slots: dict[int, list[Json | None]] = defaultdict(lambda: [None])

    def write(self, call: Json) -> None:
        """A refusal may come after the commit, from the response, unless the ticket had ended before the call."""
        if call["status"] == 200:
            self._slots[call["slot"]] = []
        if call["status"] == 200 or self._stopped.of(call["ticket"]) > call["sent"]:
            self._slots[call["slot"]].append(call)

    def may_refuse(self, call: Json) -> bool:
        """Whether the call's own grant, or that of a row which it could still meet, was being revoked."""
        met = [write["ticket"] for slot in self._slots for write in self._possible(slot, call)]
        return any(self._sent.of(ticket) < call["got"] for ticket in [call["ticket"], *met])

    def contradict(self, read: Json) -> Iterator[Violation]:
        sure = {slot for slot in self._slots if self._is_sure(slot, read)}
        possible = {slot for slot in self._slots if self._possible(slot, read)}
        shown = [slot for slot, _ in read["rows"]]
        for slot, version in read["rows"]:
            if version not in [write["version"] for write in self._possible(slot, read)]:
                yield Violation("pages", f"{read} shows slot {slot} revoked or overwritten")
        first = shown[0] if shown else NEVER
        last = shown[-1] if len(shown) == read["limit"] else NEVER
        if left_out := {slot for slot in sure if first <= slot <= last} - set(shown):
            yield Violation("whole", f"{read} lacks {left_out}")
        if sum(slot < first for slot in sure) > read["offset"] or read.get("total", NEVER) < len(sure):
            yield Violation("whole", f"{read} passes over some of {sure}")
        too_early = shown and sum(slot < first for slot in possible) < read["offset"]
        if too_early or read.get("total", 0) > len(possible) or shown != sorted(set(shown))[: read["limit"]]:
            yield Violation("pages", f"{read} counts more than {possible}")

    def _possible(self, slot: int, call: Json) -> list[Json]:
        return [each for each in self._slots.get(slot, []) if each and self._stopped.of(each["ticket"]) > call["sent"]]

    def _is_sure(self, slot: int, call: Json) -> bool:
        return all(each and self._sent.of(each["ticket"]) > call["got"] for each in self._slots[slot])


def pages_true(record: Record) -> Iterator[Violation]:
    calls = record.events["row-write"] + record.events["row-read"] + record.events["row-viewed"]
    if not calls:
        return
    sent, stopped, calm = sent_at(record), limits(record)["stopped"], calm_spans(record)
    wards: dict[str, Ward] = defaultdict(lambda: Ward(sent, stopped))
    for call in sorted(calls, key=lambda each: int(each["sent"])):
        ward = wards[call["ward"]]
        if call["status"] == 403 and not ward.may_refuse(call):
            yield Violation("refusals", f"{call} was refused under current tickets")
        if call["status"] not in (0, *ANSWERED) and any(a < call["sent"] < call["got"] < b for a, b, _ in calm):
            yield Violation("bystanders", f"{call} failed")
        if call["is"] == "row-write":
            ward.write(call)
        elif call["is"] == "row-read" and call["status"] == 200:
            yield from ward.contradict(call)
    reading = {call["route"] for call in record.events["row-read"] if call.get("rows")}
    for route in routes.on(record.events["stacks"][0]["hosts"], routes.READ_BACK) - reading:
        yield Violation("observed", f"{route} read no row")


def _finished(record: Record) -> list[Json]:
    sent = sent_at(record)
    until = max((run["until"] for run in record.events["stacks"]), default=0)
    return [job for job in record.events["done"] if job["at"] < min(until, sent.of(job["ticket"]))]


def work_lands(record: Record) -> Iterator[Violation]:
    seen = {(each["route"], each["ticket"]): each["seen"] for each in record.events["landing"]}
    for job in _finished(record):
        if seen.get((job["route"], job["ticket"]), 0) < job["since"] - WALL_SLACK_US:
            yield Violation("whole", f"{job} returned, and its data is not at its destination")


def _valid_imports(record: Record) -> list[Json]:
    sent = sent_at(record)
    return [each for each in record.events["imports"] if sent.of(each["ticket"]) == NEVER]


def queue_drains(record: Record) -> Iterator[Violation]:
    for each in _valid_imports(record):
        if min(each["stored"].values()) < each["queued"]:
            yield Violation("whole", f"a listener passed over jobs of {each}")


def coverage(record: Record) -> Json:
    calls = [call for kind in ("row-write", "row-viewed", "row-read") for call in record.events[kind]]
    return {
        "calls on rows": Counter(f"{c['route'].rpartition('.')[2]} {c['is']} {c['status']}" for c in calls),
        "rows read back": sum(len(call.get("rows", [])) for call in record.events["row-read"]),
        "valid jobs that returned": len(_finished(record)),
        "valid imports queued": sum(each["queued"] for each in _valid_imports(record)),
    }
