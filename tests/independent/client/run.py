"""One run: fund the households, play random scenarios, close, and reread every replica."""

import asyncio
import multiprocessing
import random
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path

from client import controls, forgeries, holds, scenarios, watchers
from client.caller import Caller
from client.copier import BLOCKS, HEADERS, Copier, reread
from client.histories import record_histories
from client.household import Household
from client.registration import register_devices
from client.servers import Network
from client.tasks import stop
from client.wallet import Plan, Wallet
from protocol.amendments import Change
from protocol.crypto import Signer
from protocol.encoding import Invalid, uint
from protocol.proofs import FIRST_RULEBOOK, RELEASE
from record import UPGRADED, Clock, Recorder, Setting, Stray, Trouble

Scenario = Callable[[Household, Wallet, Wallet], Awaitable[None]]
WEIGHTS: dict[Scenario, int] = {
    scenarios.pay: 6,
    scenarios.pay_equal_notes: 1,
    scenarios.claim: 6,
    scenarios.pay_and_claim_in_bulk: 1,
    scenarios.rotate_key: 1,
    scenarios.race_two_devices: 3,
    scenarios.race_claim_and_reclaim: 3,
    scenarios.spend_twice: 3,
    scenarios.send_copies: 2,
    scenarios.resubmit: 4,
    scenarios.pay_near_expiry: 4,
    scenarios.pay_near_deadline: 4,
    scenarios.claim_under_old_anchor: 2,
    scenarios.cancel: 3,
    scenarios.pay_in_a_chain: 4,
    scenarios.walk_away: 3,
    scenarios.replay_datagram: 3,
    scenarios.read_around: 3,
    scenarios.read_history: 2,
    forgeries.crowd_the_nonce: 1,
    forgeries.pass_through_a_crowd: 1,
    forgeries.alter_intent: 2,
    forgeries.shadow: 2,
    forgeries.prove_without_right: 2,
    forgeries.prove_with_revoked_key: 1,
    forgeries.cheat_the_kernel: 2,
    forgeries.reclaim_early: 1,
    holds.capture_a_part: 2,
    holds.capture_near_expiry: 1,
    holds.race_charge_and_cancel: 1,
    holds.cheat_on_a_hold: 1,
    forgeries.cheat_the_ledger: 2,
    forgeries.break_the_form: 1,
}
OPENING_BALANCE = 10**9
MOST_HOUSEHOLDS = 450  # One mint funds every wallet.


@dataclass(frozen=True)
class Options:
    network: Path
    out: Path
    seconds: float
    households: int
    seed: int
    patience: float
    """How long the network may take to finish everything, once `seconds` are over."""
    excerpt: bool
    gateways_in_a_zone: int | None


def is_offered(scenario: Scenario, options: Options) -> bool:
    """No rotation suits both a prover of release 0.5.0 and a later one."""
    opening = (options.network / "operator/opening").read_bytes()
    rulebook = uint(Change.RULEBOOK, 1) + FIRST_RULEBOOK
    began_new = any(uint(release, 2) + rulebook in opening for release in (6, RELEASE))
    return scenario is not scenarios.rotate_key or began_new or (options.out / UPGRADED).exists()


async def play(home: Household, until: float, options: Options) -> None:
    for wallet in home.wallets:
        await home.claim_all(wallet)
    deck = [scenario for scenario, weight in WEIGHTS.items() for _ in range(weight)]
    while time.monotonic() < until:
        home.rng.shuffle(deck)
        for scenario in deck:
            if time.monotonic() < until and is_offered(scenario, options):
                await scenario(home, *home.rng.sample(home.wallets, 2))
                await asyncio.sleep(home.rng.uniform(0, 0.2))
    await home.close()


