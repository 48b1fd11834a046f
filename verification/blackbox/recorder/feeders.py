"""Reads each node's count of the messages that feeders sent it. A restart resets it."""

import time
from contextlib import suppress

from .api import Api, NoAnswer
from .sink import Sink
from .tape import now_us

SERIES = 'fenceline_agent_messages_total{kind="children"}'
EVERY_S = 1


def watch(api: Api, node: str, sink: Sink) -> None:
    last = 0
    while True:
        with suppress(NoAnswer), api.open(node, "/metrics", None, {}, 2) as response:
            for line in response.read().decode().splitlines():
                if line.startswith(SERIES):
                    count = round(float(line.split()[1]))
                    if more := count - last if count >= last else count:
                        sink.record("from-feeders", node=node, at=now_us(), more=more)
                    last = count
        time.sleep(EVERY_S)
