"""Which keys count, as the directives so far have left them."""

from protocol.amendments import EMPTY_REVISION, Amendment, Change, RegisteredKey, read_text
from protocol.encoding import decode
from protocol.proofs import DEVICE_GRANT, FREEZE


class Register:
    def __init__(self) -> None:
        self.revoked: set[bytes] = set()
        self._revision = EMPTY_REVISION
        self._keys: dict[bytes, RegisteredKey] = {}
        self._dismissed: set[bytes] = set()
        self._requires_registration = False

    def admits(self, key: bytes) -> bool:
        return key not in self.revoked and (key in self._keys or not self._requires_registration)

    def is_officer(self, key: bytes) -> bool:
        return key in self._keys and key not in self.revoked

    def compare_and_set(self, amendment: Amendment, officer: bytes | None) -> bool:
        """Whether the amendment takes effect. If so, the caller makes its changes."""
        latest_ms = (1 << 42) + int.from_bytes(amendment.expects[:8], "little")
        only_freezes = amendment.time_ms <= latest_ms and all(
            kind == Change.CONTROL and body[:1] == FREEZE for kind, body in amendment.changes
        )
        is_allowed = officer is None or (self.is_officer(officer) and only_freezes)
        if amendment.expects != self._revision or not is_allowed:
            return False
        self._revision = amendment.revision
        return True

    def change(self, kind: Change, body: bytes) -> None:
        if kind == Change.REQUIRE_REGISTRATION:
            self._requires_registration = True
        elif kind == Change.REVOKE:
            self.revoked.add(body)
        elif kind == Change.DISMISS:
            name = decode(read_text, body)
            self._dismissed.add(name)
            self.revoked.update(each.key for each in self._keys.values() if each.name == name)
        elif kind == Change.REGISTER:
            self._register(decode(RegisteredKey.read, body))

    def _register(self, new: RegisteredKey) -> None:
        if new.key in self._keys:
            return
        holders = ((each.name, each.grant) for each in self._keys.values())
        is_same_holder = new.grant[:1] != DEVICE_GRANT or (new.name, new.grant) in holders
        if new.name in self._dismissed and is_same_holder:
            self.revoked.add(new.key)
        self._keys[new.key] = new
