"""Samples each core's load, so that a failed job's log can say whether it was starved."""

import threading
import time
from pathlib import Path

SECONDS = 2
# The columns of /proc/stat, without the guests' times, which the first two include.
COLUMNS = 8
IDLE, WAITING, STOLEN = 3, 4, 7

Sample = tuple[float, dict[int, list[int]]]
samples: list[Sample] = []


def start() -> None:
    def follow() -> None:
        while True:
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()[1:]]
            cores = [row for row in rows if row[0].startswith("cpu")]
            ticks = {int(row[0][3:]): [int(n) for n in row[1:][:COLUMNS]] for row in cores}
            samples.append((time.time(), ticks))
            time.sleep(SECONDS)

    threading.Thread(target=follow, daemon=True).start()


def table(taken: list[Sample], cpus: list[int]) -> str:
    """A line for each interval, with the shares of those cores' time in percent."""
    lines = [f"cores {cpus}", "until UTC  busy  disk  stolen"]
    for (_, before), (until, after) in zip(taken, taken[1:]):
        spent = [sum(after[cpu][i] - before[cpu][i] for cpu in cpus) for i in range(COLUMNS)]
        idle, disk, stolen = (100 * spent[i] // max(sum(spent), 1) for i in (IDLE, WAITING, STOLEN))
        clock = time.strftime("%H:%M:%S", time.gmtime(until))
        lines.append(f"{clock:9} {100 - idle - disk - stolen:5} {disk:5} {stolen:7}")
    return "\n".join(lines) + "\n"
