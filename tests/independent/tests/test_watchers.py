import asyncio
import contextlib
from typing import cast

from tally.v1 import public_pb2 as api

from client.caller import Caller
from client.servers import Server
from client.tasks import stop
from client.watchers import probe


class DeafCaller:
    """Its first call drops a cancellation and is answered, as one under `wait_for` may be."""

    def __init__(self) -> None:
        self.asked = asyncio.Event()
        self.answers = 0

    async def ask(self, *_: object, **__: object) -> api.Reply:
        assert not self.asked.is_set(), "a probe went on after it was stopped"
        self.asked.set()
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        self.answers += 1
        return api.Reply()


def test_a_stopped_probe_has_ended_even_if_its_call_dropped_the_cancellation() -> None:
    async def watch() -> None:
        caller = DeafCaller()
        probing = asyncio.create_task(probe(cast(Caller, caller), cast(Server, None), 0))
        await caller.asked.wait()
        await stop([probing])
        probing.result()
        assert caller.answers == 1

    asyncio.run(watch())
