"""Plays each story over and over in a thread of its own, and then has it check its books."""

import json
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from wallets.holds import Holds
from wallets.pairs import Pairs
from wallets.payments import Payments
from wallets.policies import Policies, Recoveries
from wallets.tiers import Tiers
from wallets.town import Device, Town, Violation

STORIES: dict[str, type[Payments | Holds | Policies | Tiers | Pairs]] = {
    "payments": Payments,
    "holds": Holds,
    "policies": Policies,
    "recoveries": Recoveries,
    "tiers": Tiers,
    "pairs": Pairs,
}
PURSE = 10**9
PATIENCE_SECONDS = 120


def tell(story: str, purse: Device, until: float) -> list[str]:
    """A violation leaves the books in doubt, so the story starts again with new accounts."""
    violations = []
    while time.time() < until:
        try:
            told = STORIES[story](purse)
            while time.time() < until:
                told.play()
            told.close()
            purse.town.count(f"closed: {story}")
        except Violation as violation:
            traceback.print_exc()
            violations.append(f"{time.time():.1f} {story}: {violation}"[:1500])
            time.sleep(1)
    return violations


def use_wallets(
    stories: list[str],
    network: Path,
    out: Path,
    verdict: Path,
    program: str,
    newest: str | None,
    seconds: float,
    seed: int,
) -> bool:
    until = time.time() + seconds
    town = Town(network, out, program, newest or program, until + PATIENCE_SECONDS)
    issuer = Device(town, Random(seed)).new(f"--issuer-key={network}/operator/secrets/issuer.key")
    issuer.done("mint", PURSE * len(stories), "--key=all")
    with ThreadPoolExecutor(len(stories)) as threads:
        telling = []
        for at, story in enumerate(stories):
            purse = issuer.open_account(PURSE)
            purse.rng = Random(f"{seed} {at}")
            telling.append(threads.submit(tell, story, purse, until))
        violations = [violation for each in telling for violation in each.result()]
    checked = dict(sorted(town.counts.items()))
    verdict.write_text(json.dumps({"checked": checked, "violations": violations}, indent=1))
    return not violations
