"""Runs every check, and counts what the record held, so that an empty pass shows as one."""

from collections import Counter
from itertools import pairwise
from statistics import median

from . import (
    bundles,
    bystanders,
    consents,
    effects,
    end_dates,
    ended,
    epochs,
    erasures,
    lists,
    operations,
    receipts,
    restore,
    returns,
    roll_calls,
    rows,
    stacks,
    watchers,
    withdrawals,
)
from .record import Json, Record, Violation

CHECKS = (
    epochs.stored_once,
    epochs.counted,
    epochs.linearizable,
    epochs.audit_reads_whole,
    epochs.granted,
    ended.in_receipts,
    ended.in_replies,
    ended.live_again,
    lists.exact,
    lists.stated,
    watchers.whole,
    watchers.true_to_receipts,
    watchers.current,
    erasures.refused,
    erasures.reported,
    effects.in_time,
    effects.forgeries_fail,
    effects.refusals_true,
    effects.recovers,
    receipts.stable,
    receipts.times_true,
    receipts.last_stale_follows,
    receipts.accounted,
    receipts.registered_at_work,
    receipts.proved,
    roll_calls.called_once,
    roll_calls.counted,
    roll_calls.truthful,
    returns.granted,
    returns.swept,
    withdrawals.for_good,
    stacks.in_time,
    stacks.exercised,
    stacks.refusals_true,
    stacks.accounted,
    rows.pages_true,
    rows.work_lands,
    rows.queue_drains,
    consents.followed,
    bundles.whole,
    bundles.verified,
    end_dates.kept,
    bystanders.unharmed,
    operations.done,
    operations.upgraded,
    restore.keeps_receipts,
    restore.ends_access,
    restore.serves_again,
)


def violations(record: Record) -> list[Violation]:
    return [violation for check in CHECKS for violation in check(record)]


def coverage(record: Record) -> Json:
    events, ages = record.events, effects.stale_ages_us(record)
    causes = Counter(c for receipt in events["receipt"] for c in set(receipt["fenced"].values()))
    causes["expired host"] = sum(bool(receipt["expired_hosts"]) for receipt in events["receipt"])
    widths = [
        (record.local(time["latest"]) - record.local(time["earliest"])) // 1000
        for time in (receipt["accepted"] for receipt in events["receipt"])
    ]
    answers = sorted(at for i, at in record.accepted.items() if i not in record.by_consent)
    return (
        {
            "revokes": len(record.receipts),
            "revokes a second": round(len(answers) * 1e6 / max(1, answers[-1] - answers[0])),
            "calls that the recorder was too far behind to begin": len(events["not-begun"]),
            "calls by status": {
                kind: Counter(call["status"] for call in events[kind])
                for kind in ("revoke", "grant", "lookup")
            },
            "audit reads and other long reads, by status": Counter(c["status"] for c in events["read"]),
            "of those, answered after over 1 s": sum(
                call["status"] in (200, 404) and call["got"] - call["sent"] > 1e6 for call in events["read"]
            ),
            "revoke calls on streams": sum(call["streamed"] for call in events["revoke"]),
            "of those, in groups": sum("grouped" in call for call in events["revoke"]),
            "of those, through the Java client": sum("java" in call for call in events["revoke"]),
            "grants ended": sum(receipt.get("ended", 0) for receipt in events["receipt"]),
            "forged tickets": len(record.forged),
            "replayed revokes": sum(bool(call.get("repeated")) for call in events["revoke"]),
            "gaps in acceptance over 1 s, as start and length": [
                (round((a - record.start["at"]) / 1e6), round((b - a) / 1e6, 1))
                for a, b in pairwise(answers)
                if b - a > 1e6
            ],
            "terms": events["status"][0]["term"],
            "receipts seen complete by a caller": len(effects.seen_complete(record)),
            "receipts by cause": causes,
            "receipts verified": events["verified"][0]["files"],
            "checkpoints": len(events["growth"]),
            "processes": len({effect["by"] for effect in events["effect"]}),
            "effects": len(events["effect"]),
            "effects after acceptance": sum(len(each) for each in ages.values()),
            "latest of those, ms": {host: max(each) // 1000 for host, each in sorted(ages.items())},
            "width of 'accepted', median and most, ms": [median(widths), max(widths)],
            "refusals": Counter(refusal["reason"] for refusal in events["refusal"]),
        }
        | lists.coverage(record)
        | watchers.coverage(record)
        | erasures.coverage(record)
        | returns.coverage(record)
        | roll_calls.coverage(record)
        | withdrawals.coverage(record)
        | stacks.coverage(record)
        | rows.coverage(record)
        | consents.coverage(record)
        | end_dates.coverage(record)
        | bystanders.coverage(record)
        | operations.coverage(record)
        | restore.coverage(record)
    )
