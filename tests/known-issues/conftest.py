from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

from harness.cores import CORES, own_cores
from harness.network import Network


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--long", action="store_true", help="also run the cases that take minutes")


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("long") and not item.config.getoption("long"):
        pytest.skip("needs --long")


@pytest.fixture(autouse=True)
def cores(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[None]:
    if not (mark := request.node.get_closest_marker("cores")):
        yield
    elif mark.args[0] > len(CORES):
        pytest.skip(f"needs {mark.args[0]} cores")
    else:
        with own_cores(mark.args[0], tmp_path_factory.getbasetemp().parent):
            yield


@pytest.fixture
async def net(tmp_path: Path) -> AsyncIterator[Network]:
    network = Network(tmp_path)
    async with network.cleanup:
        yield network
