"""No effect outlives its epoch's deadline or receipt, and refusals are true."""

from collections import defaultdict
from collections.abc import Iterator
from fnmatch import fnmatchcase
from itertools import accumulate

from .record import NEVER, REASONS, WALL_SLACK_US, Json, Key, Record, Violation

PROMISED_US = 5_000_000


class Earliest:
    """For a ticket, the earliest of some time over all the revokes that make it stale."""

    def __init__(self, record: Record, times: dict[int, int]) -> None:
        self._record = record
        self._times = times
        self._from_epoch: dict[Key, list[int]] = {}

    def of(self, ticket: str) -> int:
        key, epoch = self._record.tickets[ticket]
        if key not in self._from_epoch:
            times = [self._times.get(i, NEVER) for i in reversed(self._record.covering(key))]
            self._from_epoch[key] = list(accumulate(times, lambda a, b: min(a, b)))[::-1]
        return self._from_epoch[key][epoch] if epoch < len(self._from_epoch[key]) else NEVER

    def of_hold(self, ticket: str) -> int:
        """The same time for the hold of its withdrawal, if that was not lifted before the revoke."""
        state = self._record.tickets[ticket]
        hold = self._record.held.get(state, 0) or self._record.held_until_revoked.get(state, 0)
        return self._times.get(hold, NEVER)


def seen_complete(record: Record) -> dict[int, int]:
    """When a client first knew each receipt to be complete."""
    sightings = [(seen["got"], seen["id"]) for seen in record.events["seen"] if seen["whole"]]
    for each in record.events["range"]:
        if each["complete"]:
            sightings += [(each["got"], i) for i in range(each["first"], each["last"] + 1)]
    return {i: got for got, i in sorted(sightings, reverse=True)}


def accepted_by(record: Record) -> dict[int, int]:
    """A revoke whose own answer was lost was still accepted before any later one was answered."""
    ids = sorted(record.receipts, reverse=True)
    return dict(zip(ids, accumulate((record.accepted.get(i, NEVER) for i in ids), min)))


def sent_at(record: Record) -> Earliest:
    """Until then a ticket is certainly current."""
    return Earliest(record, {i: record.sent.get(i, 0) for i in record.receipts})


def bound_us(record: Record) -> int:
    return min(PROMISED_US, int(record.events["status"][0]["bound_millis"]) * 1000)


def limits(record: Record) -> dict[str, Earliest]:
    """By promise, the last moment for an effect under a ticket."""
    bound = bound_us(record)
    last_stale = {
        i: record.local(receipt["last_stale"]) + WALL_SLACK_US
        for i, receipt in record.receipts.items()
    }
    return {
        "deadline": Earliest(record, {i: at + bound for i, at in accepted_by(record).items()}),
        "stopped": Earliest(record, seen_complete(record)),
        "last-stale": Earliest(record, last_stale),
    }


def in_time(record: Record) -> Iterator[Violation]:
    each_limit = limits(record)
    for effect in record.effects:
        for promise, limit in each_limit.items():
            late_us = effect["at"] - min(limit.of(effect["ticket"]), limit.of_hold(effect["ticket"]))
            if late_us > 0:
                state = record.tickets[effect["ticket"]]
                yield Violation(promise, f"{effect} on {state} was {late_us} us late")


def refusals_true(record: Record) -> Iterator[Violation]:
    sent = sent_at(record)
    for refusal in record.refusals:
        if refusal["reason"] not in ("REVOKED", "LEASE_EXPIRED"):
            yield Violation("refusals", f"{refusal} has no stated reason")
        elif refusal["reason"] == "REVOKED" and sent.of(refusal["ticket"]) > refusal["at"]:
            yield Violation("refusals", f"{refusal} calls a current ticket revoked")


def forgeries_fail(record: Record) -> Iterator[Violation]:
    """A ticket that the log never issued does nothing, and does not block its queue for ever."""
    for effect in record.events["effect"]:
        if effect["ticket"] in record.forged:
            yield Violation("forgeries", f"{effect} ran under a ticket that was never issued")
    reasons: dict[int, set[str]] = defaultdict(set)
    for refusal in record.events["refusal"]:
        if refusal["ticket"] in record.forged:
            reasons[record.forged[refusal["ticket"]]].add(refusal["reason"])
    for raised, given in reasons.items():
        if "REVOKED" not in given or given - set(REASONS.values()):
            yield Violation("forgeries", f"tickets raised by {raised} were refused as {given}")


def recovers(record: Record) -> Iterator[Violation]:
    """Refusing everything is safe, so also demand work from every host once the faults are over."""
    end = record.start["at"] + record.start["seconds"] * 1e6
    working = {host_of(effect) for effect in record.effects if effect["at"] > end}
    hosts = {host_of(each) for each in record.effects + record.refusals}
    hosts -= {each["host"] for each in record.events["withdrawn"]}
    hosts -= {h for h in hosts for step in record.events["leave"] if fnmatchcase(h, step["hosts"])}
    if not working or hosts - working:
        yield Violation("recovers", f"at the end only {working} of {hosts} did any work")


def host_of(event: Json) -> str:
    return str(event["by"]).rpartition(".")[0]


def stale_ages_us(record: Record) -> dict[str, list[int]]:
    """For each host, how long after its revoke's acceptance each effect under an older epoch was."""
    accepted = Earliest(record, accepted_by(record))
    ages: dict[str, list[int]] = defaultdict(list)
    for effect in record.effects:
        if (age := effect["at"] - accepted.of(effect["ticket"])) > 0:
            ages[host_of(effect)].append(age)
    return ages
