"""A restore keeps the backup's receipts, brings back no access, and leaves a cluster that works."""

from collections import Counter
from collections.abc import Iterator

from .effects import host_of
from .record import Json, Record, Violation

EPOCHS_RISE = 10_000_000


def keeps_receipts(record: Record) -> Iterator[Violation]:
    for history in record.events["restored-history"]:
        asked = record.events["back-up"][-1]["sent"]
        served = dict(history["receipts"])
        if lost := [i for i, at in record.accepted.items() if at < asked and i not in served]:
            yield Violation("restore", f"{history['node']} lacks {len(lost)} receipts, such as {lost[0]}")
        for i, whole in served.items():
            if whole != record.receipts.get(i, {}).get("whole"):
                yield Violation("restore", f"{history['node']} serves another receipt {i}")
    for run in record.events["restored-verified"]:
        if run["exit"] != 0:
            yield Violation("restore", "its receipts do not verify with the same key")
    for revoke in record.events["restored-revoke"]:
        if revoke["first"] <= max(record.receipts):
            yield Violation("restore", f"the id {revoke['first']} was used again")


def ends_access(record: Record) -> Iterator[Violation]:
    events = record.events
    for lookups in events["restored-lookups"]:
        for state in lookups["states"]:
            if "ticket" in state or state["epoch"] < EPOCHS_RISE:
                yield Violation("restore", f"{lookups['node']} has a former grant as {state}")
    for replay in events["restored-replay"]:
        if replay["granted"]:
            yield Violation("restore", f"the delayed grant {replay['asked']} won")
    for use in events["restored-token"]:
        if use["status"] != 401:
            yield Violation("restore", f"a former token got {use}")
    for revoke in events["restored-revoke"]:
        for effect in events["restored-effect"]:
            if effect["ticket"] not in revoke["tickets"]:
                yield Violation("restore", f"{effect} ran under a former ticket")
            elif effect["at"] > revoke["got"]:
                yield Violation("stopped", f"{effect} came after its receipt, in the restored cluster")


def serves_again(record: Record) -> Iterator[Violation]:
    if record.events["restored-history"]:
        hosts = {host_of(effect) for effect in record.effects}
        working = {host_of(effect) for effect in record.events["restored-effect"]}
        told = {host_of(each) for each in record.events["restored-refusal"] if each["reason"] == "FOREIGN"}
        if not record.events["restored-revoke"] or hosts - (working & told):
            yield Violation("restore", f"of {hosts}, {working} worked and {told} knew a former ticket")


def coverage(record: Record) -> Json:
    return {
        "receipts served after the restore": [len(h["receipts"]) for h in record.events["restored-history"]],
        "effects after the restore": len(record.events["restored-effect"]),
        "refusals after the restore": Counter(each["reason"] for each in record.events["restored-refusal"]),
    }
