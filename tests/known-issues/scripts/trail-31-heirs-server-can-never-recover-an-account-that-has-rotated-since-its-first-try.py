"""An heir's server starts a recovery, as in a rehearsal. The owner vetoes it, and later rotates.
Then she does lose her phrase, and the same server starts afresh with new approvals. With
--control she never rotated."""

from labs.policy_lib import main, must, role


def case(net, control):
    owner, keys = net.wallet("owner", 10_000), [net.member(), net.member()]
    must(
        owner.set_policy(
            [role("me", "govern", "self"), role("bank", "recover", keys[0][0])],
            recovery_delay_seconds=3,
        )
    )
    kit, files = owner.kit().read_text(), [net.file(it[1]) for it in keys]
    for it in files:
        it.chmod(0o600)
    guardian, heir = (
        net.wallet(name).serve("--member-phrase-file", it)
        for name, it in zip(["guardian", "heir"], files, strict=False)
    )

    def start():
        request = heir("/v1/recoveries/requests", {"kit": kit})["request"]
        approved = guardian("/v1/recoveries/approvals", {"request": request, "heir": keys[1][0]})[
            "request"
        ]
        return heir("/v1/recoveries", {"kit": kit, "approved": [approved]})

    assert start().rc == 202
    owner.ok("recover", "veto")
    if not control:
        owner.ok("rotate", stdin=owner.phrase)
    tries = [start(), start()]
    return (
        tries[-1].rc != 202,
        f"two new requests gave {[it.rc for it in tries]}: {tries[-1].get('error', 'pending')}",
    )


main(case)
