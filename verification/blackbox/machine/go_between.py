"""Stands between agents and a real relay, reports each parcel to the sink, and lies when told to.

It knows only the framing in relay.proto: a varint length, and then a message with one field.
"""

import asyncio
import ssl
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

Address = tuple[str, int]
Lie = Callable[[bytes], Awaitable[tuple[bytes, str]]]

WANT, PARCEL, LACKS = 0x0A, 0x12, 0x1A
KINDS = {0x12: "block", 0x1A: "page"}


async def _read(reader: asyncio.StreamReader) -> bytes:
    size = shift = 0
    while True:
        (byte,) = await reader.readexactly(1)
        size |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return await reader.readexactly(size)


def frame(message: bytes) -> bytes:
    size, length = len(message), bytearray()
    while size >= 0x80:
        length.append(size & 0x7F | 0x80)
        size >>= 7
    return bytes(length) + bytes([size]) + message


def _kind(message: bytes) -> str:
    if message[0] == LACKS:
        return "errand"
    last_of_length = next(i for i in range(1, len(message)) if message[i] < 0x80)
    return KINDS[message[last_of_length + 1]]


async def truth(message: bytes) -> tuple[bytes, str]:
    return frame(message), "passed"


class GoBetween:
    """`lie` gets each parcel or errand for an agent. It gives the bytes to send, and their fate."""

    def __init__(self, listen: Address, relay: Address, credential: Path, sink: Address) -> None:
        self.lie: Lie = truth
        self._relay = relay
        self._as_server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._as_server.verify_mode = ssl.CERT_REQUIRED
        self._as_server.load_verify_locations(credential / "authority.pem")
        # A relay shows a host's certificate, which OpenSSL does not accept from a server.
        self._as_client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._as_client.check_hostname = False
        self._as_client.verify_mode = ssl.CERT_NONE
        for context in (self._as_server, self._as_client):
            context.load_cert_chain(credential / "certificate.pem", credential / "key.pem")
        self._reports: asyncio.Queue[str] = asyncio.Queue()
        threading.Thread(target=asyncio.run, args=(self._run(listen, sink),), daemon=True).start()

    async def _run(self, listen: Address, sink: Address) -> None:
        async with await asyncio.start_server(self._serve, *listen, ssl=self._as_server):
            while True:
                with suppress(OSError):
                    _, writer = await asyncio.open_connection(*sink)
                    while True:
                        writer.write((await self._reports.get()).encode())
                        await writer.drain()
                await asyncio.sleep(0.2)

    async def _serve(
        self, from_agent: asyncio.StreamReader, to_agent: asyncio.StreamWriter
    ) -> None:
        subject = dict(each[0] for each in to_agent.get_extra_info("peercert")["subject"])
        host = subject["commonName"]
        with suppress(OSError):
            from_relay, to_relay = await asyncio.open_connection(*self._relay, ssl=self._as_client)
            directions = [
                asyncio.create_task(self._upwards(host, from_agent, to_relay)),
                asyncio.create_task(self._downwards(host, from_relay, to_agent)),
            ]
            await asyncio.wait(directions, return_when=asyncio.FIRST_COMPLETED)
            for direction in directions:
                direction.cancel()
            to_relay.transport.abort()
        to_agent.transport.abort()

    async def _upwards(
        self, host: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError, EOFError):
            while True:
                message = await _read(reader)
                if message[0] == PARCEL:
                    self._reports.put_nowait(f"parcel {host} {_kind(message)} fetched\n")
                writer.write(frame(message))

    async def _downwards(
        self, host: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError, EOFError):
            writer.write(frame(await _read(reader)))  # The version.
            while True:
                message = await _read(reader)
                sent, fate = await self.lie(message)
                self._reports.put_nowait(f"parcel {host} {_kind(message)} {fate}\n")
                writer.write(sent)
                await writer.drain()
