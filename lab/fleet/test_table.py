"""The table's arithmetic, on samples whose answers are known."""

import math
import os
import socket
from pathlib import Path

import pytest

import nodes
import samples
import waits
from counters import Process
from spans import Span
from traffic import Traffic


def test_a_histograms_quantiles_come_from_its_buckets():
    text = "\n".join(
        f'tally_wait_bucket{{le="{bound}",stage="a"}} {count}'
        for bound, count in ((0.1, 0), (0.2, 80), (0.3, 80), (0.4, 98), ("+Inf", 100))
    )
    buckets = waits.of_histogram(samples.parse(text), 'wait{stage="a"}')
    assert waits.quantile(buckets, 0.4) == pytest.approx(150)
    assert waits.quantile(buckets, 0.89) == pytest.approx(350)
    assert waits.quantile(buckets, 0.99) == math.inf


def test_the_limit_adds_the_trip_the_proof_the_block_and_the_majority():
    assert waits.quantile(waits.least([0, 0], 0), 0.5) == pytest.approx(262, abs=1)
    least = waits.least([50, 200], 30)
    assert 345 < waits.quantile(least, 0.5) < 360
    assert 495 < waits.quantile(least, 0.99) < 520


def test_a_restart_loses_no_count():
    counts = [{"n": 100}, {"n": 110}, {}, {"n": 5}, {"n": 15}]
    span = Span("", [{"at": at, "metrics": it} for at, it in enumerate(counts)])
    assert span.rates("metrics") == {"n": 25 / 4}


def gateway(receipts=100, cpu=0.5, stolen=0.0, block_s=0.1, down=0):
    metrics = {"receipt_seconds_count": receipts, "receipt_seconds_sum": receipts * (0.2 + block_s)}
    metrics['stage_seconds_count{stage="commit"}'] = receipts
    metrics['stage_seconds_sum{stage="commit"}'] = receipts * block_s
    machine = {"busy": 1, "idle": 3 - stolen, "stolen": stolen}
    return nodes.Node("gateway-0", {"own": cpu}, metrics, machine, 0, down)


@pytest.mark.parametrize(
    ("how", "why"),
    [
        ({"down": 3}, "A fault: it was not ready for 3 s"),
        ({"stolen": 2}, "A slower machine: its host withheld 50% of its cores"),
        ({"receipts": 200, "cpu": 1}, "More work: 2.0 times the median's receipts"),
        ({"cpu": 1}, "A slower machine: 2.0 times the CPU a receipt"),
        ({}, "Waiting for the block: 90 ms longer than the median"),
    ],
)
def test_the_last_gateway_gets_its_cause(how, why):
    last = gateway(block_s=0.19, **how)
    gateways = [gateway(), last, gateway()]
    assert nodes.slowest_tenth(gateways) == [last]
    assert nodes.why_slow(last, gateways) == why


def test_a_connections_bytes_count_once_each_way():
    with socket.create_server(("127.0.0.1", 0)) as server:
        place = {"node": "replica-0", "host": "127.0.0.1", "port": server.getsockname()[1]}
        traffic, me = Traffic([place]), [Process(Path(f"/proc/{os.getpid()}"), "", "gateway-0")]
        with socket.create_connection(server.getsockname()) as near, server.accept()[0] as far:
            before = traffic.look(me)
            near.sendall(bytes(1000))
            far.recv(1000, socket.MSG_WAITALL)
            far.sendall(bytes(30))
            near.recv(30, socket.MSG_WAITALL)
            after = traffic.look(me)
    gains = {name: after[name] - before[name] for name in after}
    assert (gains["gateway replica bytes"], gains["replica gateway bytes"]) == (1000, 30)
    assert gains["gateway replica packets"] >= 1
