"""Effects that stop when a grant is revoked. `fenceline sidecar` makes every check."""

from ._api import Error, Held, LeaseExpired, PartlyWritten, Refused, Revoked
from ._export import FileExport
from ._sidecar import Sidecar

__all__ = [
    "Error",
    "FileExport",
    "Held",
    "LeaseExpired",
    "PartlyWritten",
    "Refused",
    "Revoked",
    "Sidecar",
]
