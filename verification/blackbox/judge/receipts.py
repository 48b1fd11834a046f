"""Receipts are complete, true and stable, and their proofs hold."""

import base64
import hashlib
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from fnmatch import fnmatchcase
from itertools import accumulate

from .effects import seen_complete
from .record import NEVER, WALL_SLACK_US, Json, Record, Violation

# A lease outlasts this, so work on both sides of a revoke and so near it means a place on its list.
NEAR_US = 1_000_000
# An agent that stops in order gives its lease back within this, and its heir then enrols anew.
HAND_OVER_US = 7_000_000


def stable(record: Record) -> Iterator[Violation]:
    for seen in record.events["seen"] + record.events["full"]:
        final = record.receipts.get(seen["id"], {})
        if seen["fixed"] != final.get("fixed") or seen["whole"] not in (None, final.get("whole")):
            yield Violation("stable", f"receipt {seen['id']} changed")
    if len({copy["digest"] for copy in record.events["copy"]}) != 1:
        yield Violation("stable", f"the nodes' histories differ: {record.events['copy']}")


def times_true(record: Record) -> Iterator[Violation]:
    complete = seen_complete(record)
    for i, receipt in record.receipts.items():
        sent, accepted = record.sent.get(i, 0), record.accepted.get(i, NEVER)
        latest = {"requested": accepted, "accepted": accepted, "completed": complete.get(i, NEVER)}
        for field in latest.keys() & receipt.keys():
            early, late = (record.local(receipt[field][edge]) for edge in ("earliest", "latest"))
            if late < sent - WALL_SLACK_US or early > latest[field] + WALL_SLACK_US:
                detail = f"{early} to {late}, outside {sent} to {latest[field]}"
                yield Violation("times", f"receipt {i} has '{field}' at {detail}")


def last_stale_follows(record: Record) -> Iterator[Violation]:
    """Any late enough time would be true, so also hold it to its published rule."""
    for i, receipt in record.receipts.items():
        deadline = record.local(receipt["accepted"]["latest"]) + receipt["bound_millis"] * 1000
        completed = (
            record.local(receipt["completed"]["latest"]) if "completed" in receipt else NEVER
        )
        if abs(record.local(receipt["last_stale"]) - min(deadline, completed)) > 1:
            yield Violation("last-stale", f"receipt {i}'s does not follow from its other times")


def outcomes(receipt: Json, members: list[Json]) -> dict[int, str]:
    expired = {host["table"] for host in receipt["expired_hosts"]}
    return {
        member["number"]: receipt["fenced"].get(str(member["number"]))
        or ("lease_expired" if member["table"] in expired else "blocked_at_host")
        for member in members
    }


def formats_of(receipt: Json) -> tuple[int, ...]:
    """Only a hold or its lift can have work that was freed."""
    if any("lifted_by" in work for work in receipt.get("open_work", ())):
        return (5,) if receipt.get("hold", {}).get("action") in ("hold", "lift") else ()
    return (4,) if "hold" in receipt else (2, 3)


def accounted(record: Record) -> Iterator[Violation]:
    """A host answers without asking its components, so no receipt may call one acknowledged."""
    fulls = {full["id"]: full["components"] for full in record.events["full"]}
    witness, complete = Witness(record), seen_complete(record)
    for i, receipt in record.receipts.items():
        members = record.members(i)
        said = outcomes(receipt, members)
        answered = list(said.values()).count("acknowledged")
        counts = {"total": len(said), "acknowledged": answered, "fenced": len(said) - answered, "pending": 0}
        counts["blocked"] = list(said.values()).count("blocked_at_host")
        guarded = all(member["enforcement"] in ("kernel-timer", "receiver-gated") for member in members)
        if receipt.get("fully_guarded", True) != guarded:
            yield Violation("accounted", f"receipt {i} is wrong about whether all were fully guarded")
        if receipt["state"] != "complete":
            yield Violation("recovers", f"receipt {i} never completed")
        elif {"blocked": 0} | receipt["counts"] != counts:
            yield Violation("accounted", f"receipt {i} has the counts {receipt['counts']}")
        elif receipt["format"] not in formats_of(receipt):
            yield Violation("accounted", f"receipt {i} says more than its format can")
        elif i in fulls and said != {c["number"]: c.get("cause", c["outcome"]) for c in fulls[i]}:
            yield Violation("accounted", f"receipt {i} differs in its full form")
        elif i in record.sent:
            named = [(member["name"], said[member["number"]]) for member in members]
            yield from witness.contradict(i, named, complete.get(i, NEVER))
            yield from witness.miss(i, {member["name"] for member in members})


def registered_at_work(record: Record) -> Iterator[Violation]:
    return unregistered(record, [(effect["by"], effect) for effect in record.events["effect"]])


