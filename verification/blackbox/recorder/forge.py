"""Alters tickets as someone who knows their layout could: a later stamp, and a mended check."""

import base64
import struct

PREFIX = "fl1_"
BODY = struct.Struct(">qiii")
CASTAGNOLI = 0x82F63B78


def raised(ticket: str, by: int) -> str:
    cluster, grant, app, stamp = BODY.unpack_from(base64.urlsafe_b64decode(ticket[len(PREFIX) :]))
    body = BODY.pack(cluster, grant, app, stamp + by)
    return PREFIX + base64.urlsafe_b64encode(body + _crc32c(body).to_bytes(4)).decode()


def _crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (CASTAGNOLI if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF
