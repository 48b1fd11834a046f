"""Receipts and replies say truly how many live grants a revoke ended."""

from collections import Counter
from collections.abc import Iterable, Iterator

from .record import NEVER, Json, Key, Record, Violation, key_of

# Granted, refused for its epoch, or refused as overload. Any other grant may have taken effect.
SETTLED = (200, 409, 429)


def _enders(record: Record, states: Iterable[tuple[Key, int]]) -> Counter[int]:
    """By revoke, how many of these epochs it ended."""
    return Counter(i for key, epoch in states for i in record.covering(key)[epoch : epoch + 1])


def in_receipts(record: Record) -> Iterator[Violation]:
    granted = set(record.tickets.values())
    unsettled = {
        (key_of(call["asked"]), call["asked"]["epoch"])
        for call in record.events["grant"]
        if call["status"] not in SETTLED
    }
    least, most = _enders(record, granted), _enders(record, granted | unsettled)
    for i, receipt in record.receipts.items():
        ended = receipt.get("ended", -1)
        if not least[i] <= ended <= most[i] or (ended and not receipt["known"]):
            yield Violation("ended", f"receipt {i} ended {ended}, not {least[i]} to {most[i]}")


def in_replies(record: Record) -> Iterator[Violation]:
    for call in record.events["revoke"]:
        if call["status"] == 200:
            ids = range(call["first"], call["last"] + 1)
            ended = [record.receipts.get(i, {}).get("ended", 0) for i in ids]
            nothing = [index for index, count in enumerate(ended) if not count]
            if call["ended"] != sum(ended) or call["ended_nothing"] != nothing:
                yield Violation("ended", f"the reply to {call['key']} differs from its receipts")


def live_again(record: Record) -> Iterator[Violation]:
    """A repeated key revokes nothing, so its reply must name a target that was granted since."""
    asked: dict[Key, list[Json]] = {}
    for grant in record.events["grant"]:
        patient, app, _ = key = key_of(grant["asked"])
        for wider in (key, (patient, app, ""), (patient, "", ""), ("", app, "")):
            asked.setdefault(wider, []).append(grant)
    for call in record.events["revoke"]:
        if call["status"] != 200 or not (call["repeated"] or call["live_again"]):
            continue
        for index, target in enumerate(call["targets"]):
            grants = asked.get(key_of(target), [])
            if index in call["live_again"]:
                true = call["repeated"] and any(_maybe_live(record, g, call) for g in grants)
            else:
                true = not any(_surely_live(record, grant, call) for grant in grants)
            if not true:
                yield Violation(
                    "ended", f"{call['key']} is wrong on whether {target} is live again"
                )


def _ender(record: Record, grant: Json) -> int:
    ids, epoch = record.covering(key_of(grant["asked"])), grant["asked"]["epoch"]
    return int(ids[epoch]) if epoch < len(ids) else NEVER


def _surely_live(record: Record, grant: Json, call: Json) -> bool:
    before = "ticket" in grant and grant["got"] < call["sent"]
    ender = _ender(record, grant)
    return before and (ender == NEVER or record.sent.get(ender, 0) > call["got"])


def _maybe_live(record: Record, grant: Json, call: Json) -> bool:
    before: bool = grant["status"] != 409 and grant["sent"] < call["got"]
    return before and record.accepted.get(_ender(record, grant), NEVER) > call["sent"]
