"""Labels for the responses of a service behind the sidecar's reverse proxy, in any framework."""

from collections.abc import Iterable

from ._api import listed

_HEADER = "Fenceline-Tickets"

UNGUARDED = (_HEADER, "none")
"""The header of a response that holds nothing that a grant covers."""


def header(tickets: Iterable[str]) -> tuple[str, str]:
    """The header of a response that needs every one of the tickets."""
    return _HEADER, _joined(tickets)


def bulk_header(*tickets: str) -> tuple[str, str]:
    """The header of a response made of `line`s. These tickets cover all of them."""
    return _HEADER, _joined(["per-line", *tickets])


def line(record: bytes, tickets: Iterable[str]) -> bytes:
    """One record of a bulk response. It is left out if one of its tickets is revoked."""
    text = record.removesuffix(b"\n")
    if b"\n" in text:
        raise ValueError("a record of a bulk response must be one line")
    return _joined(tickets).encode() + b"\t" + text + b"\n"


def _joined(tickets: Iterable[str]) -> str:
    return ",".join(listed(tickets))
