"""Each consumed hold against its terms, by the clock of the block that consumed it."""

from checks.findings import Check, Findings
from checks.replay import Chain, Committed
from protocol.transactions import Change, Hold, Witness, measured


def check_holds(chain: Chain, done: Committed, witness: Witness, findings: Findings) -> None:
    now = measured(chain.headers[done.height].clock_ms)
    for note, path in witness.inputs:
        if not isinstance(hold := note.condition, Hold):
            continue
        position = chain.headers[path.height].first_position + path.index
        place = f"the hold at {position}, by {done.id.hex()} at {now}"
        if note.recipient != done.intent.account:
            if not hold.is_cancellable and now < hold.expires:
                findings.add(Check.HOLD_TERMS, f"{place}: taken back early")
            continue
        changes = (made for made, _ in witness.outputs if made.condition == Change(position))
        rest = sum(change.amount for change in changes)
        change, address = note.change(position, rest)
        if change.sealed_to(address) not in done.intent.outputs:
            findings.add(Check.HOLD_TERMS, f"{place}: its sender got no change")
        if now >= hold.expires or (now < hold.opens and rest < note.amount):
            findings.add(Check.HOLD_TERMS, f"{place}: captured outside its period")
