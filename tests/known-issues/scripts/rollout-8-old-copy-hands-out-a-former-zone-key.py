"""A zone's key is replaced. While the zone's gateways are down, `credential renew` in an older copy
of the operator's folder hands out the former key. With --control the gateways run."""

import time

from labs.caveat_net import HOST, main
from labs.common import CONTROL, copy, need


def key_in(folder):
    return (folder / "gateway-0/secrets/balancer.key").read_bytes()


def case(net):
    net.up()
    net.op("balancers", f"{HOST}:7400")
    older = copy(net.dir, net.root / "older")
    net.op("balancers", f"{HOST}:7400")
    net.deploy(*net.all("gateway"))
    need(key_in(older) != key_in(net.dir), "the key was not replaced")
    time.sleep(3) if CONTROL else net.kill(*net.all("gateway"))
    is_renewed = net.op("credential renew", dir=older, check=False).rc == 0
    return is_renewed and key_in(older) != key_in(net.dir), f"the renewal passed: {is_renewed}"


main(case)
