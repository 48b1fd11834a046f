"""Runs the cases of verification/bench/suite."""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import figures
import machine

WORKLOADS = Path(__file__).resolve().parents[3] / "workloads"
BENCH = "bin/fenceline bench"
FIVE = "--nodes 5 --hosts 16 --guards 1 --grants 1000000"
SINGLES = f"{BENCH} fenceline-singles --seconds 8"
FLEET = "SETUP=20 WARMUP=20 MEASURE=10 verification/bench/fleet 200 3"
# A path is a drill's workload, and a text is a command for the shell.
CASES: dict[str, str | Path] = {
    "batches": f"{BENCH} fenceline-peak --grants 10000000 --revokes 3000000",
    "singles": f"{SINGLES} --warmup 15 --every-ms 0 --clients 2",
    "lone": f"{SINGLES} {FIVE} --burst 1 --warmup 30 --warmup-every-ms 1 --every-ms 12",
    "bursts": f"{SINGLES} {FIVE} --warmup 15 --every-ms 100",
    "drill": WORKLOADS / "small-bursts.json",
    "peak": f"{BENCH} size --most-seconds 90 load=3000000 peak=30 peak=10",
    "fleet": FLEET,
    "idle": f"{FLEET} --rate 10",
    "etcd": f'{BENCH} etcd-receipts --etcd "${{ETCD:-etcd}}" --watchers 200 --warmup 5 --seconds 6'
    " --sweep 6,9,12,15",
    "wide": "SETUP=60 WARMUP=20 MEASURE=20 GRANTS=1000000 FEEDERS=20 PROCESSES=5 STALL_EVERY_S=3600"
    " LEAVE_EVERY_S=18 verification/bench/fleet 2000 1 --rate 10000 --new-grants 3000 --ends 3000",
    "regions": WORKLOADS / "box-regions.json",
    "crowd": WORKLOADS / "box-storm.json",
}


def drill(workload: Path) -> tuple[int, figures.Report]:
    """Its summary, to which it adds when the measured run was."""
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch, "drill")
        command = ["bin/fenceline", "drill", str(workload), "--out", str(out)]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode:
            print(done.stdout, file=sys.stderr)
        if not (out / "summary.json").exists():
            return done.returncode, {}
        report: figures.Report = json.loads((out / "summary.json").read_text())
        for history in out.glob("history/*/driver*.tsv"):
            with history.open() as lines:
                if run := next((line.split("\t") for line in lines if line[:4] == "Run\t"), None):
                    start = int(run[1]) / 1e3
                    report["measured_ms"] = [start, start + float(run[4]) * 1e3]
        return done.returncode, report


def run_case(name: str) -> figures.Result:
    case, start, over = CASES[name], time.monotonic(), threading.Event()
    mark = os.environ[machine.MARK] = f"{os.getpid()}-{name}"
    with ThreadPoolExecutor(1) as thread:
        # A drill measures its own processes, which may be a thousand.
        samples = thread.submit(machine.watch, None if isinstance(case, Path) else mark, over)
        try:
            if isinstance(case, Path):
                status, report = drill(case)
            else:
                done = subprocess.run(case, shell=True, stdout=subprocess.PIPE, text=True)
                status, report = done.returncode, figures.report_of(done.stdout)
        finally:
            over.set()
    first, last = report.get("measured_ms") or (0, 0)
    cost = machine.cost(samples.result(), first / 1e3, last / 1e3)
    return figures.Result(name, status, time.monotonic() - start, report, cost)


def main(names: list[str]) -> int:
    for name in names:
        if name not in CASES:
            print(f"no case is named {name}", file=sys.stderr)
            return 2
    os.environ["FENCELINE_NO_BUILD"] = "1"
    # Or the first node that runs for a minute would make this cache during its case.
    subprocess.run(["bin/fenceline", "prepare"], stdout=subprocess.DEVNULL, check=True)
    results = []
    for name in names:
        results.append(run_case(name))
        print(figures.line(results[-1]), flush=True)
    print(figures.table(results))
    return 0 if all(result.passed for result in results) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:] or list(CASES)))
