"""Runs one machine's programs, and gives them the faults that a plan has for it."""
