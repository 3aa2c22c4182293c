#!/usr/bin/env python3
"""unshare -rn journal/frugal-phones.py SERVERS WALLETS FOLDER

Cold phones of one program pay through servers of another: in calm, with 2% of datagrams lost, and with one gateway
of three frozen. Run it only in a network namespace of its own, since it filters and counts all datagrams.
"""
import csv
import glob
import os
import shutil
import signal
import subprocess
import sys
import time

servers, wallets, folder = sys.argv[1:]
PHASES, SECONDS, RATE = ["calm", "loss", "frozen"], 14, 150


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def datagrams() -> int:
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:"))
    return int(values[names.index("OutDatagrams")])


shell("ip link set lo up")
hosts = "127.0.0.1@a,127.0.0.2@b,127.0.0.3@c"
roles = " ".join(f"--{role} {hosts}" for role in ("replicas", "gateways", "dispatchers", "provers"))
shell(f"{servers} init --dir {folder}/net {roles} --timer-proofs --slots 60 --bench-wallets 40000")
nodes = {}
for role in ("replica", "dispatcher", "prover", "gateway"):
    for path in sorted(glob.glob(f"{folder}/net/{role}-*")):
        nodes[os.path.basename(path)] = subprocess.Popen([servers, role, "--dir", path], stderr=subprocess.DEVNULL)
try:
    open(f"{folder}/load.toml", "w").write(
        f"seed = 1\nwallets = 30000\nrate = [[0, {RATE}], [{3 * SECONDS}, {RATE}]]\nclaim = [[1.0, 0, 1]]\n"
        "rtt_ms = [50, 200]\nreads_per_payment = 0\ngive_up_s = 8\nprovers = [1, 1, 1]\ncold_share = 1.0\n"
    )
    time.sleep(6)
    start = int(time.time()) + 10
    bench = [wallets, "bench", f"{folder}/load.toml", "--cluster", f"{folder}/net/operator", "--out", f"{folder}/out"]
    load = subprocess.Popen([*bench, "--start-at", str(start)], stdout=open(f"{folder}.log", "w"), stderr=subprocess.STDOUT)
    counts = []
    for index, phase in enumerate(PHASES):
        time.sleep(max(0, start + index * SECONDS - time.time()))
        if phase == "loss":
            shell("nft 'add table t; add chain t c { type filter hook input priority 0; }; add rule t c meta l4proto udp numgen random mod 50 0 drop'")
        if phase == "frozen":
            shell("nft flush ruleset")
            nodes["gateway-0"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        before = datagrams()
        time.sleep(SECONDS - 4)
        counts.append((datagrams() - before) / (SECONDS - 4))
    time.sleep(3)
    nodes["gateway-0"].send_signal(signal.SIGCONT)
    load.wait()
finally:
    for node in nodes.values():
        node.kill()
rows = list(csv.DictReader(open(f"{folder}/out/payments.csv")))
for index, phase in enumerate(PHASES):
    taps = [it for it in rows if 3000 <= int(it["tap_ms"]) - index * SECONDS * 1000 < (SECONDS - 1) * 1000]
    waits = sorted(float(it["receipt_ms"] or "inf") - int(it["tap_ms"]) for it in taps)
    packets = counts[index] * (SECONDS - 4) / len(taps)
    print(f"{phase}: {waits[len(waits) // 2]:.0f}; {waits[len(waits) * 99 // 100]:.0f} ms, {packets:.1f} datagrams a tap")
shutil.rmtree(folder)
