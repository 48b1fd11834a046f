"""Usage: python3 -m doctor RECORD [MODULE...]. Plants one fault at a time; each must be caught."""

import gc
import importlib
import json
import pkgutil
import sys
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from judge.record import Record, read
from judge.verdict import violations

from .planting import CASES

PROCESSES = 4
original: str  # Forked processes inherit it, as it is too large to send.


def is_caught(number: int) -> bool:
    gc.collect()
    record = Record(json.loads(original))
    CASES[number].doctoring(record)
    doctored = Record(event for events in record.events.values() for event in events)
    return CASES[number].promise in {violation.promise for violation in violations(doctored)}


def main() -> int:
    global original
    gc.disable()  # As in the judge. Each case clears away the one before.
    every = [each.name for each in pkgutil.iter_modules([str(Path(__file__).parent)])]
    for module in sys.argv[2:] or [name for name in every if name != "__main__"]:
        importlib.import_module(f"doctor.{module}")
    original = json.dumps(read(Path(sys.argv[1])))
    clean = Record(json.loads(original))
    if violations(clean):
        raise SystemExit("the record has violations of its own, which would pass for planted ones")
    for _, needs, doctoring in CASES:
        if not clean.events[needs]:
            print("skipped", doctoring.__name__, f"(the record has no '{needs}' line)")
    numbers = [number for number, case in enumerate(CASES) if clean.events[case.needs]]
    with ProcessPoolExecutor(PROCESSES, get_context("fork")) as pool:
        caught = list(pool.map(is_caught, numbers))
    for number, was_caught in zip(numbers, caught):
        print("caught" if was_caught else "MISSED", CASES[number].doctoring.__name__)
    return 0 if all(caught) else 1


sys.exit(main())
