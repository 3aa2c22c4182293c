"""Uses the program's own wallets on a new network. It needs only Python's standard library."""

import argparse
import sys
from pathlib import Path

from wallets.run import STORIES, use_wallets

parser = argparse.ArgumentParser(prog="wallets", description=__doc__)
parser.add_argument("stories", nargs="+", choices=STORIES)
parser.add_argument("--network", type=Path, required=True, help="as `tally init` made it")
parser.add_argument("--out", type=Path, required=True, help="a new folder for the record")
parser.add_argument("--verdict", type=Path, required=True, help="gets the violations")
parser.add_argument("--program", required=True, help="the wallets' `tally`")
parser.add_argument("--newest", help="a later `tally`, which checks their books at the end")
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--seed", type=int, default=0)
sys.exit(0 if use_wallets(**vars(parser.parse_args())) else 1)
