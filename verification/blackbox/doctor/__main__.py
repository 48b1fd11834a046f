"""Usage: python3 -m doctor RECORD [MODULE...]. Plants one fault at a time; each must be caught."""

import importlib
import json
import pkgutil
import sys
from pathlib import Path

from judge.record import Record, read
from judge.verdict import violations

from .planting import CASES


def main() -> int:
    every = [each.name for each in pkgutil.iter_modules([str(Path(__file__).parent)])]
    for module in sys.argv[2:] or [name for name in every if name != "__main__"]:
        importlib.import_module(f"doctor.{module}")
    original = json.dumps(read(Path(sys.argv[1])))
    clean = Record(json.loads(original))
    if violations(clean):
        raise SystemExit("the record has violations of its own, which would pass for planted ones")
    missed = 0
    for promise, needs, doctoring in CASES:
        if not clean.events[needs]:
            print("skipped", doctoring.__name__, f"(the record has no '{needs}' line)")
            continue
        record = Record(json.loads(original))
        doctoring(record)
        doctored = Record(event for events in record.events.values() for event in events)
        caught = promise in {violation.promise for violation in violations(doctored)}
        print("caught" if caught else "MISSED", doctoring.__name__)
        missed += not caught
    return 1 if missed else 0


sys.exit(main())
