"""Faults to plant in a clean record, to show that the judge finds each."""
