"""A route is a component and one of its ways of writing, such as 'h1.java/file'.

A patient's data is the text '<ROUTE TICKET>', so whoever finds it at a destination knows which
grant it is under without asking the component.
"""

import re

DATA = re.compile(rb"<([\w.-]+/[\w-]+) ([\w-]+)>")
LONGEST_DATA = 200
ATTACHMENT = "." * 4_000

# How many ports after the sink's each of the recorder's servers listens.
DISPATCHER, DATABASE, BROKER, HAPI, KEYCLOAK = 1, 2, 3, 7, 8

# The Spring service passes these requests' bodies on.
FORWARDED = ("okhttp", "rest", "archive")
# These must work, and must tell their callers of refusals.
ASKED = (
    *("java/file", "java/plain-file", "java/task", "java/export"),
    *("java/socket", "java/plain-socket", "java/child", "java/plain-child"),
    *("java/table", "java/jdbc", "java/reimport", "java/send", "java/download"),
    *("spring/post", "spring/download", "spring/cached", *(f"spring/{way}" for way in FORWARDED)),
    *("python/file", "python/export", "python/commit", "python/download"),
)
# When one of these asks for its next job without a complaint, the last one's data must have landed.
CERTAIN = (
    *("java/file", "java/plain-file", "java/export", "java/table", "java/jdbc", "java/send"),
    *("python/file", "python/export", "python/commit"),
)
# stacks/clients.py reads back what it wrote through these.
READ_BACK = ("spring/notes", "spring/results", "python/results")
# These take their jobs from Kafka, where a revoked one is skipped.
QUEUED = ("spring/listener", "spring/send", "java/consumer")
# These ignore revokes, so each kind of observer must find one late.
UNGUARDED = tuple(f"java/unguarded-{way}" for way in ("file", "socket", "jdbc", "send"))


def data(route: str, ticket: str) -> str:
    return f"<{route} {ticket}>\n"


def on(hosts: list[str], routes: tuple[str, ...]) -> set[str]:
    return {f"{host}.{route}" for host in hosts for route in routes}
