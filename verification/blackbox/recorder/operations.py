"""The plan's steps 'add-node NAME', 'remove-node NAME' and 'back-up NAME', by the command line."""

from .run import Run
from .tape import Tape, now_us

COMMANDS = {"add-node": ("node", "add"), "remove-node": ("node", "remove"), "back-up": ("backup",)}
TRIES = 3


def record(run: Run) -> None:
    tape = Tape(run.out, "operations")
    for step in run.steps(*COMMANDS):
        run.sleep_until(step.second)
        (node,) = step.words
        for _ in range(TRIES):
            sent = now_us()
            status, reply = run.command(*COMMANDS[step.action], node, "--timeout", "30")
            tape.write(step.action, node=node, sent=sent, got=now_us(), exit=status, reply=reply)
            if status == 0:
                break
    tape.close()
