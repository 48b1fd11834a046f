"""Calls as lines of an open request to /v1/calls, which is how the Java client makes them."""

import asyncio
import itertools
import json
import queue
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from .api import Api, NoAnswer
from .tape import Json

PATH = "/v1/calls?wait=60ms"
# A reply's status and content, or None if the call or the stream has ended.
Replies = queue.SimpleQueue[tuple[int, Json] | None]


class Streams:
    """One stream to each node, shared by all threads. A thread of its own does the talking."""

    def __init__(self, api: Api) -> None:
        self._api = api
        self._numbers = itertools.count(1)
        self._streams: dict[str, Stream] = {}
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    @contextmanager
    def call(
        self, node: str, words: str, body: Json, timeout_s: float
    ) -> Iterator[Callable[[], tuple[int, Json]]]:
        """Gives a function that waits for the call's next reply."""
        replies: Replies = queue.SimpleQueue()

        def next_reply() -> tuple[int, Json]:
            try:
                reply = replies.get(timeout=timeout_s)
            except queue.Empty:
                reply = None
            if reply is None:
                raise NoAnswer("the call is over, or its stream is silent")
            return reply

        with self._api.occupying(node):
            self._loop.call_soon_threadsafe(self._send, node, words, body, replies)
            yield next_reply

    def _send(self, node: str, words: str, body: Json, replies: Replies) -> None:
        if node not in self._streams or self._streams[node].talking.done():
            if node in self._streams:
                self._api.shun(node)
            self._streams[node] = Stream(self._api, node)
        self._streams[node].send(next(self._numbers), f"{words} {json.dumps(body)}", replies)


class Stream:
    def __init__(self, api: Api, node: str) -> None:
        self._open: dict[int, Replies] = {}
        self._chunks: asyncio.Queue[bytes] = asyncio.Queue()
        self.talking = asyncio.create_task(self._talk(api, node))

    def send(self, number: int, call: str, replies: Replies) -> None:
        line = f"{number} {call}\n".encode()
        self._open[number] = replies
        self._chunks.put_nowait(b"%x\r\n%b\r\n" % (len(line), line))

    async def _talk(self, api: Api, node: str) -> None:
        host, port = node.rsplit(":", 1)
        headers = {"Host": node, "Transfer-Encoding": "chunked"} | api.authorization
        head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        try:
            reader, writer = await asyncio.open_connection(host, int(port), ssl=api.tls)
            writer.write(f"POST {PATH} HTTP/1.1\r\n{head}\r\n".encode())
            writing = asyncio.create_task(self._write(writer))
            try:
                await self._read(reader)
            finally:
                writing.cancel()
                writer.transport.abort()
        except (OSError, EOFError):
            pass
        finally:
            for replies in self._open.values():
                replies.put(None)

    async def _write(self, writer: asyncio.StreamWriter) -> None:
        while True:
            writer.write(await self._chunks.get())

    async def _read(self, reader: asyncio.StreamReader) -> None:
        if not (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200"):
            return
        rest = b""
        while size := int(await reader.readuntil(b"\r\n"), 16):
            *lines, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n")
            for number, kind, content in (line.split(b" ", 2) for line in lines):
                self._received(int(number), kind.decode(), json.loads(content))

    def _received(self, number: int, kind: str, content: Json) -> None:
        if number == 0:
            raise EOFError(f"the node ended the stream: {content}")
        if kind in ("accepted", "receipts"):
            self._open[number].put((200, content))
        elif kind in ("done", "problem"):
            replies = self._open.pop(number)
            replies.put((200 if kind == "done" else content["status"], content))
            replies.put(None)
