"""Times holds, mandates, policies, recovery and tiers, as `timings.py` does payments.

python3 crates/wallet/store/business_timings.py target/release/tally
"""

import argparse
import importlib.util
import json
import os
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from timings import Server, Stopwatch, timing_on_a_network

HAS_WHEEL = importlib.util.find_spec("tally_wallet") is not None
if HAS_WHEEL:
    import tally_wallet


@contextmanager
def loaded(file: str) -> Iterator["tally_wallet.Wallet"]:
    wallet = tally_wallet.Wallet.load(file)
    yield wallet
    wallet.release()


def subscribe(watch: Stopwatch, to: str, payer: str, count: int) -> list[str]:
    terms = {"to": to, "amount": 30, "every": "month", "periods": 2}
    orders = (terms | {"key": str(key)} for key in range(count))
    with closing(Server(watch, payer)) as server, ThreadPoolExecutor(64) as threads:
        return [it["hold"] for it in threads.map(partial(server.post, "mandates"), orders)]


def time_a_biller(watch: Stopwatch, count: int) -> None:
    """The command line collects `count` mandates, and HTTP and Python up to 10,000 more each."""

    def named(what: str) -> str:
        return f"{what}, {count}"

    biller, office = named("biller"), named("office")
    in_a_call = min(count, 10_000)
    total = count + 2 * in_a_call
    to = watch.wallet(biller, "new")["address"]
    payers = [named(f"member {n}") for n in range(1 + total // 5000)]
    for payer in payers:
        watch.wallet("issuer", "pay", watch.wallet(payer, "new")["address"], "1000000")

    shares = [len(range(n, total, len(payers))) for n in range(len(payers))]
    # Threads of one interpreter would take minutes to make so many calls.
    with ProcessPoolExecutor(len(payers), get_context("spawn")) as processes:
        made = processes.map(partial(subscribe, watch, to), payers, shares)
        ids = [it for share in made for it in share]
    watch.wallet(biller, "balance", name=named("first sync of mandates"))
    assert len(watch.wallet(biller, "holds", name=named("holds"))) == 2 * total
    shutil.copy(biller, office)
    Path("charges.csv").write_text("mandate,amount\n" + "".join(f"{it},25\n" for it in ids[:count]))
    collect = ("mandate", "collect", "charges.csv", "--key", "may")
    assert watch.wallet(biller, *collect, name=named("collect"))["charged"] == count
    assert watch.wallet(office, *collect, name=named("collect on another device"))["charged"] == 0

    def hold() -> None:
        held.append(watch.wallet(payers[0], "hold", to, "50", "--expires-in", "1h")["hold"])

    def capture() -> None:
        body = {"key": held[-1], "hold": held.pop(), "amount": 37}
        assert server.post("captures", body)["amount"] == 37

    held: list[str] = []
    for _ in range(6):
        watch.median(named("hold"), hold)
    watch.median(named("capture"), lambda: watch.wallet(biller, "capture", held.pop(), "37"))
    watch.median(named("release"), lambda: watch.wallet(biller, "release", held.pop()))
    with closing(Server(watch, biller)) as server:
        watch.median(named("POST a capture"), capture)
        watch.median(named("POST a release"), lambda: server.post("releases", {"hold": held.pop()}))
        run = {"key": "may", "charges": [{"hold": ids.pop()} for _ in range(in_a_call)]}
        answers = watch.time(
            f"POST a collection, {in_a_call}", partial(server.post, "collections", run)
        )
        assert all(it["status"] == "committed" for it in answers)
        for path in ("holds", "balance"):
            watch.median(named(f"GET a biller's {path}"), partial(server.get, path))
    if HAS_WHEEL:
        with loaded(biller) as app:
            watch.median(named("Python capture"), lambda: app.capture(held[-1], held.pop(), 37))
            watch.median(named("Python release_hold"), lambda: app.release_hold(held.pop()))
            watch.median(named("Python holds"), app.holds)
            charges = [tally_wallet.Charge(hold=ids.pop()) for _ in range(in_a_call)]
            outcomes = watch.time(
                f"Python collect, {in_a_call}", lambda: app.collect("may", charges)
            )
            assert all(it.charged for it in outcomes)


def time_a_mandate(watch: Stopwatch, periods: int) -> None:
    """It is small and new, so the bond on reclaims in bulk falls on its cancel."""
    payer, to = f"payer of {periods}", watch.wallet("issuer", "address")["address"]
    watch.wallet("issuer", "pay", watch.wallet(payer, "new")["address"], "1000000")

    def make_and_cancel(way: str, make: Callable[[], str], cancel: Callable[[str], object]) -> None:
        mandate = watch.time(f"{way}mandate of {periods} periods", make)
        watch.time(f"{way}cancel of {periods} periods", partial(cancel, mandate))

    command = partial(watch.wallet, payer, "mandate")
    make_and_cancel(
        "",
        lambda: command("create", to, "30", "--periods", str(periods))["hold"],
        partial(command, "cancel"),
    )
    with closing(Server(watch, payer)) as server:
        terms = {"key": "served", "to": to, "amount": 30, "every": "month", "periods": periods}
        make_and_cancel(
            "POST a ",
            lambda: server.post("mandates", terms)["hold"],
            lambda it: server.post("releases", {"hold": it})["holds"],
        )
    if HAS_WHEEL:
        with loaded(payer) as app:
            make_and_cancel(
                "Python ", lambda: app.mandate("app", to, 30, periods).hold, app.release_hold
            )


class Firm:
    """An account that is about to get a partner, a guardian, and so many tills of 16 keys each."""

    def __init__(self, watch: Stopwatch, way: str, tills: int) -> None:
        self.watch, self.way, self.size = watch, way, f"{3 + tills} roles"
        self.file = f"{way}firm, {self.size}"
        self.address = address = watch.wallet(self.file, "new")["address"]
        watch.wallet("issuer", "pay", address, "1000")
        watch.wallet(self.file, "claim")
        self.supplier = watch.wallet("issuer", "address")["address"]
        self.certificate = watch.run("tier", "issue", address, "merchant", "--dir", "net")
        member = partial(watch.wallet, self.file, "member", "new")
        self.partner, self.guardian, self.heir = member(), member(), member()
        staff = [member()["key"] for _ in range(16 if tills else 0)]
        self.roles: list[dict[str, Any]] = [
            {"name": "owner", "power": "govern", "keys": ["self"], "daily_amount": 1},
            {
                "name": "board",
                "power": "pay",
                "keys": ["self", self.partner["key"]],
                "threshold": 2,
            },
            {"name": "guardian", "power": "recover", "keys": [self.guardian["key"]]},
            *({"name": f"till {n}", "power": "till", "keys": staff} for n in range(tills)),
        ]
        self.policy = {"recovery_delay_seconds": 1, "roles": self.roles}

    def time(self, call: str, work: Callable[..., Any], *args: Any, **named: Any) -> Any:
        return self.watch.time(f"{self.way}{call}, {self.size}", partial(work, *args, **named))


def written(text: str, name: str = "document") -> str:
    Path(name).write_text(text)
    return name


def sleep_past(time_ms: int) -> None:
    time.sleep(max(0, time_ms / 1000 + 1 - time.time()))


def time_a_firms_commands(firm: Firm) -> None:
    def run(call: str, *args: str, who: str = "", phrase: str = "") -> Any:
        return firm.time(
            call, firm.watch.wallet, firm.file + who, *call.split(), *args, stdin=phrase
        )

    run("tier add", written(firm.certificate))
    run("policy set", written(json.dumps(firm.policy)))
    for call in ("policy show", "limits", "export-view", "recover veto"):
        run(call)
    kit = written(run("policy kit")["kit"], "kit")
    run("join", kit, who="partner", phrase=firm.partner["phrase"])
    proposed = run("propose", "--key", "van", "pay", firm.supplier, "500")
    run("approve", written(proposed["proposal"]), who="partner")
    as_heir = partial(run, who="heir", phrase=firm.heir["phrase"])
    request = written(as_heir("recover request", kit)["request"])
    known = "--account", firm.address, "--heir", firm.heir["key"]
    approved = run("recover approve", request, *known, phrase=firm.guardian["phrase"])
    sleep_past(
        as_heir("recover start", kit, written(approved["request"]))["recovery"]["ready_time_ms"]
    )
    as_heir("recover finish")


def time_a_firms_servers(firm: Firm) -> None:
    def post(server: Server, path: str, **body: object) -> Any:
        answer = firm.time(path, server.post, path, body)
        assert "error" not in answer, answer
        return answer

    def serving(file: str, member: dict[str, str]) -> closing[Server]:
        return closing(Server(firm.watch, file, "--member-phrase-file", written(member["phrase"])))

    with serving(firm.file, firm.guardian) as owner:
        post(owner, "tier", key="tier", certificate=firm.certificate)
        post(owner, "policy", key="policy", policy=firm.policy)
        for path in ("policy", "limits"):
            firm.time(f"GET {path}", owner.get, path)
        post(owner, "view-keys")
        post(owner, "vetoes", key="no")
        kit, file = post(owner, "kits")["kit"], firm.file + "partner"
        firm.watch.wallet(file, "join", written(kit), stdin=firm.partner["phrase"])
        with closing(Server(firm.watch, file)) as partner:
            proposed = post(owner, "proposals", key="van", to=firm.supplier, amount=500)
            post(partner, "approvals", proposal=proposed["proposal"])
        with serving("issuer", firm.heir) as heir:
            request = post(heir, "recoveries/requests", kit=kit)["request"]
            known = {"account": firm.address, "heir": firm.heir["key"]}
            approved = post(owner, "recoveries/approvals", request=request, **known)
            started = post(heir, "recoveries", kit=kit, approved=[approved["request"]])
            sleep_past(started["recovery"]["ready_time_ms"])
            post(heir, "recoveries/completions", kit=kit)


def time_a_firms_apps(firm: Firm) -> None:
    def call(work: Callable[..., Any], *args: object) -> Any:
        return firm.time(work.__name__, work, *args)

    network, phrase = Path("net/client.json").read_text(), firm.heir["phrase"]
    powers = tally_wallet.Power
    roles = [tally_wallet.Role(power=powers[it.pop("power").upper()], **it) for it in firm.roles]
    with loaded(firm.file) as app:
        call(app.add_tier, "tier", firm.certificate)
        call(app.set_policy, "policy", tally_wallet.Policy(roles=roles, recovery_delay_seconds=1))
        for read in (app.policy, app.limits, app.view_key):
            call(read)
        call(app.veto_recovery, "no")
        kit, proposed = call(app.kit), call(app.propose_payment, "van", firm.supplier, 500)
    partner = call(
        tally_wallet.Wallet.join, firm.file + "partner", network, kit, firm.partner["phrase"]
    )
    assert call(partner.approve, proposed.proposal).commit
    partner.release()
    request = call(tally_wallet.request_recovery, network, kit, phrase)
    known = firm.address, firm.heir["key"]
    approved = call(
        tally_wallet.approve_recovery, network, request, *known, firm.guardian["phrase"]
    )
    heir = call(
        tally_wallet.Wallet.start_recovery, firm.file + "heir", network, kit, [approved], phrase
    )
    sleep_past(heir.policy().recovery.ready_time_ms)
    call(heir.finish_recovery, phrase)
    heir.release()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tally", type=os.path.abspath)
    parser.add_argument("--mandates", type=int, nargs="*", default=[10, 100_000])
    parser.add_argument("--tills", type=int, nargs="*", default=[0, 13])
    parser.add_argument("--real-proofs", action="store_true")
    args = parser.parse_args()
    with timing_on_a_network(args.tally, args.real_proofs) as watch:
        for periods in (2, 120):
            time_a_mandate(watch, periods)
        for count in args.mandates:
            time_a_biller(watch, count)
        watch.run("tier", "base", "--dir", "net")
        for tills in args.tills:
            time_a_firms_commands(Firm(watch, "", tills))
            time_a_firms_servers(Firm(watch, "HTTP ", tills))
            if HAS_WHEEL:
                time_a_firms_apps(Firm(watch, "Python ", tills))


if __name__ == "__main__":
    main()
