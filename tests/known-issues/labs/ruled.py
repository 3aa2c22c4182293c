"""What a thief's own client needs: a wallet's keys and address, and the answer to a job."""

import asyncio
import hashlib

from harness.api import word
from protocol.encoding import named_hash, uint
from protocol.transactions import Address


async def verdict(caller, job):
    """Sends a `Prove` until it has a lasting answer, and gives that with its message."""
    while word(reply := await caller.call(prove=job)) in (
        "accepted",
        "pending",
        "POOL_FULL",
        "OVERLOADED",
        "UNAVAILABLE",
        "RATE_LIMITED",
        "BEHIND",
    ):
        await asyncio.sleep(0.2)
    return word(reply), reply.refusal.message


def address_of(words):
    digits = ["qpzry9x8gf2tvdw0s3jn54khce6mua7l".index(it) for it in words[6:-6]]
    raw = (int("".join(f"{it:05b}" for it in digits)[: 77 * 8], 2)).to_bytes(77, "big")
    return Address(raw[1:5], raw[5:37], raw[37:69], raw[69:77])


def derive(secret, purpose, context=b""):
    return named_hash(
        "wallet key", secret + uint(len(purpose), 4) + purpose + uint(len(context), 4) + context
    )


def seed_of(phrase):
    return hashlib.pbkdf2_hmac("sha512", phrase.encode(), b"mnemonic", 2048)[:32]
