"""The package's entry point."""

import io
import os
import stat
import time
from collections.abc import Iterable
from typing import IO, Any

from ._api import READY, Api, LeaseExpired, Marker, PartlyWritten, Refused, listed
from ._export import FileExport

_TICKETS_A_CALL = 10_000

# Even a wait of no length gives the sidecar time to answer once.
_FIRST_ANSWER_SECONDS = 1.0
_LONGEST_CALL_SECONDS = 5.0

# Short enough to be over long before the sidecar would have to kill this process.
_BYTES_A_PERMIT = 64 << 20


class Sidecar:
    """A sidecar's local API. Threads and forked children may share one."""

    def __init__(self, port: int) -> None:
        self._api = Api(port)

    def await_lease(self, seconds: float) -> bool:
        """Waits until the sidecar is up and has a lease. That permits nothing."""
        end = time.monotonic() + seconds
        left = max(seconds, _FIRST_ANSWER_SECONDS)
        while left > 0:
            try:
                self._api.call("GET", READY, seconds=min(left, _LONGEST_CALL_SECONDS))
                return True
            except LeaseExpired:
                time.sleep(0.05)
                left = end - time.monotonic()
        return False

    def find_revoked(self, tickets: Iterable[str]) -> set[str]:
        """The tickets that are known to be revoked. The others are permitted nothing.

        It raises `ValueError` for a ticket that `find_foreign` names, of which nothing is known.
        """
        return self._find("revoked", tickets)

    def find_foreign(self, tickets: Iterable[str]) -> set[str]:
        """The tickets of another cluster, or from before a restore. They never work here."""
        return self._find("foreign", tickets, allows_foreign=True)

    def find_held(self, tickets: Iterable[str]) -> set[str]:
        """The tickets that are known to be on hold. Keep their jobs and their data."""
        return self._find("held", tickets)

    def _find(self, kind: str, tickets: Iterable[str], allows_foreign: bool = False) -> set[str]:
        distinct = list(set(tickets))
        found: set[str] = set()
        for start in range(0, len(distinct), _TICKETS_A_CALL):
            part = distinct[start:start + _TICKETS_A_CALL]
            body = {"tickets": part, "list_foreign": allows_foreign, "list_held": kind == "held"}
            answer = self._api.call("POST", "/v1/find-revoked", body)
            found.update(part[index] for index in answer[kind])
        return found

    def write(self, file: IO[Any], data: bytes, tickets: Iterable[str]) -> None:
        """Writes to an open local file, past its buffer.

        If this process freezes in the call and a ticket is revoked, it is killed. Data of over
        64 MiB goes in pieces, and a refusal after the first raises `PartlyWritten`.
        """
        own = listed(tickets)
        buffer = file.buffer if isinstance(file, io.TextIOWrapper) else file
        raw = buffer.raw if isinstance(buffer, (io.BufferedWriter, io.BufferedRandom)) else buffer
        if not isinstance(raw, io.FileIO):
            raise ValueError("not a file from open(): the data would go past its encoder")
        descriptor = file.fileno()
        if not stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise ValueError("not a regular file: a pipe or socket would pass the data on later")
        file.flush()
        whole = memoryview(data).cast("B")
        for start in range(0, len(whole), _BYTES_A_PERMIT):
            rest = whole[start:start + _BYTES_A_PERMIT]
            marker = Marker(tie=True)
            with marker.file:
                try:
                    permit = self._permit(own, marker, start)
                    while rest:
                        rest = rest[os.write(descriptor, rest):]
                finally:
                    marker.disarm()
            self._api.give_back(permit)

    def _permit(self, tickets: list[str], marker: Marker, written: int) -> str:
        try:
            answer = self._api.call("POST", "/v1/permits", {"tickets": tickets, **marker.fields})
            if "pipe" in answer:
                marker.borrow(answer["pipe"]["path"], answer["pipe"]["inode"])
            # A sidecar that does not tie the marker sends the signal itself.
            if answer.get("tied"):
                marker.arm()
        except Refused as refusal:
            if written:
                raise PartlyWritten(written) from refusal
            raise
        return str(answer["permit"])

    def export(self, name: str) -> FileExport:
        """Starts a new file in the sidecar's `--export-dir`. Use it in a `with` statement."""
        return FileExport(self._api, name)
