"""Files that the sidecar writes."""

import base64
import os
import threading
import time
import weakref
from collections.abc import Iterable
from contextlib import suppress
from types import TracebackType

from ._api import MAX_REQUEST_BYTES, Api, Error, Marker, listed

_PIECE_BYTES = 512 << 10

# What a ticket and a record take in a request, beside the data.
_OVERHEAD_BYTES = 40

_BUFFER_SECONDS = 10
_REMINDER_SECONDS = 60.0


def _remind(api: Api, path: str, ended: threading.Event, marker: "weakref.ref[Marker]") -> None:
    """Keeps an idle export, since the sidecar cannot see the marker of another user's process."""
    while not ended.wait(_REMINDER_SECONDS) and marker() is not None:
        with suppress(Error):
            api.call("POST", path, {"records": []})


class FileExport:
    """A file that appears when its `with` block ends, without the records revoked by then.

    After an exception nothing is kept. Threads may share it, and forked children may not.
    """

    left_out: int
    """Once the block has ended: how many records were revoked."""

    def __init__(self, api: Api, name: str) -> None:
        self._api = api
        self._pid = os.getpid()
        self._lock = threading.RLock()
        self._marker = Marker()
        try:
            made = api.call("POST", "/v1/files", {"name": name, **self._marker.fields})
        except BaseException:
            self._marker.file.close()
            raise
        self._path = "/v1/files/" + made["file"]
        self._sent = time.monotonic()
        self._records: list[object] = []
        self._bytes = 0
        self._intact = True
        self._ended = threading.Event()
        reminding = (api, self._path, self._ended, weakref.ref(self._marker))
        threading.Thread(target=_remind, args=reminding, daemon=True).start()

    def write(self, data: bytes, tickets: Iterable[str]) -> None:
        """Adds a record."""
        self._require_own()
        own, whole = listed(tickets), memoryview(data).cast("B")
        with self._lock:
            self._add(whole, own)

    def _add(self, whole: memoryview, own: list[str]) -> None:
        self._require_intact()
        # If this call is cut short, the file may hold half a record.
        self._intact = False
        for start in range(0, len(whole), _PIECE_BYTES):
            text = base64.b64encode(whole[start:start + _PIECE_BYTES]).decode()
            size = len(text) + _OVERHEAD_BYTES * (len(own) + 2)
            if self._bytes + size > MAX_REQUEST_BYTES:
                self._send()
            self._records.append({"tickets": own, "data": text, "continues": start > 0})
            self._bytes += size
        if time.monotonic() - self._sent > _BUFFER_SECONDS:
            self._send()
        self._intact = True

    def __enter__(self) -> "FileExport":
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        failure: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if failure is not None and os.getpid() != self._pid:
            # A child that exits must not discard its parent's file.
            return
        self._require_own()
        try:
            if failure is None:
                with self._lock:
                    self._require_intact()
                    self._ended.set()
                    self._send()
                finish = self._path + "/finish"
                self.left_out = self._api.call("POST", finish, lost=Error)["left_out"]
        finally:
            self._marker.file.close()
            self._ended.set()
            with suppress(Error):
                self._api.call("DELETE", self._path)

    def _require_own(self) -> None:
        if os.getpid() != self._pid:
            raise Error("only the process that opened an export can use it; send it the records")

    def _require_intact(self) -> None:
        if self._ended.is_set():
            raise Error("this export has ended")
        if not self._intact:
            raise Error("an earlier write to this export failed; start it again")

    def _send(self) -> None:
        self._api.call("POST", self._path, {"records": self._records})
        self._records, self._bytes, self._sent = [], 0, time.monotonic()
