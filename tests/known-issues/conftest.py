from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from harness.network import Network


@pytest.fixture
async def net(tmp_path: Path) -> AsyncIterator[Network]:
    network = Network(tmp_path)
    async with network.cleanup:
        yield network
