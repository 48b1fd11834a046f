"""Reads what a case printed, and makes its line and its row of the table."""

import json
import re
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from machine import Cost

Report = dict[str, Any]
IN_LINE = re.compile(
    r'"(?:(?:revokes|grants_loaded)_per_s|(?:all|host|log)_cores|never_completed|violations)"'
    r':[0-9.]+|"(?:accept|complete|pack)_ms":\{[^}]*\}'
    r'|"(?:receipt|grant)_ms":\[[^]]*\]|"verdict":"[a-z]+"'
)
HEADING = "case p50 p99 >1s% log feeder agent comp load busy stolen kpkt/s lost killed s result"
# The drill's names for the roles that are not its own machinery.
DRILL_ROLES = {"log": "log", "feeder": "feeder", "agent": "agent", "components": "comp"}
WRONG = "violations", "never_completed", "receipts_of_wrong_size", "wrong_grants"


@dataclass(frozen=True)
class Result:
    name: str
    status: int
    seconds: float
    report: Report
    cost: Cost | None

    @property
    def passed(self) -> bool:
        answered = self.status == 0 and latency(self.report)[0] is not None
        return answered and not self.forbidden_kills

    @property
    def forbidden_kills(self) -> int:
        """The crowd has no fault, so every kill is that of a healthy component."""
        return int(self.report.get("killed_at_deadline", 0)) if self.name == "crowd" else 0


def report_of(output: str) -> Report:
    """The last line of JSON with a latency or a failure. A sweep's gets its best run's details."""
    reports = [json.loads(line) for line in output.splitlines() if re.fullmatch(r"\{.*\}", line)]
    last: Report = next((r for r in reversed(reports) if "log_cores" in r), (reports or [{}])[-1])
    if last.get("benchmark") == "etcd-best" and "pack_ms" in last:
        best = next(run for run in reports if run["pack_ms"] == last["pack_ms"]["p50"])
        return last | {"measured_ms": best.get("measured_ms")}
    return last


def latency(report: Report) -> tuple[Any, Any]:
    revokes = report.get("revokes")
    complete = (revokes if isinstance(revokes, dict) else report).get("complete_ms") or {}
    p50, p99, *_ = report.get("receipt_ms") or (complete.get("p50"), complete.get("p99"))
    return p50, p99


def line(result: Result) -> str:
    found = IN_LINE.findall(json.dumps(result.report, separators=(",", ":")))
    return " ".join([result.name, *found]).replace('"', "")


def cell(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 or not value else f"{value:.1f}"
    return "-" if value is None else str(value)


def remarks(result: Result) -> list[str]:
    report = result.report
    words = ["ok" if result.passed else "FAILED"]
    words += [] if report else ["no result"]
    words += [report["verdict"]] if report.get("verdict", "held") != "held" else []
    words += [f"{key}:{n}" for key in WRONG if isinstance(n := report.get(key), int) and n]
    words += [f"killed:{result.forbidden_kills}"] if result.forbidden_kills else []
    for key in "without_result", "saturated":
        words += [f"{key}:{','.join(report[key])}"] if report.get(key) else []
    if handshakes := report.get("log_each_second", {}).get("handshakes"):
        words.append(f"handshakes/s:{cell(handshakes)}")
    if rate := report.get("revokes_per_s") if not report.get("every_ms") else None:
        words.append(f"{rate}/s")
    return words


def row(result: Result) -> list[str]:
    report, cost = result.report, result.cost
    cores: dict[str, Any] = {"log": report.get("log_cores")} | (cost.cores_by_role if cost else {})
    if "cpu_cores" in report:
        for role, used in report["cpu_cores"]["by_role"].items():
            name = DRILL_ROLES.get(role, "load")
            cores[name] = (cores.get(name) or 0) + used
        slow = report["revokes"].get("slower_than_1s_share")
        lost = report["lost_work"]["total_ms"]
        killed = report.get("killed", {}).get("healthy", report["killed_at_deadline"])
    else:
        slow, lost = report.get("slower_than_1s_share"), report.get("lost_work_ms")
        # These guards share a few processes, and one that is killed gives no result.
        killed = 0 if lost is not None and not report.get("without_result") else None
    figures = [
        *latency(report),
        None if slow is None else 100.0 * slow,
        *(cores.get(role) for role in ("log", "feeder", "agent", "comp", "load")),
        *((cost.busy_cores, cost.stolen_cores, cost.packets_per_s / 1e3) if cost else [None] * 3),
        lost,
        killed,
        round(result.seconds),
    ]
    return [result.name, *map(cell, figures), " ".join(remarks(result))]


def table(results: Iterable[Result]) -> str:
    """Each row starts with a bar, so that no script takes it for a case's line."""
    rows = [HEADING.split(), *map(row, results)]
    widths = [max(len(each[i]) for each in rows) for i in range(len(rows[0]) - 1)]
    return "\n".join(" ".join(["|", *map(str.rjust, each, widths), each[-1]]) for each in rows)
