"""Saving backups, and restoring them."""

import math
import time

from harness.losses import save
from harness.network import Network
from harness.program import tally, until
from harness.verdict import expect, known
from harness.wallets import Device, issuer


@known("vault-3")
async def test_a_flipped_bit_in_the_list_of_stored_segments_is_mended(net: Network) -> None:
    store = '[settings.store]\nlocation = "object-store"\nlocal_bytes = 0'
    net.init().configure_replicas(f"checkpoint_blocks = 20\nretained_log_bytes = 0\n{store}")
    bank, data = issuer(net.start().ready()), net.folder / "replica-0/data"
    first = min((data / "bodies").iterdir())
    until(lambda: bank("mint", 1) and not first.exists())
    net.stop("replica-0")
    listed = bytearray((data / "store-segments").read_bytes())
    listed[listed.index(first.name[:16].encode()) + 9] ^= 1
    (data / "store-segments").write_bytes(listed)
    net.start().ready()
    time.sleep(10)
    saved = save(net)
    expect(saved.returncode == 0, saved.stderr)


@known("vault-4")
async def test_allow_damage_saves_a_replica_whose_last_block_is_damaged(net: Network) -> None:
    issuer(net.init().start().ready())
    net.stop("replica-0")
    catalog = net.folder / "replica-0/data/archive/catalog"
    slots = bytearray(catalog.read_bytes())
    slots[len(slots.rstrip(b"\0")) - 1] ^= 1
    catalog.write_bytes(slots)
    saved = save(net, "--allow-damage")
    expect(saved.returncode == 0, saved.stderr)


@known("vault-7")
async def test_a_save_reports_damage_in_the_newest_blocks_of_the_log(net: Network) -> None:
    """The payment comes just after the archive was synced, so that only the log has it."""
    bank, data = issuer(net.init().start().ready()), net.folder / "replica-0/data"
    payee, held = Device(net, "payee").new().address, data / "archive/held"
    until(held.exists)
    synced = held.read_bytes()
    until(lambda: held.read_bytes() != synced)
    height = bank("pay", payee, 7)["height"]
    until(lambda: net.status("replica-0")["height"] > height)
    net.kill(*net.running)
    segment = max(data.glob("bodies/*"))
    entries, end, batch_ends = bytearray(segment.read_bytes()), 16, []
    while end < len(entries):
        length = int.from_bytes(entries[end : end + 4], "little")
        end += 4 + 4 * math.ceil(length / 4096) + length
        batch_ends += [end] if length > 300 else []
    entries[batch_ends[-1] - 20] ^= 1
    segment.write_bytes(entries)
    saved = save(net)
    expect(saved.returncode, saved.stdout)


@known("last-3")
async def test_a_save_keeps_a_killed_replicas_later_backup(net: Network) -> None:
    """The payment comes just after the archive was synced, as it is every 32 blocks."""
    bank, shop = issuer(net.init().start().ready()), Device(net, "shop").new()
    address = shop.address
    until(lambda: net.status("replica-0")["height"] % 32 in (2, 3, 4))
    net.stop("replica-0")
    height = bank("pay", address, 70)["height"]
    until(lambda: net.status("replica-1")["height"] > height)
    net.kill(*net.running)
    tally("backup", "save", f"--dir={net.folder}/replica-1", f"--store={net.scratch}/saved")
    (later,) = net.scratch.glob("saved/*/backups/*")
    save(net, "--keep=1")
    expect(later.exists(), "the only backup that held the payment was pruned")
