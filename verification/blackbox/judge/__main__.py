"""Usage: python3 -m judge RECORD. Exits with 1 if the record breaks a promise."""

import json
import sys
from collections import Counter
from pathlib import Path

from .record import Record, read
from .verdict import coverage, violations

EXAMPLES = 5


def main() -> int:
    if len(sys.argv) != 2:
        raise SystemExit(__doc__)
    record = Record(read(Path(sys.argv[1])))
    counts: Counter[str] = Counter()
    for violation in violations(record):
        counts[violation.promise] += 1
        if counts[violation.promise] <= EXAMPLES:
            print(f"{violation.promise}: {violation.detail}", file=sys.stderr)
    print(json.dumps({"violations": counts} | coverage(record)))
    return 1 if counts else 0


sys.exit(main())
