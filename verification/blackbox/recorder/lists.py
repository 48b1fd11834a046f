"""The lists of some revokes, in small pages that each come from another node."""

import random
from collections.abc import Callable
from itertools import cycle

from .api import Api, insist
from .tape import Json, Tape

OF_EACH_KIND = 8
PAGE = 40
MOST_GRANTS = 2_000


def record_lists(api: Api, receipts: list[Json], tape: Tape) -> None:
    kinds: dict[tuple[str, ...], list[int]] = {}
    for receipt in receipts:
        if 0 < receipt.get("ended", 0) <= MOST_GRANTS:
            kinds.setdefault(tuple(receipt["target"]), []).append(receipt["id"])
    rng, nodes = random.Random(len(receipts)), cycle(api.nodes)
    for ids in kinds.values():
        for receipt_id in rng.sample(ids, min(len(ids), OF_EACH_KIND)):
            record_list(api, receipt_id, lambda: next(nodes), tape)


def record_list(api: Api, receipt_id: int, next_node: Callable[[], str | None], tape: Tape) -> None:
    asked: Json = {"receipt": receipt_id, "limit": PAGE}
    page = insist(api, next_node(), "/v1/affected", asked)
    grants = page["grants"]
    while "next" in page:
        page = insist(api, next_node(), "/v1/affected", asked | {"after": page["next"]})
        grants += page["grants"]
    tape.write("list", id=receipt_id, grants=grants, exact=page["exact"], note=page["proof"]["note"])
