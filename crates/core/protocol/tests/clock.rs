//! The chain clock, and what a network may start from.

use tally_protocol::{
    Close, Funding, Genesis, GenesisError, Header, Pace, Parameters, PublicKey,
    testing::TestNetwork,
};

fn close(time_ms: u64, elapsed_ms: u64, interval_ms: u32) -> Close {
    Close {
        time_ms,
        pace: Some(Pace {
            elapsed_ms,
            interval_ms,
        }),
    }
}

#[test]
fn the_chain_clock_moves_on_whatever_the_date_does() {
    let genesis = TestNetwork::default().genesis;
    let parent = Header {
        clock_ms: 1000,
        ..genesis.header()
    };
    for date in [0, parent.time_ms - 5, parent.time_ms, u64::MAX] {
        let clock = |elapsed| {
            parent
                .next_times(&genesis, 2, &close(date, elapsed, 125))
                .clock_ms
        };
        assert_eq!([clock(0), clock(130)], [1001, 1130]);
    }
}

#[test]
fn an_upgraded_chain_goes_on_from_its_height_with_blocks_half_as_long() {
    let genesis = TestNetwork::version_1().genesis;
    let last = Header {
        height: 400,
        ..genesis.header()
    };
    let next = |close| {
        let times = last.next_times(&genesis, 2, &close);
        (times.clock_ms, times.interval_ms)
    };
    assert_eq!(next(close(0, 260, 0)), (100_260, 125));
    assert_eq!(next(close(0, 260, 9000)), (100_260, 1000));
    assert_eq!(
        next(Close {
            time_ms: 0,
            pace: None
        }),
        (100_125, 125)
    );
    assert_eq!(
        genesis.reclaim_block(),
        TestNetwork::default().genesis.reclaim_block()
    );
}

#[test]
fn a_new_network_refuses_a_key_under_which_anyone_can_sign() {
    let sound = TestNetwork::default().genesis.parameters().clone();
    let mut identity = [0; 32];
    identity[0] = 1;
    for weak in [[0; 32], identity].map(PublicKey) {
        let made = |parameters| Genesis::new(parameters, Funding::NONE).unwrap_err();
        assert_eq!(
            made(Parameters {
                issuer: weak,
                ..sound.clone()
            }),
            GenesisError::UnsoundKey("issuer")
        );
        assert_eq!(
            made(Parameters {
                authority: weak,
                ..sound.clone()
            }),
            GenesisError::UnsoundKey("authority")
        );
        let replicas = vec![sound.replicas[0], weak, sound.replicas[2]];
        assert_eq!(
            made(Parameters {
                replicas,
                ..sound.clone()
            }),
            GenesisError::UnsoundKey("replica")
        );
    }
}
