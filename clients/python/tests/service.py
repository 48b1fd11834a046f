"""Serves /TICKET/TICKET/... as a bulk response, and /TICKET?whole as one record."""

import sys
from collections.abc import Iterable
from wsgiref.simple_server import make_server
from wsgiref.types import StartResponse, WSGIEnvironment

from fenceline import http


def application(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
    tickets = environ["PATH_INFO"].split("/")[1:]
    if environ["QUERY_STRING"] == "whole":
        start_response("200 OK", [http.header(tickets)])
        return [b"whole"]
    start_response("200 OK", [("Content-Type", "application/x-ndjson"), http.bulk_header()])
    return (http.line(b"%d" % number, [ticket]) for number, ticket in enumerate(tickets))


with make_server("127.0.0.1", int(sys.argv[1]), application) as server:
    print("listening", flush=True)
    server.serve_forever()