def unregistered(record: Record, work: list[tuple[str, Json]]) -> Iterator[Violation]:
    """No component's work lands while the receipts on both sides of that moment lack it.

    This makes no allowance for a hand-over, and so covers what `between_agents` excuses.
    """
    ids = sorted(record.accepted.keys() & record.receipts.keys())
    accepted_by = list(accumulate((record.accepted[i] for i in reversed(ids)), min))[::-1]
    sent_by = list(accumulate((record.sent[i] for i in ids), max))
    versions = [record.receipts[i]["registry_version"] for i in ids]
    names = {v: {m["name"] for m in record.members(i)} for v, i in dict(zip(versions, ids)).items()}
    for name, effect in work:
        before, after = bisect_left(accepted_by, effect["at"]) - 1, bisect_right(sent_by, effect["at"])
        if before >= 0 and after < len(ids):
            between = range(versions[before], versions[after] + 1)
            if all(v in names and name not in names[v] for v in between):
                yield Violation("accounted", f"{effect} is in no receipt from {ids[before]} to {ids[after]}")


def between_agents(record: Record, name: str, at: int) -> bool:
    return any(
        fnmatchcase(name.rpartition(".")[0], each["hosts"])
        and -NEAR_US < at - each["at"] < HAND_OVER_US
        for each in record.events["hand-over"]
    )


class Witness:
    """What the sink knows of each component's life."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._ended = {end["by"]: end["at"] for end in reversed(record.events["ended"])}
        self._spells: dict[str, list[Json]] = defaultdict(list)
        for spell in record.events["hung"]:
            self._spells[spell["process"]].append(spell)
        self._work: dict[str, list[int]] = defaultdict(list)
        for effect in record.effects:
            if effect["direct"]:
                self._work[effect["by"]].append(effect["at"])
        self._by_second: dict[int, set[str]] = defaultdict(set)
        for name, times in self._work.items():
            times.sort()
            for at in times:
                self._by_second[at // 1_000_000].add(name)

    def contradict(self, i: int, said: list[tuple[str, str]], by: int) -> Iterator[Violation]:
        """Holds what was said of each component for a revoke, at `by` or earlier, to its life."""
        sent = self._record.sent[i]
        for name, outcome in said:
            if outcome == "acknowledged" and self._ended.get(name, NEVER) < sent - NEAR_US // 10:
                yield Violation("outcomes", f"{name} acknowledged {i} after its death")
            elif outcome == "acknowledged" and self._hung(name, sent, by):
                yield Violation("outcomes", f"{name} acknowledged {i} while it was frozen")
            elif outcome in ("exited", "released") and self._worked(name, by, NEVER):
                yield Violation("outcomes", f"{name} worked after it had {outcome} for revoke {i}")

    def miss(self, i: int, listed: set[str]) -> Iterator[Violation]:
        sent, accepted = self._record.sent[i], self._record.accepted.get(i, NEVER)
        if accepted - sent < NEAR_US:
            for name in self._by_second[sent // 1_000_000] - listed:
                before = self._worked(name, sent - NEAR_US, sent)
                after = self._worked(name, accepted, accepted + NEAR_US)
                if before and after and not between_agents(self._record, name, sent):
                    yield Violation("accounted", f"{name} is missing from receipt {i}")

    def _hung(self, name: str, start: int, end: int) -> bool:
        spells = self._spells.get(name.rpartition("-")[0], [])
        return any(each["since"] < start and end < each["until"] for each in spells)

    def _worked(self, name: str, start: int, end: int) -> bool:
        times = self._work.get(name, [])
        return bisect_left(times, start) < bisect_left(times, end)


def proved(record: Record) -> Iterator[Violation]:
    for run in record.events["verified"]:
        if run["exit"] != (0 if run["genuine"] else 1):
            yield Violation("proofs", f"the verifier was wrong: {run}")
    for growth in record.events["growth"]:
        if not _extends(growth["older"], growth["newer"], growth["path"]):
            yield Violation("proofs", f"the final log does not extend {growth['older']!r}")


def _extends(older: str, newer: str, proof: list[str]) -> bool:
    """Rebuilds both roots by following the recursive definition in RFC 9162, section 2.1.4.1."""
    (old_size, old_root), (new_size, new_root) = (
        (int(note.split("\n")[1]), base64.b64decode(note.split("\n")[2])) for note in (older, newer)
    )
    path = [base64.b64decode(each) for each in proof]

    def join(left: bytes, right: bytes) -> bytes:
        return hashlib.sha256(b"\x01" + left + right).digest()

    def roots(old: int, new: int, whole: bool) -> tuple[bytes, bytes]:
        if old == new:
            root = old_root if whole else path.pop()
            return root, root
        half, sibling = 1 << (new - 1).bit_length() - 1, path.pop()
        if old <= half:
            before, after = roots(old, half, whole)
            return before, join(after, sibling)
        before, after = roots(old - half, new - half, False)
        return join(sibling, before), join(sibling, after)

    if old_size == 0 or old_size > new_size:
        return old_size == 0
    try:
        return roots(old_size, new_size, True) == (old_root, new_root) and not path
    except IndexError:
        return False
