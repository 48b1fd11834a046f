"""Usage: python3 -m judge RECORD. Exits with 1 if the record breaks a promise."""

import gc
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from .record import Record, Violation, read
from .verdict import CHECKS, coverage

EXAMPLES = 5
PROCESSES = 4
record: Record  # Forked processes inherit it, as it is too large to send.


def run_check(number: int) -> list[Violation]:
    return list(CHECKS[number](record))


def main() -> int:
    global record
    if len(sys.argv) != 2:
        raise SystemExit(__doc__)
    gc.disable()  # The collector would walk millions of lines over and over.
    record = Record(read(Path(sys.argv[1])))
    counts: Counter[str] = Counter()
    with ProcessPoolExecutor(PROCESSES, get_context("fork")) as pool:
        found = pool.map(run_check, range(len(CHECKS)))
        covered = coverage(record)
        violations = [violation for each in found for violation in each]
    for violation in violations:
        counts[violation.promise] += 1
        if counts[violation.promise] <= EXAMPLES:
            print(f"{violation.promise}: {violation.detail}", file=sys.stderr)
    print(json.dumps({"violations": counts} | covered))
    return 1 if counts else 0


sys.exit(main())
