"""Usage: python3 -m doctor RECORD [MODULE...]. Plants one fault at a time; each must be caught."""

import gc
import importlib
import json
import pkgutil
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from judge.record import Record, read
from judge.verdict import violations

from .planting import CASES, Lacking

PROCESSES = 4
original: str  # Forked processes inherit it, as it is too large to send.


def trouble_with(number: int) -> str:
    """Empty if the judge catches the case."""
    gc.collect()
    record = Record(json.loads(original))
    try:
        CASES[number].doctoring(record)
    except Lacking as lacking:
        return f"could not be planted, since {lacking}"
    except (IndexError, StopIteration) as nothing:
        search = traceback.extract_tb(nothing.__traceback__)[-1]
        return f"could not be planted, since the record has nothing for: {search.line}"
    doctored = Record(event for events in record.events.values() for event in events)
    broken = {violation.promise for violation in violations(doctored)}
    return "" if CASES[number].promise in broken else "was planted, and the judge passed it"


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
        troubles = list(pool.map(trouble_with, numbers))
    for number, trouble in zip(numbers, troubles):
        name = CASES[number].doctoring.__name__
        print(f"MISSED {name}: it {trouble}" if trouble else f"caught {name}")
    return 1 if any(troubles) else 0


sys.exit(main())