class Run:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.network = network = Network(options.network, options.gateways_in_a_zone)
        if network.genesis.header.version == 1:
            raise SystemExit("This network began at version 1. A run needs a new network.")
        self.rng = random.Random(options.seed)
        housed = 2 * (1 + options.households)
        self.habits = list(product(watchers.AT_EACH_GATEWAY, network.gateways))
        owners = [network.issuer, *(Signer() for _ in range(housed + len(self.habits) - 1))]
        self.wallets = [Wallet(network.genesis, network.authority, owner) for owner in owners]
        accounts = {wallet.account for wallet in self.wallets}
        mailboxes = {mailbox for wallet in self.wallets for mailbox in wallet.next_positions}
        setting = Setting(network.genesis, accounts, mailboxes, network.nodes, options.excerpt)
        self.recorder = Recorder(options.out, setting, network.operator / "funded.bin")
        self.recorder.add(Clock(time.time() - time.monotonic()))
        self.callers: list[Caller] = []
        self.treasury, *self.homes = [
            Household(self.caller(), self.wallets[first : first + 2])
            for first in range(0, housed, 2)
        ]
        self.payers = [Household(self.caller(), [wallet]) for wallet in self.wallets[housed:]]

    def caller(self) -> Caller:
        self.callers.append(Caller(self.network, self.recorder, random.Random(self.rng.random())))
        return self.callers[-1]

    async def within(self, seconds: float, what: str, work: Awaitable[object]) -> None:
        try:
            await asyncio.wait_for(work, seconds)
        except TimeoutError:
            self.recorder.add(Trouble(f"{what} did not end"))
        except Invalid as error:
            self.recorder.add(Trouble(f"{what} stopped at a false answer: {error}"))

    async def fund(self) -> None:
        treasury, issuer = self.treasury, self.wallets[0]
        notes = [treasury.note_for(wallet, OPENING_BALANCE) for wallet in self.wallets]
        mint = Plan(issuer, "mint", pays=notes, minted=OPENING_BALANCE * len(notes))
        if not await treasury.carry_out(mint):
            raise SystemExit("The issuer's account has been used. A run needs a new network.")
        for caller in self.callers:
            caller.height = treasury.caller.height

    async def watch_servers(self, copier: Copier) -> None:
        """Probes every server, and samples every replica's blocks, from when each is known."""
        servers, watched = self.network.servers, 0
        async with asyncio.TaskGroup() as tasks:
            while True:
                for server in servers[watched:]:
                    tasks.create_task(watchers.probe(self.caller(), server, 0.1))
                    if server not in self.network.gateways:
                        tasks.create_task(copier.sample(server))
                watched = len(servers)
                await asyncio.sleep(0.1)

    async def use_network(self, copier: Copier) -> None:
        options, network = self.options, self.network
        await asyncio.wait_for(register_devices(network, self.wallets), options.patience)
        await asyncio.wait_for(self.fund(), options.patience)
        watching = [watchers.probe(self.caller(), server, 2) for server in network.uncertified]
        watching.append(self.watch_servers(copier))
        watching += [watchers.listen(self.caller(), home.wallets[0]) for home in self.homes]
        tasks = [*map(asyncio.create_task, watching)]
        until, limit = time.monotonic() + options.seconds, options.seconds + options.patience
        paying = [play(home, until, options) for home in self.homes]
        others = self.wallets[len(self.treasury.wallets) :]
        if options.excerpt:  # It holds no directives, by which a control's refusals are judged.
            paying.append(self.treasury.close())
        else:
            paying.append(controls.govern(self.treasury, others, until))
        paying += [
            watchers.keep_paying(home, *habit, until)
            for home, habit in zip(self.payers, self.habits, strict=True)
        ]
        await asyncio.gather(*(self.within(limit, "a household", each) for each in paying))
        await self.within(options.patience, "a watcher", stop(tasks))

    async def read_histories(self) -> None:
        caller = self.caller()
        caller.height = max(each.height for each in self.callers)
        await record_histories(caller, [wallet.account for wallet in self.wallets])

    async def copy_to_the_tip(self, copier: Copier) -> None:
        """Goes past the highest height in any answer, which also shows that blocks still come."""
        highest = max(caller.height for caller in self.callers)
        while copier.copied <= highest + 1:
            await asyncio.sleep(0.1)

    async def reread_replicas(self, copier: Copier) -> None:
        copied = copier.part, copier.copied
        names, loop = [each.name for each in self.network.replicas], asyncio.get_running_loop()
        folder, patience = self.options.network, self.options.patience
        with ProcessPoolExecutor(len(names), multiprocessing.get_context("spawn")) as pool:
            readers = [
                loop.run_in_executor(
                    pool, reread, folder, name, self.network.addresses[name], *copied, patience
                )
                for name in names
            ]
            for copies in await asyncio.gather(*readers):
                for copy in copies:
                    self.recorder.add(copy)


async def run(options: Options) -> None:
    this = Run(options)
    copier = Copier(this.network, this.recorder, this.rng, HEADERS if options.excerpt else BLOCKS)
    copying = asyncio.create_task(copier.follow())
    try:
        await this.use_network(copier)
        if options.excerpt:
            await this.within(options.patience, "reading the histories", this.read_histories())
        await this.within(options.patience, "copying the chain", this.copy_to_the_tip(copier))
        copying.cancel()
        await this.reread_replicas(copier)
    finally:
        for gateway in this.network.gateways:
            for stray in gateway.stray_ids:
                this.recorder.add(Stray(gateway.name, f"call {stray} of a session"))
        this.recorder.close()
        await this.network.close()
