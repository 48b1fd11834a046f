"""Revokes through the command line, and the incident's bundle as an auditor would check it."""

import csv
import gzip
import json
import subprocess
import time
from pathlib import Path

from .tape import Json, Tape, now_us, receipt_digests

CASE = "2027-014 Müller/clinic"
DONE = (0, 4)
PATIENCE_S = 120


class Operator:
    def __init__(self, launcher: Path, profile: Path, out: Path, tape: Tape) -> None:
        self._launcher = launcher
        self._profile = profile
        self._folder = out / "incident"
        self._folder.mkdir()
        self._tape = tape
        self._sheets: list[Path] = []

    def revoke_file(self, targets: list[Json]) -> None:
        sheet = self._write_sheet(f"breach-{len(self._sheets)}.csv", targets)
        self._sheets.append(sheet)
        report = sheet.with_suffix(".report")
        times, summary = self._revoke("--file", sheet, "--case", CASE, "--report", report)
        (ids,) = summary["receipts"]["ids"]
        with report.open(newline="") as lines:
            nothing = [i for i, row in enumerate(csv.DictReader(lines)) if row["result"] != "revoked"]
        outcome = {"ended": summary["ended"], "ended_nothing": nothing, **ids, **times}
        self._accepted(sheet.name, targets, outcome | {"case": CASE})
        self._tape.write("range", got=times["got"], complete=True, **ids)

    def disconnect(self, patient: str, app: str) -> None:
        """Under another case, which the bundle must leave out."""
        key, target = f"disconnect-{patient}", {"patient": patient, "app": app}
        words = ("--patient", patient, "--app", app, "--key", key, "--case", "portal")
        times, receipt = self._revoke(*words)
        ended = {"ended": receipt["ended"], "ended_nothing": [] if receipt["ended"] else [0]}
        self._accepted(key, [target], {"first": receipt["id"], "last": receipt["id"]} | ended | times)
        self._tape.write("seen", got=times["got"], **receipt_digests(receipt))

    def prove(self) -> None:
        bundle = self._folder / "breach.bundle"
        self._insist("bundle", bundle, "--case", CASE)
        lines = [json.loads(line) for line in gzip.decompress(bundle.read_bytes()).splitlines()]
        requests = [line["request"] for line in lines if "request" in line]
        self._tape.write("bundle", case=CASE, summary=lines[1]["summary"], requests=requests)
        changed = self._folder / "changed.bundle"
        text = gzip.decompress(bundle.read_bytes()).replace(b'"app":"clinic"', b'"app":"clinik"', 1)
        changed.write_bytes(gzip.compress(text))
        forgotten = {"patient": "forgotten", "app": "clinic", "scope": "labs"}
        longer = [*self._sheets, self._write_sheet("forgotten.csv", [forgotten])]
        key = self._profile.parent / "receipt.pub"
        node = self._launcher.parent.parent / "receipt/verifier/verify.mjs"

        def verify(file: Path, sheets: list[Path]) -> list[str | Path]:
            return [self._launcher, "verify", file, "--key", key, *(f"--rows={s}" for s in sheets)]

        checks: dict[str, tuple[bool, list[str | Path]]] = {
            "with its rows": (True, verify(bundle, self._sheets)),
            "with a row that was not revoked": (False, verify(bundle, longer)),
            "changed": (False, verify(changed, [])),
            "in Node": (True, ["node", node, key, bundle]),
            "changed, in Node": (False, ["node", node, key, changed]),
        }
        with (self._folder / "verifiers.log").open("ab") as log:
            runs = [subprocess.Popen(words, stdout=log, stderr=log) for _, words in checks.values()]
        for (how, (genuine, _)), run in zip(checks.items(), runs):
            self._tape.write("bundle-verified", how=how, genuine=genuine, exit=run.wait())

    def _write_sheet(self, name: str, targets: list[Json]) -> Path:
        """As a spreadsheet in much of Europe saves it."""
        with (self._folder / name).open("w", encoding="utf-8-sig", newline="") as file:
            rows = csv.writer(file, delimiter=";")
            rows.writerow(["Patient ID", "App", "Scope", "Note"])
            rows.writerows([t["patient"], t["app"], t["scope"], 'said "stop"; rang'] for t in targets)
        return self._folder / name

    def _revoke(self, *words: str | Path) -> tuple[Json, Json]:
        sent = now_us()
        reply = self._insist("revoke", *words)
        return {"sent": sent, "got": now_us()}, reply

    def _insist(self, *words: str | Path) -> Json:
        """After any failure, the manual says to run the same command again."""
        command = [self._launcher, *words, "--json", "--profile", self._profile]
        deadline = time.monotonic() + PATIENCE_S
        while (run := subprocess.run(command, capture_output=True)).returncode not in DONE:
            self._tape.write("command-failed", exit=run.returncode, said=run.stdout.decode())
            if time.monotonic() > deadline:
                raise SystemExit(f"{command} keeps failing: {run.stdout!r} {run.stderr!r}")
        reply: Json = json.loads(run.stdout)
        return reply

    def _accepted(self, key: str, targets: list[Json], outcome: Json) -> None:
        plain = {"status": 200, "streamed": False, "repeated": False, "live_again": []}
        self._tape.write("revoke", key=key, targets=targets, command=True, **plain, **outcome)
