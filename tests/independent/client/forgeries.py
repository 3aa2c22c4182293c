"""Transactions that must never commit, and bad copies that must not hinder the honest one."""

import asyncio
import os
from dataclasses import replace

from tally.v1 import public_pb2 as api

from client.household import LONG_PATIENCE_MS, Household, own_proof, pool_job, submission
from client.scenarios import payment, some
from client.wallet import Plan, Transaction, Wallet
from protocol.crypto import Signer
from protocol.encoding import named_hash, uint
from protocol.proofs import DEVICE_GRANT, GATEWAY_GRANT, PROVER_GRANT, Prover, revocation
from protocol.transactions import Intent, Reclaim, transaction_id
from record import WITH_A_PASS

RIVALS = 12
"""More than one connection may have for a nonce."""


async def send_forged(
    home: Household, forged: Transaction, call: api.Call, what: str, *, fools_gateway: bool = False
) -> None:
    home.save(forged, what, fools_gateway=fools_gateway)
    await home.caller.ask(call, seconds=1.5, honest=False)


def with_random_end(data: bytes) -> bytes:
    return data[:-16] + os.urandom(16)


async def alter_intent(home: Household, payer: Wallet, payee: Wallet) -> None:
    """A copy with one field changed goes just ahead, under the original's proof or signature."""
    honest = home.save(await home.build(payment(home, payer, payee, "altered intent")))
    was, output = honest.intent, honest.intent.outputs[0]
    changes: dict[str, Intent] = {
        "network": was._replace(network_prefix=os.urandom(4)),
        "new commitment": was._replace(new_commitment=os.urandom(32)),
        "deadline": was._replace(deadline=was.deadline + 1),
        "nullifiers": was._replace(nullifiers=[uint(0, 4) + os.urandom(32)]),
        "output": was._replace(outputs=[output._replace(commitment=os.urandom(32))]),
        "mailbox": was._replace(outputs=[output._replace(mailbox=os.urandom(8))]),
        "sealed note": was._replace(outputs=[output._replace(sealed=os.urandom(99))]),
        "record": was._replace(record=os.urandom(64)),
    }
    what, intent = home.rng.choice(list(changes.items()))
    forged = replace(honest, intent=intent)
    reference = await home.reference()
    proved = submission(forged, reference, own_proof(honest, reference))
    call = home.rng.choice([proved, pool_job(forged)])
    await asyncio.gather(send_forged(home, forged, call, f"altered {what}"), home.settle(honest))


