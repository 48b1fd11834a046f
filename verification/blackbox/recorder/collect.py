"""After the load: reads the whole history back from every node, and verifies a sample offline."""

import json
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .api import Api, insist
from .lists import record_lists
from .tape import Json, Tape, digest, now_us, receipt_digests, without_proof

SAMPLE = 300


def all_receipts(api: Api, node: str) -> Iterator[Json]:
    after: int | None = 0
    while after is not None:
        page = insist(api, node, "/v1/searches", {"after": after, "limit": 1000, "include": "holds"})
        yield from page["receipts"]
        after = page.get("next")


def all_roll_calls(api: Api, node: str, last: int) -> Iterator[Json]:
    """One for each statement. A revoke that has none leaves a gap, for the judge to find."""
    receipt_id = 1
    while receipt_id <= last:
        call = insist(api, node, f"/v1/roll-calls/{receipt_id}", also=404)
        if "statement" in call:
            yield without_proof(call)
            receipt_id = max(receipt_id, call["statement"]["last"])
        receipt_id += 1


def node_digest(profile: Path, last: int, node: str) -> str:
    api = Api(profile)
    insist(api, node, f"/v1/receipts/{last}?wait=20s")
    receipts = [receipt_digests(receipt) for receipt in all_receipts(api, node)]
    return digest([receipts, list(all_roll_calls(api, node, last))])


def _members(api: Api) -> list[str]:
    """A node's API is two ports above its peer address."""
    while "leader" not in (status := insist(api, None, "/v1/status")):
        time.sleep(0.3)
    peers = [node["address"].rsplit(":", 1) for node in status["nodes"]]
    return [f"{host}:{int(port) + 2}" for host, port in peers]


def collect(profile: Path, launcher: Path, out: Path) -> None:
    api, tape = Api(profile), Tape(out, "final")
    api.nodes = _members(api)
    node = api.nodes[0]
    insist(api, node, "/v1/lookups", {"patient": "p0", "app": "a0", "scope": "labs"})
    status = insist(api, node, "/v1/status")
    last = status["position"]
    insist(api, node, f"/v1/completion?first={max(1, last - 9999)}&last={last}&wait=20s")
    tape.write("status", **status)
    with ProcessPoolExecutor() as pool:
        digests = pool.map(partial(node_digest, profile, last), api.nodes)
        fenced = _copy_history(api, node, tape)
        for call in all_roll_calls(api, node, last):
            tape.write("roll-call", **call)
        for other, value in zip(api.nodes, digests):
            restores = insist(api, other, "/v1/restores", also=404)
            tape.write("copy", node=other, digest=value, lists_restores="restores" in restores)
    _prove_checkpoints(api, out, tape)
    record_lists(api, list(all_receipts(api, node)), tape)
    rng = random.Random(last)
    sample = rng.choices(range(1, last + 1), k=SAMPLE) + rng.choices(fenced or [last], k=SAMPLE)
    _verify(api, sorted(set(sample)), launcher, profile.parent / "auditor.pub", out, tape)
    tape.close()


def _copy_history(api: Api, node: str, tape: Tape) -> list[int]:
    """Returns the receipts that fence someone who was not merely blocked."""
    versions, fenced = set(), []
    for receipt in all_receipts(api, node):
        versions.add(receipt["registry_version"])
        if receipt["fenced"] or receipt["expired_hosts"]:
            fenced.append(receipt["id"])
        causes = {str(each["number"]): each["cause"] for each in receipt["fenced"]}
        tape.write("receipt", **receipt | receipt_digests(receipt) | {"fenced": causes})
    for version in versions:
        tape.write("registry", **insist(api, node, f"/v1/registry?version={version}"))
    return fenced


def _prove_checkpoints(api: Api, out: Path, tape: Tape) -> None:
    newest = insist(api, api.nodes[0], "/v1/checkpoint")["checkpoint"]
    for file in out.glob("load-*.jsonl"):
        for line in file.read_text().splitlines():
            if line.startswith('{"is":"checkpoint"'):
                older = json.loads(line)["note"]
                sizes = [note.split("\n")[1] for note in (older, newest)]
                path = "/v1/consistency?from={}&to={}".format(*sizes)
                _, proof = api.call(api.nodes[0], path, None, 30)
                tape.write("growth", older=older, newer=newest, path=proof.get("path", []))


def _verify(api: Api, ids: list[int], launcher: Path, key: Path, out: Path, tape: Tape) -> None:
    folder = out / "receipts"
    folder.mkdir()
    for turn, receipt_id in enumerate(ids):
        node = api.nodes[turn % len(api.nodes)]
        full = insist(api, node, f"/v1/receipts/{receipt_id}?format=full")
        (folder / f"{receipt_id}.json").write_text(json.dumps(full))
        tape.write("full", components=full["components"], **receipt_digests(full))
        _, call = api.call(node, f"/v1/roll-calls/{receipt_id}")
        if "statement" in call:
            (folder / f"{receipt_id}.roll-call").write_text(json.dumps(call))
            tape.write("called", got=now_us(), **without_proof(call))
    forged, beside = out / "forged.json", out / "beside.json"
    forged.write_text(json.dumps(full | {"epoch": full["epoch"] + 1}))
    beside.write_text(json.dumps(full))
    earlier = call["statement"] | {"at": full["requested"]}
    beside.with_suffix(".roll-call").write_text(json.dumps(call | {"statement": earlier}))
    for genuine, files in (
        (True, sorted(folder.glob("*.json"))),
        (False, [forged]),
        (False, [beside]),
    ):
        command = [str(word) for word in (launcher, "verify", "--key", key, *files)]
        result = subprocess.run(command, capture_output=True, check=False)
        tape.write("verified", genuine=genuine, files=len(files), exit=result.returncode)
