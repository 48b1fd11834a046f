"""Watches files for patients' data. A broker's log segments are files too."""

from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

from .routes import DATA, LONGEST_DATA


class Landing(NamedTuple):
    """The data was not yet at its destination at `after`, on the recorder's clock."""

    route: str
    ticket: str
    after: int


class Files:
    def __init__(self, directory: Path, pattern: str) -> None:
        self._directory = directory
        self._pattern = pattern
        self._open: dict[Path, tuple[BinaryIO, bytes]] = {}
        self._last_look = 0

    def look(self, stamp: int) -> list[Landing]:
        """What has come since the last look. The stamp is from before this call."""
        after, self._last_look = self._last_look, stamp
        return [
            Landing(route.decode(), ticket.decode(), after)
            for text in self._news()
            for route, ticket in DATA.findall(text)
        ]

    def _news(self) -> Iterator[bytes]:
        for path in self._directory.glob(self._pattern):
            if path.suffix == ".export":
                yield path.read_bytes()
                path.unlink()
                continue
            file, begun = self._open.get(path) or (path.open("rb"), b"")
            text = begun + file.read()
            self._open[path] = file, text[-LONGEST_DATA:].rpartition(b">")[2]
            yield text
