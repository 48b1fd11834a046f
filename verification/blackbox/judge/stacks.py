"""No data reaches a destination after its deadline or receipt, on any route of stacks/routes.py."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from stacks import routes

from .effects import Earliest, accepted_by, limits, sent_at
from .receipts import between_agents, unregistered
from .record import NEVER, Json, Record, Violation

# No component is started again and at work this soon.
CLOSE_US = 300_000


def _routes(record: Record, kinds: tuple[str, ...]) -> set[str]:
    return routes.on([host for run in record.events["stacks"] for host in run["hosts"]], kinds)


def _late(record: Record) -> Iterator[tuple[Json, Violation]]:
    each_limit = limits(record) if record.events["landing"] else {}
    for landing in record.events["landing"]:
        for promise, limit in each_limit.items():
            late_us = landing["at"] - limit.of(landing["ticket"])
            if late_us > 0:
                state = record.tickets[landing["ticket"]]
                yield landing, Violation(promise, f"{landing} on {state} was {late_us} us late")


def in_time(record: Record) -> Iterator[Violation]:
    """An observer that finds nothing late on an unguarded route could not find it on any."""
    unguarded, found = _routes(record, routes.UNGUARDED), set()
    for landing, violation in _late(record):
        found.add(landing["route"])
        if landing["route"] not in unguarded:
            yield violation
    for route in unguarded - found:
        yield Violation("observed", f"nothing was seen to be late on {route}")


def exercised(record: Record) -> Iterator[Violation]:
    end = record.start["at"] + record.start["seconds"] * 1e6
    working = {landing["route"] for landing in record.events["landing"] if landing["at"] > end}
    for route in _routes(record, routes.ASKED + routes.QUEUED) - working:
        yield Violation("recovers", f"at the end {route} did no work")
    accepted = Earliest(record, accepted_by(record))
    tried = {each["route"] for each in record.events["landing"] if accepted.of(each["ticket"]) != NEVER}
    for route in _routes(record, routes.ASKED + routes.QUEUED) - tried:
        yield Violation("observed", f"no grant that {route} used was revoked")
    refusing = {refusal["route"] for refusal in record.events["route-refusal"]}
    for route in _routes(record, routes.ASKED) - refusing:
        yield Violation("observed", f"{route} was never refused")


def refusals_true(record: Record) -> Iterator[Violation]:
    """So a patient who disconnects one app stops no other."""
    sent = sent_at(record)
    for refusal in record.events["route-refusal"]:
        if refusal["reason"] == "REVOKED" and min(map(sent.of, refusal["tickets"])) > refusal["at"]:
            yield Violation("refusals", f"{refusal} calls current tickets revoked")


def accounted(record: Record) -> Iterator[Violation]:
    """A component whose data landed just before a revoke and just after it is on its receipt."""
    unguarded = _routes(record, routes.UNGUARDED)
    work: dict[str, list[int]] = defaultdict(list)
    landings = [
        (each["route"].partition("/")[0], each) for each in record.events["landing"] if each["route"] not in unguarded
    ]
    yield from unregistered(record, landings)
    for name, landing in sorted(landings, key=lambda each: int(each[1]["at"])):
        work[name].append(landing["at"])
    for i, sent in record.sent.items() if work else ():
        accepted = record.accepted[i]
        for name in work.keys() - {member["name"] for member in record.members(i)}:
            spans = ((sent - CLOSE_US, sent), (accepted, sent + CLOSE_US))
            busy = all(bisect_left(work[name], a) < bisect_left(work[name], b) for a, b in spans)
            if busy and not between_agents(record, name, sent):
                yield Violation("accounted", f"{name} is missing from receipt {i}")


def coverage(record: Record) -> Json:
    if not record.events["stacks"]:
        return {}
    accepted = Earliest(record, accepted_by(record))
    ages: dict[str, list[int]] = defaultdict(list)
    for landing in record.events["landing"]:
        if (at := accepted.of(landing["ticket"])) != NEVER:
            ages[_way(landing)].append(landing["at"] - at)
    refusals = Counter((_way(each), each["reason"]) for each in record.events["route-refusal"])
    return {
        "by route: revoked tickets used; of those, within 0.1 s of acceptance or after it; "
        "latest, ms; refusals as revoked; as lease expired": {
            way: [len(each), sum(age > -100_000 for age in each), max(each) // 1000]
            + [refusals[way, "REVOKED"], refusals[way, "LEASE_EXPIRED"]]
            for way, each in sorted(ages.items())
        },
        "other failures by route": Counter(
            f"{_way(each)} {each['cause']}" for each in record.events["route-failure"]
        ),
        "commits and records delayed": record.events["stacks"][0]["delayed"],
        "revokes by command": sum("command" in call for call in record.events["revoke"]),
        "commands repeated": len(record.events["command-failed"]),
    }


def _way(event: Json) -> str:
    return str(event["route"]).rpartition(".")[2]
