"""The charter, which lists the network's present keys and replicas."""

from typing import NamedTuple, Self

from protocol.encoding import Reader

MOST_REPLICAS = 5
LARGEST_CHARTER = 48 << 10


def key(reader: Reader) -> bytes:
    return reader.take(32)


def blob(reader: Reader) -> bytes:
    return reader.take(reader.uint(4))


class KeySet(NamedTuple):
    keys: bytes
    """Places in the charter's `replica_keys`."""
    last_height: int | None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(blob(reader), reader.option(lambda rest: rest.uint(8)))

    def counts_at(self, height: int) -> bool:
        return self.last_height is None or height <= self.last_height


class Member(NamedTuple):
    name: str
    key: int
    address: str
    """Empty if it is where genesis put it."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        index, place, address, _zone = reader.uint(4), reader.uint(1), blob(reader), blob(reader)
        return cls(f"replica-{index}", place, address.decode())


class Charter(NamedTuple):
    serial: int
    replica_keys: list[bytes]
    key_sets: list[KeySet]
    replicas: list[Member]
    leaving: list[Member]
    pool: bytes
    issuer: bytes

    @classmethod
    def first(cls, replica_keys: list[bytes], pool: bytes, issuer: bytes) -> Self:
        places = bytes(range(len(replica_keys)))
        members = [Member(f"replica-{place}", place, "") for place in places]
        return cls(0, replica_keys, [KeySet(places, None)], members, [], pool, issuer)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        serial, _time_ms = reader.uint(4), reader.uint(8)
        keys, sets = reader.hashes(), reader.sequence(KeySet.read)
        replicas, leaving = reader.sequence(Member.read), reader.sequence(Member.read)
        charter = cls(serial, keys, sets, replicas, leaving, key(reader), key(reader))
        reader.sequence(blob)  # The TLS authorities,
        for _ in range(2):  # the added and the former gateways,
            reader.sequence(lambda rest: (blob(rest), rest.option(key)))
        reader.sequence(lambda rest: (blob(rest), rest.uint(4)))  # and the retired certificates.
        return charter

    def may_follow(self, earlier: "Charter") -> bool:
        """Whether the ledger takes it. That its new keys are sound is not checked."""
        keys, sets = self.replica_keys, [each.keys for each in self.key_sets]
        names = [member.name for member in self.replicas]
        return (
            self.serial > earlier.serial
            and keys[: len(earlier.replica_keys)] == earlier.replica_keys
            and sets[: len(earlier.key_sets)] == [each.keys for each in earlier.key_sets]
            and len(set(keys)) == len(keys)
            and all(len(each) >= 2 for each in sets)
            and names == [name for name in REPLICA_NAMES if name in names]
            and self.key_sets[-1] == (bytes(sorted(each.key for each in self.replicas)), None)
        )

    def has_majority(self, signers: list[int], height: int) -> bool:
        return any(
            each.counts_at(height) and 2 * len({*signers} & {*each.keys}) > len(each.keys)
            for each in self.key_sets
        )


REPLICA_NAMES = [f"replica-{index}" for index in range(MOST_REPLICAS)]
