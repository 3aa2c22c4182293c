"""Ed25519 signatures, and HPKE (RFC 9180) built from its primitives."""

import hmac
import os
from functools import lru_cache

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from protocol.encoding import Invalid, named_hash, uint

KEM_SUITE = b"KEM\x00\x20"
HPKE_SUITE = b"HPKE\x00\x20\x00\x01\x00\x01"


class Signer:
    def __init__(self, seed: bytes | None = None) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(seed or os.urandom(32))
        self.public = self._key.public_key().public_bytes_raw()

    def sign(self, digest: bytes) -> bytes:
        return self._key.sign(digest)


def first_owner(seed: bytes) -> Signer:
    """Owner key 0 of a wallet's seed, as docs/wallet-rules.md derives it."""

    def derive(secret: bytes, *parts: bytes) -> bytes:
        sized = b"".join(uint(len(part), 4) + part for part in parts)
        return named_hash("wallet key", secret + sized)

    return Signer(derive(derive(seed, b"generation", b"\0"), b"owner", b""))


@lru_cache(maxsize=1 << 16)
def signed_by(key: bytes, digest: bytes, signature: bytes) -> bool:
    """RFC 8032's check, which passes every honest signature and nothing that ZIP-215 fails."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, digest)
    except InvalidSignature:
        return False
    return True


def _extract(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def _expand(suite: bytes, key: bytes, label: bytes, info: bytes, size: int) -> bytes:
    labelled = size.to_bytes(2, "big") + b"HPKE-v1" + suite + label + info
    return hmac.digest(key, labelled + b"\1", "sha256")[:size]


class Context:
    """What both sides derive from one key agreement. It seals one message."""

    def __init__(self, agreed: bytes, encapsulated: bytes, recipient: bytes, info: bytes) -> None:
        self.encapsulated = encapsulated
        extracted = _extract(KEM_SUITE, b"", b"eae_prk", agreed)
        shared = _expand(KEM_SUITE, extracted, b"shared_secret", encapsulated + recipient, 32)
        context = b"\0" + _extract(HPKE_SUITE, b"", b"psk_id_hash", b"")
        context += _extract(HPKE_SUITE, b"", b"info_hash", info)
        secret = _extract(HPKE_SUITE, shared, b"secret", b"")
        self._key = _expand(HPKE_SUITE, secret, b"key", context, 16)
        self._nonce = _expand(HPKE_SUITE, secret, b"base_nonce", context, 12)
        self._exporter = _expand(HPKE_SUITE, secret, b"exp", context, 32)

    def seal(self, associated: bytes, plaintext: bytes) -> bytes:
        return self.encapsulated + AESGCM(self._key).encrypt(self._nonce, plaintext, associated)

    def unseal(self, associated: bytes, ciphertext: bytes) -> bytes:
        return decrypt(self._key, self._nonce, associated, ciphertext)

    def export(self, label: bytes, size: int) -> bytes:
        return _expand(HPKE_SUITE, self._exporter, b"sec", label, size)


def decrypt(key: bytes, nonce: bytes, associated: bytes, ciphertext: bytes) -> bytes:
    try:
        return AESGCM(key).decrypt(nonce, ciphertext, associated)
    except InvalidTag as error:
        raise Invalid("the sealed bytes do not open") from error


class SealingKey:
    def __init__(self, secret: bytes | None = None) -> None:
        self._key = X25519PrivateKey.from_private_bytes(secret or os.urandom(32))
        self.public = self._key.public_key().public_bytes_raw()

    def agree(self, other: bytes) -> bytes:
        return self._key.exchange(X25519PublicKey.from_public_bytes(other))

    def unseal(self, info: bytes, associated: bytes, sealed: bytes) -> bytes:
        context = Context(self.agree(sealed[:32]), sealed[:32], self.public, info)
        return context.unseal(associated, sealed[32:])


def context_for(recipient: bytes, info: bytes, ephemeral_secret: bytes | None = None) -> Context:
    ephemeral = SealingKey(ephemeral_secret)
    return Context(ephemeral.agree(recipient), ephemeral.public, recipient, info)
