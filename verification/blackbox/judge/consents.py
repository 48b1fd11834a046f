"""A grant is live exactly while its newest consent gives it. Record ties each withdrawal to its revokes."""

from collections import Counter
from collections.abc import Iterator

from .record import Json, Record, Violation, key_of

# Keycloak answers a withdrawal after 6 s even if the log has not taken it yet.
KEYCLOAK_WAITS_US = 5_000_000


def followed(record: Record) -> Iterator[Violation]:
    for step in record.events["consent"]:
        before, after = step["before"], step["after"]
        waited = step["source"] == "keycloak" and step["answered"] - step["tried"] > KEYCLOAK_WAITS_US
        may_hold = step["source"] == "parts" and (key_of(step["grant"]), after["epoch"]) in record.held
        ended = "ticket" not in after and ("hold" not in after or may_hold)
        usable = "ticket" in after and "hold" not in after
        right = {
            "permit": usable and after["epoch"] == before["epoch"] + ("hold" in before),
            "withdraw": ended and (step["at_once"] or waited),
            "repeat": after == before,
        }
        if not right[step["decision"]]:
            yield Violation("consents", f"the log does not follow {step}")


def coverage(record: Record) -> Json:
    steps = record.events["consent"]
    return {
        "consents": Counter(f"{step['source']} {step['decision']}" for step in steps),
        "their failed tries": sum(step["failures"] for step in steps),
    }
