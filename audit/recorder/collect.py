"""After the load: reads the whole history back from every node, and verifies a sample offline."""

import json
import random
import subprocess
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .api import Api, insist
from .tape import Json, Tape, digest, receipt_digests

SAMPLE = 300


def all_receipts(api: Api, node: str) -> Iterator[Json]:
    after: int | None = 0
    while after is not None:
        page = insist(api, node, "/v1/searches", {"after": after, "limit": 1000})
        yield from page["receipts"]
        after = page.get("next")


def node_digest(profile: Path, last: int, node: str) -> str:
    api = Api(profile)
    insist(api, node, f"/v1/receipts/{last}?wait=20s")
    return digest([receipt_digests(receipt) for receipt in all_receipts(api, node)])


def collect(profile: Path, launcher: Path, out: Path) -> None:
    api, tape = Api(profile), Tape(out, "final")
    node = api.nodes[0]
    insist(api, node, "/v1/lookups", {"patient": "p0", "app": "a0", "scope": "labs"})
    status = insist(api, node, "/v1/status")
    last = status["position"]
    insist(api, node, f"/v1/completion?first={max(1, last - 9999)}&last={last}&wait=20s")
    tape.write("status", **status)
    with ProcessPoolExecutor() as pool:
        digests = pool.map(partial(node_digest, profile, last), api.nodes)
        fenced = _copy_history(api, node, tape)
        for other, value in zip(api.nodes, digests):
            tape.write("copy", node=other, digest=value)
    _prove_checkpoints(api, out, tape)
    rng = random.Random(last)
    sample = rng.choices(range(1, last + 1), k=SAMPLE) + rng.choices(fenced or [last], k=SAMPLE)
    _verify(api, sorted(set(sample)), launcher, profile.parent / "receipt.pub", out, tape)
    tape.close()


def _copy_history(api: Api, node: str, tape: Tape) -> list[int]:
    """Returns the ids of the receipts that fence someone."""
    versions, fenced = set(), []
    for receipt in all_receipts(api, node):
        versions.add(receipt["registry_version"])
        if receipt["counts"]["fenced"]:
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
    forged = out / "forged.json"
    forged.write_text(json.dumps(full | {"epoch": full["epoch"] + 1}))
    for genuine, files in ((True, sorted(folder.iterdir())), (False, [forged])):
        command = [str(word) for word in (launcher, "verify", "--key", key, *files)]
        result = subprocess.run(command, capture_output=True, check=False)
        tape.write("verified", genuine=genuine, files=len(files), exit=result.returncode)
