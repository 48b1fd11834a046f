"""Checks a record against the promises in docs/promises.md."""
