"""A fleet file: the machines of a load test, and what each of them runs."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SERVERS = ("replica", "mirror", "dispatcher", "gateway")
ROLES = (*SERVERS, "prover", "load")


@dataclass(frozen=True)
class Machine:
    index: int
    host: str
    zone: str
    roles: tuple[str, ...]


@dataclass(frozen=True)
class Fleet:
    """Machine 0 is the operator's. It makes the network, and merges the records."""

    machines: list[Machine]
    # Without one, the load is that of `tally bench-ledger`.
    workload: Path | None
    accounts: int
    idle_accounts: int
    options: list[str]
    provers: int
    settings: dict[str, str]
    spike: dict[str, int] | None

    @staticmethod
    def read(path: Path, hosts: list[str]) -> "Fleet":
        file = keys_of(path)
        places = [place for group in file["machines"] for place in places_of(group)]
        if len(hosts) != len(places):
            raise SystemExit(f"{path} has {len(places)} machines, and --hosts names {len(hosts)}")
        machines = [Machine(index, hosts[index], *place) for index, place in enumerate(places)]
        return Fleet(
            machines,
            workload=(path.parent / file["workload"]).resolve() if "workload" in file else None,
            accounts=file["accounts"],
            idle_accounts=file.get("idle_accounts", 0),
            options=file.get("options", []),
            provers=file["provers"],
            settings=file.get("settings", {}),
            spike=file.get("spike"),
        )

    @property
    def operator(self) -> Machine:
        return self.machines[0]

    def of(self, role: str) -> list[Machine]:
        """In the order of the nodes' indexes."""
        return [machine for machine in self.machines if role in machine.roles]

    def servers_on(self, machine: Machine) -> list[str]:
        return [
            f"{role}-{self.of(role).index(machine)}" for role in SERVERS if role in machine.roles
        ]


def keys_of(path: Path) -> dict[str, Any]:
    """A file takes the keys that it lacks from its `base`, which is in the same folder."""
    file = tomllib.loads(path.read_text())
    return keys_of(path.with_name(file["base"])) | file if "base" in file else file


def places_of(group: dict[str, Any]) -> list[tuple[str, tuple[str, ...]]]:
    roles = tuple(group["runs"])
    if unknown := set(roles) - set(ROLES):
        raise SystemExit(
            f"a machine cannot run {', '.join(unknown)}: choose from {', '.join(ROLES)}"
        )
    return [(zone, roles) for zone, count in group["count"].items() for _ in range(count)]
