//! Which dispatcher an account's jobs go to.

use tally_protocol::AccountId;

/// The 64 bits that stand for an account in the pool. Account ids are hashes, so any will do.
pub fn account_digest(account: &AccountId) -> u64 {
    u64::from_le_bytes(*account.0.first_chunk().expect("an id has 32 bytes"))
}

/// Weighted rendezvous hashing over `(index, weight)`: every gateway makes the same choice, each
/// dispatcher gets accounts in proportion to its weight, and a small change moves few of them.
pub(crate) fn choose(account: u64, weights: impl Iterator<Item = (u32, u32)>) -> Option<u32> {
    let score = |(index, weight): (u32, u32)| {
        let draw = rendezvous(account, index);
        let uniform = ((draw >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
        (index, f64::from(weight) / -uniform.ln())
    };
    let scores = weights.filter(|(_, weight)| *weight > 0).map(score);
    scores
        .max_by(|a, b| a.1.total_cmp(&b.1))
        .map(|(index, _)| index)
}

/// The draw of an account or a prover for one dispatcher.
pub fn rendezvous(key: u64, dispatcher: u32) -> u64 {
    mix(key ^ mix(u64::from(dispatcher) + 1))
}

/// SplitMix64's finalizer. A library's hasher could change between versions of two gateways.
fn mix(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn routes(weights: &[u32]) -> Vec<u32> {
        let route = |account| choose(account, (0..).zip(weights.iter().copied())).unwrap();
        (0..100_000).map(route).collect()
    }

    #[test]
    fn accounts_are_shared_in_proportion_to_slots() {
        let routes = routes(&[9, 0, 12, 3]);
        let share = |index| routes.iter().filter(|route| **route == index).count();
        assert!((36_500..38_500).contains(&share(0)));
        assert_eq!(share(1), 0);
        assert!((49_000..51_000).contains(&share(2)));
    }

    #[test]
    fn gateways_that_differ_by_one_prover_agree_on_almost_every_account() {
        let (one, other) = (routes(&[2000, 2000]), routes(&[2000, 1996]));
        assert!(one.iter().zip(&other).filter(|(a, b)| a != b).count() < 100);
    }

    #[test]
    fn losing_a_dispatcher_moves_only_its_own_accounts() {
        let (before, after) = (routes(&[5, 5, 5]), routes(&[5, 0, 5]));
        assert!(
            before
                .iter()
                .zip(&after)
                .all(|(before, after)| before == after || *before == 1)
        );
    }
}
