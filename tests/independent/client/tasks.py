"""Tasks that repeat until they are stopped."""

import asyncio
from collections.abc import Collection


def is_wanted() -> bool:
    """Whether this task has never been cancelled.

    A cancellation need not raise: Python 3.11's `wait_for` drops one that comes with its result.
    """
    task = asyncio.current_task()
    return task is not None and not task.cancelling()


async def stop(tasks: Collection[asyncio.Task[None]]) -> None:
    """Returns once none of them can add to the record."""
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
