#!/bin/sh
# Adds `tally bench-gateway` to a checkout of 675d7b9a, given as the argument. No server changes.
# Run it in this repository.
set -eu
git archive da4350dc lab/bench/src/gateway lab/bench/src/cores.rs | tar -x -C "$1"
git diff da4350dc^ da4350dc -- crates/cli/src/main.rs | patch -d "$1" -p1
cd "$1/lab/bench/src"
sed -i 's/^mod generator;/mod cores;\npub mod gateway;\n&/' lib.rs
# That release has no `Wait` and no `Keyring`.
sed -i 's/ OBEYS_WAIT, Packet/ Packet/; s/OBEYS_WAIT | 1/1/; s/OBEYS_WAIT/0/' gateway/sender.rs
sed -i 's/Keyring/Genesis/g; s/keyring/genesis/g' gateway/*.rs
