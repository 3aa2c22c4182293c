"""Records in which a hold's terms are not kept."""

from dataclasses import replace

from doctoring import Run, flagged_as

from checks.findings import Check
from protocol.encoding import decode
from protocol.transactions import Hold, Witness


@flagged_as(Check.HOLD_TERMS)
def a_capture_after_the_expiry(run: Run) -> None:
    attempt = next(each for each in run.committed_attempts() if each.scenario == "capture")
    witness = decode(Witness.read, attempt.witness)
    ((note, path),) = witness.inputs
    expired = note._replace(condition=Hold(0, 1, is_cancellable=False))
    attempt.witness = replace(witness, inputs=[(expired, path)]).encode()
