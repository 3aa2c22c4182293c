"""A wallet for the Tally payments ledger. Amounts are whole minor units, and calls block."""

import atexit
import os
from typing import TYPE_CHECKING

from . import _buffer, _equality
from ._generated.tally_wallet import (
    Approved,
    Arrival,
    Balance,
    Charge,
    Charged,
    ChargeOutcome,
    Claimed,
    Closing,
    Commit,
    Connection,
    Entry,
    ExpiryListener,
    Held,
    HistoryPage,
    HoldEntry,
    HoldStatus,
    Incoming,
    Kind,
    Limits,
    Listener,
    Movement,
    MovementKind,
    Options,
    Payment,
    PaymentRequest,
    PendingRecovery,
    Policy,
    PolicyStatus,
    Power,
    Proposal,
    ProvedPayment,
    Requested,
    RequestStatus,
    Role,
    RoleUsage,
    ShownOrder,
    Signer,
    SigningRequest,
    Standing,
    Status,
    Stop,
    Submitted,
    SupplyAt,
    Wallet,
    account_of,
    approve_recovery,
    drop_inherited_locks,
    member_key,
    new_phrase,
    parse_proposal,
    parse_request,
    request_recovery,
    stop_callbacks,
    verify_receipt,
)

if TYPE_CHECKING:
    # The generator attaches the kinds at run time, where a type checker cannot see them.
    class WalletError(Exception):
        Invalid: type["WalletError"]
        Failed: type["WalletError"]
        Unknown: type["WalletError"]
        Partial: type["WalletError"]
        Unreachable: type["WalletError"]
        Lost: type["WalletError"]
        LockedOut: type["WalletError"]
        Passphrase: type["WalletError"]
        Storage: type["WalletError"]
        Uncertain: type["WalletError"]
        code: str
        reason: str

else:
    from ._generated.tally_wallet import WalletError

    WalletError.__str__ = lambda self: self.reason
    # So that one can cross between processes.
    WalletError.__reduce__ = lambda self: (type(self), (self.code, self.reason))

_buffer.install()
_equality.install()
atexit.register(stop_callbacks)
os.register_at_fork(after_in_child=drop_inherited_locks)

__all__ = [
    "Approved",
    "Arrival",
    "Balance",
    "Charge",
    "ChargeOutcome",
    "Charged",
    "Claimed",
    "Closing",
    "Commit",
    "Connection",
    "Entry",
    "ExpiryListener",
    "Held",
    "HistoryPage",
    "HoldEntry",
    "HoldStatus",
    "Incoming",
    "Kind",
    "Limits",
    "Listener",
    "Movement",
    "MovementKind",
    "Options",
    "Payment",
    "PaymentRequest",
    "PendingRecovery",
    "Policy",
    "PolicyStatus",
    "Power",
    "Proposal",
    "ProvedPayment",
    "RequestStatus",
    "Requested",
    "Role",
    "RoleUsage",
    "ShownOrder",
    "Signer",
    "SigningRequest",
    "Standing",
    "Status",
    "Stop",
    "Submitted",
    "SupplyAt",
    "Wallet",
    "WalletError",
    "account_of",
    "approve_recovery",
    "member_key",
    "new_phrase",
    "parse_proposal",
    "parse_request",
    "request_recovery",
    "verify_receipt",
]