async def shadow(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The honest intent goes just ahead, with a bad proof and with a bad witness."""
    honest = home.save(await home.build(payment(home, payer, payee, "shadowed")))
    unsigned = replace(honest, witness=replace(honest.witness, signature=os.urandom(64)))
    reference = await home.reference()
    bad_proof = with_random_end(own_proof(honest, reference))
    copies = [submission(honest, reference, bad_proof), pool_job(unsigned)]
    sending = [home.caller.ask(copy, honest=False) for copy in copies]
    await asyncio.gather(*sending, home.settle(honest))


async def strangers_job(home: Household, payer: Wallet, payee: Wallet) -> Transaction:
    job = await home.build(payment(home, payer, payee, "stranger's job"))
    return replace(job, witness=replace(job.witness, signature=Signer().sign(job.id)))


async def crowd_the_nonce(home: Household, payer: Wallet, payee: Wallet) -> None:
    """A stranger's jobs name the account's real state and next nonce, just ahead of the owner's."""
    sending = []
    for _ in range(4):
        job = await strangers_job(home, payer, payee)
        sending.append(send_forged(home, job, pool_job(job), "a stranger's signature"))
    await asyncio.gather(*sending, home.carry_out(payment(home, payer, payee, "crowded")))


def with_pass(call: api.Call, job: Transaction, key: bytes, signer: Signer) -> api.Call:
    request = getattr(call, str(call.WhichOneof("body")))
    setattr(request, "pass", key + signer.sign(named_hash("pass", job.id)))
    return call


async def pass_through_a_crowd(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The owner's job shows its pass, on a session that is full of rivals with false ones."""
    owner, stranger = next(iter(payer.owners.values())), Signer()
    rivals = await asyncio.gather(*(strangers_job(home, payer, payee) for _ in range(RIVALS)))
    plan = replace(payment(home, payer, payee, WITH_A_PASS), patience_ms=LONG_PATIENCE_MS)
    honest = home.save(await home.build(plan))
    call = home.rng.choice([pool_job(honest), submission(honest, await home.reference())])
    calls = [with_pass(call, honest, owner.public, owner)]
    for job in rivals:
        home.save(job, "a stranger's pass")
        key = home.rng.choice([owner.public, stranger.public])
        calls.append(with_pass(pool_job(job), job, key, stranger))
    home.rng.shuffle(calls)
    gateway = home.rng.choice(home.caller.network.gateways)
    replies = await asyncio.gather(
        *(home.caller.ask(each, gateway, honest=each is call, way="TLS session") for each in calls)
    )
    await home.settle(honest, replies[calls.index(call)])


async def prove_without_right(home: Household, payer: Wallet, payee: Wallet) -> None:
    forged = await home.build(payment(home, payer, payee, "bad proof"))
    genesis, authority = home.genesis, home.caller.network.authority
    provers = {
        "an uncertified key": Prover(genesis, Signer(), PROVER_GRANT, Signer()),
        "a gateway's key": Prover(genesis, authority, GATEWAY_GRANT, Signer()),
        "another account's device": payee.device,
    }
    reference, first = await home.reference(), genesis.header.reference()
    proofs = {what: own_proof(forged, reference, prover) for what, prover in provers.items()}
    proofs["a false signature"] = with_random_end(own_proof(forged, reference))
    proofs["another reference's proof"] = own_proof(forged, first)
    if not genesis.allow_timer_proofs:
        proofs["a timer"] = payer.device.prove(transaction_id(forged.id, reference), timer=True)
    what, proof = home.rng.choice(list(proofs.items()))
    await send_forged(home, forged, submission(forged, reference, proof), f"proved by {what}")


async def prove_with_revoked_key(home: Household, payer: Wallet, payee: Wallet) -> None:
    network = home.caller.network
    device = Prover(home.genesis, network.authority, DEVICE_GRANT + payer.account, Signer())
    forged = await home.build(payment(home, payer, payee, "revoked key"))
    reference = await home.reference()
    call = submission(forged, reference, own_proof(forged, reference, device))
    for replica in network.replicas:
        if await replica.order(revocation(home.genesis, network.authority, device.key.public)):
            await send_forged(home, forged, call, "proved by a revoked key", fools_gateway=True)
            return


async def cheat_the_kernel(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The owner signs a transaction that breaks a rule, and asks the pool to prove it."""
    plan = payment(home, payer, payee, "bad witness")
    note, address = plan.pays[0]
    plans = {
        "a note of nothing": replace(plan, pays=[(note._replace(amount=0), address)]),
        "a long memo": replace(plan, pays=[(note._replace(memo="x" * 141), address)]),
        "a note in another's mailbox": replace(plan, pays=[(note, payer.address)]),
        "a reclaim of version 1": replace(
            plan, pays=[(note._replace(condition=Reclaim(payer.account, 0, 1)), address)]
        ),
        "a note for a third to reclaim": replace(
            plan, pays=[(note._replace(condition=Reclaim(payee.account, 0)), address)]
        ),
    }
    if payer.account != home.genesis.issuer_account:
        plans["a mint by a stranger"] = replace(plan, minted=5)
    if others := {at: found for at, found in payee.unclaimed.items() if not found.condition}:
        plans["another's note"] = replace(plan, consumes=some(home, others, 1))
    what = home.rng.choice([*plans, "money from nowhere"])
    forged = await home.build(plans.get(what, plan))
    if what not in plans:
        richer = forged.witness.new._replace(balance=forged.witness.new.balance + 1)
        intent = forged.intent._replace(new_commitment=richer.commitment(payer.account))
        forged = Transaction(plan, intent, replace(forged.witness, new=richer)).signed()
    await send_forged(home, forged, pool_job(forged), what)


async def reclaim_early(home: Household, payer: Wallet, payee: Wallet) -> None:
    note, address = home.note_for(payee)
    # A leap adds 2^40 to the clock, so this moment is a million leaps away.
    note = note._replace(condition=Reclaim(payer.account, 1 << 60))
    await home.carry_out(Plan(payer, "pay", pays=[(note, address)]))
    await home.read_mailbox(payee)
    if locked := {at: found for at, found in payee.unclaimed.items() if found == note}:
        forged = await home.build(Plan(payer, "early reclaim", locked))
        await send_forged(home, forged, pool_job(forged), "an early reclaim")


async def cheat_the_ledger(home: Household, payer: Wallet, payee: Wallet) -> None:
    """A certified device proves a transaction that breaks one of the ledger's own rules."""
    base = await home.build(payment(home, payer, payee, "bad intent"))
    was, reference = base.intent, await home.reference()
    off_the_state = {
        "a wrong old commitment": was._replace(old_commitment=os.urandom(32)),
        "a skipped nonce": was._replace(nonce=was.nonce + 1),
    }
    changes: dict[str, Intent] = {
        **off_the_state,
        "an unknown reference": was,
        "an era to come": was._replace(nullifiers=[uint(10**6, 4) + os.urandom(32)]),
        "version 1": was._replace(version=1, reference=reference),
    }
    if payer.account != home.genesis.issuer_account:
        changes["a stranger's own mint"] = was._replace(minted=5)
    what, intent = home.rng.choice(list(changes.items()))
    if intent is was:
        reference = reference._replace(hash=os.urandom(32))
    forged = replace(base, intent=intent)
    call = submission(forged, reference)
    await send_forged(home, forged, call, what, fools_gateway=what not in off_the_state)


async def break_the_form(home: Household, payer: Wallet, payee: Wallet) -> None:
    """A certified device proves an intent that the protocol's table of fields rules out."""
    base = await home.build(payment(home, payer, payee, "malformed"))
    was, output = base.intent, base.intent.outputs[0]
    changes: dict[str, Intent] = {
        "an unknown version": was._replace(version=3),
        "too long a record": was._replace(record=bytes(256 + 320 + 1)),
        "one nullifier twice": was._replace(nullifiers=[uint(0, 4) + os.urandom(32)] * 2),
        "too long a sealed note": was._replace(outputs=[output._replace(sealed=bytes(513))]),
    }
    what, intent = home.rng.choice(list(changes.items()))
    forged = replace(base, intent=intent)
    home.save(forged, what)
    # It is no transaction, so it has no outcome to wait for.
    del home.undecided[forged.id]
    await home.caller.ask(submission(forged, await home.reference()), honest=False)
