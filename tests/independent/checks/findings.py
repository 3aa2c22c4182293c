"""The checks by name, and the violations found."""

from collections import Counter, defaultdict
from enum import Enum

EXAMPLES_KEPT = 5


class Check(Enum):
    """Each value starts with the promise that the check guards. PROMISES.md says more."""

    BLOCK_PROOF = "P1 a block has no majority's attestations"
    RECEIPT = "P1 a receipt is false, or the final chain does not hold what it shows"
    COPIES_AGREE = "P1 a replica's copy of a block differs from the one first served"
    SPENT_ONCE = "P2 a note was spent twice"
    ACCOUNT_CHAIN = "P2 a transaction does not follow its account's last one"
    FIRST_WINS = "P2 a transaction that broke no rule was rejected"
    STATE_ROOTS = "P2 an account or nullifier root is not that of the replayed state"
    HEADER_FIELDS = "P3 a header does not follow from its parent and its body"
    VERSION = "P3 a block or a transaction is not of the version that the upgrade gives it"
    BLOCK_TIME = "P3 a block's time is over a minute out, though most replicas' clocks were right"
    ONE_HISTORY = "P3 an answer holds a header that is not in the final chain"
    NEVER_BACKWARD = "P3 an answer comes from below the height that its client had seen"
    READ_IS_TRUE = "P3 a read's proof fails, or its contents are not the chain's"
    HISTORY = "P3 a page of an account's transactions is not the chain's"
    TRANSACTION_ONCE = "P4 an intent committed twice"
    PAYMENT_ONCE = "P4 a payment committed twice"
    FIRST_RECEIPT = "P4 a committed transaction was answered with something but its receipt"
    NOT_LATE = "P5 a transaction committed outside the 60 blocks after its reference"
    BLOCK_PACE = "P5 blocks came faster than the interval"
    REFUSAL_FORM = "P5 a refusal lacks its retry signal or has the wrong status"
    PAST_DEADLINE = "P5 an intent committed after its deadline"
    CHAIN_CLOCK = "P5 the chain clock fell, stood still or strayed from the time that passed"
    STALE_IS_TRUE = "P5 a reference that was still good was refused as stale"
    STRANGER_REFUSED = "P6 a replica answered a caller that has no certificate"
    ENTRY_PROOF = "P6 an entry is malformed, or its proof fails"
    LEDGER_RULES = (
        "P6 a transaction with a revoked key, or a false reference, era or form committed"
    )
    NO_FORGERY = "P6 a forgery, or a transaction that its owner never built, committed"
    HOLD_TERMS = "P6 a hold was consumed outside its time, or its rest did not go back"
    REMOVED_KEY = "P1 a key that was removed or replaced attests new blocks, or still could"
    NEWEST_CHARTER = "P3 a server gave a false charter, or one older than its answer's height"
    CONTROLS_HOLD = "P6 a transaction committed past a freeze, the ceiling or the need of a permit"
    STOPPED_IS_TRUE = "P6 a transaction was refused for a control that did not hold"
    HONEST_NOT_REFUSED = "P6 an honest request was refused as bad"
    PASS_HOLDS = "P6 a job that showed its owner's pass was turned away for a stranger's rivals"
    STRANGER_ORDERED = "P6 an unsigned intent, or one that extends no real state, reached the log"
    AMPLIFICATION = "P6 an address was sent over three times the bytes that it sent"
    REPLAY_UNANSWERED = "P6 a recorded datagram drew another reply"
    PAYMENTS_GO_ON = "P7 a phone got no receipt for over 5 s, though enough nodes were well"
    GATEWAY_SERVES = "P7 a gateway with no fault held a wallet for over 5 s, or kept it away"
    REPLY_ID = "P7 a reply does not name the call that it answers"
    FRESH = "P7 a server answered from far behind the chain"
    EVERY_REPLICA_WHOLE = "P7 a replica could not serve the whole chain at the end"
    NEVER_IS_TRUE = "P8 a 'will never commit' was taken back, or its reason is false"
    PENDING_IS_TRUE = "P8 'pending' was said of a transaction that could no longer commit"
    ACCEPTED_IS_TRUE = "P8 'accepted' was said to a Submit, or of a witness that breaks a rule"
    JOB_GOES_ON = "P8 an accepted job did not commit without its caller, though it could"
    ACCEPTED_OUTLIVES = "P8 an accepted job was lost or held up with one gateway or zone"
    SUBSCRIPTION = "P8 a gateway with no fault told a listener late, or sent it away early"
    ALL_END = "P8 a transaction got no final answer, or the client could not finish"
    MAILBOX_WHOLE = "P8 a page of a mailbox is not exactly the chain's notes"
    ALL_CLAIMED = "P8 a committed note could not be found and claimed"
    VALUE = "P8 value was made or lost"


class Findings:
    def __init__(self) -> None:
        self.counts: Counter[Check] = Counter()
        self.examples: defaultdict[Check, list[str]] = defaultdict(list)
        self.figures: dict[str, object] = {}
        """How much was checked, so that a run which tested nothing shows as one."""

    def add(self, check: Check, evidence: str) -> None:
        self.counts[check] += 1
        if self.counts[check] <= EXAMPLES_KEPT:
            self.examples[check].append(evidence)

    def violations(self) -> dict[str, object]:
        return {
            check.name: {"what": check.value, "count": count, "examples": self.examples[check]}
            for check, count in self.counts.items()
        }
