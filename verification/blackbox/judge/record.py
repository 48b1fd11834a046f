"""A record, and the order of revokes that its final history claims."""

import json
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
Key = tuple[str, str, str]
NEVER = 1 << 62
# How far the recorder's clocks may move apart in a run, or from those that a receipt relies on.
WALL_SLACK_US = 100_000
END_DATE = "(end date)"
REASONS = {"R": "REVOKED", "L": "LEASE_EXPIRED"}


class Violation(NamedTuple):
    promise: str
    detail: str


def key_of(target: Json) -> Key:
    return target.get("patient", ""), target.get("app", ""), target.get("scope", "")


def read(directory: Path) -> list[Json]:
    events = []
    for file in sorted(directory.glob("*.jsonl")):
        with file.open() as lines:
            events += [json.loads(line) for line in lines]
    return events


class Record:
    def __init__(self, events: Iterable[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self.events[event["is"]].append(event)
        for kind in ("start", "end", "status", "receipt", "verified"):
            if not self.events[kind]:
                raise ValueError(f"the record is incomplete: it has no '{kind}' line")
        self.start = self.events["start"][0]
        if self.start["format"] != 7:
            raise ValueError(f"the record has format {self.start['format']}, and not 7")
        self._check_time_base()
        self.receipts = {receipt["id"]: receipt for receipt in self.events["receipt"]}
        self.holds = {i for i, each in self.receipts.items() if each.get("hold", {}).get("action") == "hold"}
        self.lifts = {i for i, each in self.receipts.items() if each.get("hold", {}).get("action") == "lift"}
        self._ids: dict[Key, list[int]] = defaultdict(list)
        for receipt_id, receipt in sorted(self.receipts.items()):
            if receipt_id not in self.holds and receipt_id not in self.lifts:
                self._ids[key_of(receipt["target"])].append(receipt_id)
        self._registries = {each["version"]: each["components"] for each in self.events["registry"]}
        self._covering: dict[Key, list[int]] = {}
        self.attempts: dict[str, list[Json]] = defaultdict(list)
        for attempt in self.events["revoke"]:
            self.attempts[attempt["key"]].append(attempt)
        self.sent: dict[int, int] = {}
        self.accepted: dict[int, int] = {}
        self._time_revokes()
        self.dated = {key_of(each["asked"]): each for each in self.events["dated"]}
        self.by_end_date = [i for i, each in self.receipts.items() if each["requester"] == END_DATE]
        self.held: dict[tuple[Key, int], int] = {}
        self.held_until_revoked: dict[tuple[Key, int], int] = {}
        self.by_consent = self._time_consents()
        self._time_end_dates()
        self.reads = [
            call for call in self.events["grant"] + self.events["lookup"] if "epoch" in call
        ]
        self.tickets = {
            call["ticket"]: (key_of(call["asked"]), call["epoch"])
            for call in self.reads
            if "ticket" in call
        }
        self.cohorts = {cohort["round"]: cohort for cohort in self.events["cohort"]}
        for cohort in self.cohorts.values():
            for asked, ticket in zip(cohort["asked"], cohort["tickets"]):
                self.tickets[ticket] = key_of(asked), asked["epoch"]
        self.forged = {each["ticket"]: each["raised"] for each in self.events["forged"]}
        self.effects = [e for e in self.events["effect"] if e["ticket"] not in self.forged]
        self.refusals = [e for e in self.events["refusal"] if e["ticket"] not in self.forged]
        self._spell_out_sweeps()

    def _spell_out_sweeps(self) -> None:
        """Each effect came after its sweep's stamp, and each refusal before its report."""
        rounds = {order["order"]: order["round"] for order in self.events["order"]}
        for sweep in self.events["sweep"]:
            tickets = self.cohorts[rounds[sweep["order"]]]["tickets"]
            for i, outcome in enumerate(sweep["outcomes"], sweep["first"]):
                tried = {"by": sweep["by"], "ticket": tickets[i]}
                if outcome == "E":
                    self.effects.append(tried | {"at": sweep["since"], "direct": True})
                else:
                    self.refusals.append(tried | {"at": sweep["at"], "reason": REASONS[outcome]})

    def _check_time_base(self) -> None:
        spans = [
            self.events["end"][0][clock] - self.start[clock] for clock in ("at", "wall", "raw")
        ]
        if max(spans) - min(spans) > WALL_SLACK_US // 2:
            raise ValueError(f"the recorder's own clocks were upset: they counted {spans} us")

    def _time_revokes(self) -> None:
        """Each was accepted between its first attempt and its first answer."""
        for attempts in self.attempts.values():
            for answer in (attempt for attempt in attempts if attempt["status"] == 200):
                for i in range(answer["first"], answer["last"] + 1):
                    self.sent[i] = min(attempt["sent"] for attempt in attempts)
                    self.accepted[i] = min(self.accepted.get(i, NEVER), answer["got"])

    def _time_consents(self) -> set[int]:
        """A withdrawal asks for the revokes of its own app that come between its two lookups.

        If it holds its grant instead, it asks for that hold, and the next permit asks for the revoke.
        """
        ids = set()
        for step in self.events["consent"]:
            key, before, after = key_of(step["grant"]), step["before"], step["after"]
            asked = self.covering(key)[before["epoch"] : after["epoch"]]
            if step["decision"] == "withdraw" and after.get("hold", {}).get("id") in self.holds:
                self.held[key, before["epoch"]] = after["hold"]["id"]
                asked = [after["hold"]["id"]]
            elif step["decision"] == "withdraw" and step["source"] == "hapi" and asked:
                asked = asked + self._holds_of_write(step, asked[0])
            if step["decision"] == "withdraw" or (step["decision"] == "permit" and "hold" in before):
                for i in (i for i in asked if self.receipts[i]["target"].get("app") == step["grant"]["app"]):
                    self.sent[i], self.accepted[i] = step["sent"], step["got"]
                    ids.add(i)
        return ids

    def _holds_of_write(self, step: Json, revoke: int) -> list[int]:
        """Each try of a server's withdrawal may hold its grant once before the revoke, and must lift that hold."""
        key, epoch = key_of(step["grant"]), step["before"]["epoch"]
        since = self.covering(key)[epoch - 1] if epoch else 0
        lifts = {self.receipts[i]["hold"].get("closes"): i for i in self.lifts}
        own = [i for i in sorted(self.holds & lifts.keys()) if key_of(self.receipts[i]["target"]) == key]
        early = [i for i in own if since < i and lifts[i] < revoke][: step["failures"]]
        holds = (early + [i for i in own if since < i < revoke < lifts[i]])[: step["failures"] + 1]
        if lasting := [i for i in holds if lifts[i] > revoke]:
            self.held_until_revoked[key, epoch] = lasting[0]
        return holds + [lifts[i] for i in holds]

    def _time_end_dates(self) -> None:
        """Each counts as sent at its grant's end, and was accepted before any later revoke."""
        for i in self.by_end_date:
            if dated := self.dated.get(key_of(self.receipts[i]["target"])):
                self.sent[i] = min(self.ends(dated)) - WALL_SLACK_US
        answered = NEVER
        for i in sorted(self.sent, reverse=True):
            answered = min(answered, self.accepted.get(i, NEVER))
            if answered != NEVER:
                self.accepted.setdefault(i, answered)

    def ends(self, dated: Json) -> set[int]:
        """The ends that a grant may have, by the rules for a second request and its answer."""
        first, change = self.local(dated["ends"]), dated.get("change")
        if not change or change["kind"] == "later":
            return {first}
        in_time = change["status"] == 200 and change["got"] < first - WALL_SLACK_US
        return {self.local(change["ends"])} | (set() if in_time else {first})

    def covering(self, key: Key) -> list[int]:
        """The revokes that cover a grant, in order. The one at index e ends its epoch e.

        A wider target's epoch counts only the revokes of that very target.
        """
        if key not in self._covering:
            patient, app, scope = key
            wider = {key, (patient, app, ""), (patient, "", ""), ("", app, "")} if scope else {key}
            self._covering[key] = sorted(i for each in wider for i in self._ids.get(each, []))
        return self._covering[key]

    def members(self, receipt_id: int) -> list[Json]:
        """The components of a receipt's registry version."""
        version = self.receipts.get(receipt_id, {}).get("registry_version")
        return list(self._registries.get(version, []))

    def local(self, time: str) -> int:
        """A receipt's time on the recorder's monotonic clock."""
        wall = round(datetime.fromisoformat(time).timestamp() * 1e6)
        return int(wall - self.start["wall"] + self.start["at"])
