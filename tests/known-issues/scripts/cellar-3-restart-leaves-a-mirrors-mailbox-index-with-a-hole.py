"""A mirror that has deleted old blocks is stopped cleanly, after a merge of its mailbox index
and before its next checkpoint. It never again answers for a mailbox. `--control` stops it just
after a checkpoint."""

import asyncio

from harness.api import word
from labs.cellar_lab import Load, main, within
from labs.common import came_about, say


def newest_checkpoint(net):
    return max(
        (int(it.name.split("-")[1]) for it in net.data("mirror-0").glob("ledger/*.manifest")),
        default=0,
    )


def runs(net):
    return sorted(
        tuple(map(int, it.stem.split("-")))
        for it in net.data("mirror-0").glob("archive/mailbox/*.run")
    )


async def case(net, control):
    net.make(mirrors=1, funded=4)
    # `local_bytes` only makes the segments small.
    net.configure(
        "mirror-0",
        "checkpoint_blocks = 150\nmirror_block_bytes = 200000\n"
        "[settings.store]\nlocal_bytes = 400000",
    )
    net.start()
    await net.be_ready()
    load = Load(net, pause=0.1).start()

    asked = {"tag": load.wallets[0].address.mailbox()}

    async def answers():
        return word(await net.ask("mirror-0", get_note_positions=asked)) == "note_positions"

    def has_a_run_across_the_checkpoint(oldest):
        checkpoint = newest_checkpoint(net)
        return any(
            first + 8 < min(oldest, checkpoint) and end > checkpoint + 1 for first, end in runs(net)
        )

    async def is_the_moment():
        oldest, checkpoint = net.metric("mirror-0", "mirror_oldest_block"), newest_checkpoint(net)
        is_due = (
            runs(net)[-1][1] == checkpoint + 1
            if control and checkpoint
            else has_a_run_across_the_checkpoint(oldest)
        )
        return oldest > 1 and is_due and await answers() and oldest

    came_about(oldest := await within(120, is_the_moment), "the moment did not come")
    await asyncio.to_thread(net.stop, "mirror-0")
    say(
        "stopped with checkpoint",
        newest_checkpoint(net),
        "oldest block",
        oldest,
        "and runs",
        runs(net),
    )
    came_about(has_a_run_across_the_checkpoint(oldest) != control, "the moment was missed")
    net.start("mirror-0")
    await net.be_ready()
    if await within(40, answers):
        return False, "the mirror lists the mailbox after its restart"
    reply, status = await net.ask("mirror-0", get_note_positions=asked), await net.look("mirror-0")
    assert status["ready"]
    return True, (
        f"40 s after a restart the mirror is {status['state']!r} with alarm "
        f"{status.get('alarm')}, and refuses "
        f"the mailbox as {word(reply)} ({reply.refusal.message}); its runs begin {runs(net)[:3]}"
    )


main(case)
