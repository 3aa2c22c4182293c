//! A sorted set whose clones share chunks. It is for changes that come near each other, as they do in an
//! index by time: a block then copies only a few chunks.

use std::sync::Arc;

const MAX_CHUNK: usize = 512;

#[derive(Clone, Debug, Default)]
pub struct SortedSet<T> {
    /// None is empty.
    chunks: Arc<Vec<Arc<Vec<T>>>>,
    len: usize,
}

impl<T: Copy + Ord> SortedSet<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The items that are `first` or higher, rising.
    pub fn iter_from(&self, first: T) -> impl Iterator<Item = &T> {
        let (chunk, Ok(place) | Err(place)) = self.find(&first);
        let (own, later) = self.chunks[chunk..].split_first().unzip();
        let own = own.into_iter().flat_map(move |it| &it[place..]);
        own.chain(later.into_iter().flatten().flat_map(|it| it.iter()))
    }

    pub fn insert(&mut self, item: T) {
        let (at, Err(place)) = self.find(&item) else {
            return;
        };
        let chunks = Arc::make_mut(&mut self.chunks);
        if chunks.is_empty() {
            chunks.push(Arc::default());
        }
        let chunk = Arc::make_mut(&mut chunks[at]);
        chunk.insert(place, item);
        self.len += 1;
        if chunk.len() > MAX_CHUNK {
            let upper = chunk.split_off(MAX_CHUNK / 2);
            chunk.shrink_to_fit();
            chunks.insert(at + 1, upper.into());
        }
    }

    pub fn remove(&mut self, item: &T) {
        let (at, Ok(place)) = self.find(item) else {
            return;
        };
        let chunks = Arc::make_mut(&mut self.chunks);
        Arc::make_mut(&mut chunks[at]).remove(place);
        self.len -= 1;
        let left = chunks[at].len();
        if left == 0 {
            chunks.remove(at);
        } else if at > 0 && chunks[at - 1].len() + left <= MAX_CHUNK / 2 {
            let upper = chunks.remove(at);
            Arc::make_mut(&mut chunks[at - 1]).extend_from_slice(&upper);
        }
    }

    /// The chunk that has the item or would take it, and its place there.
    fn find(&self, item: &T) -> (usize, Result<usize, usize>) {
        let at = self
            .chunks
            .partition_point(|it| it[0] <= *item)
            .saturating_sub(1);
        (
            at,
            self.chunks
                .get(at)
                .map_or(Err(0), |it| it.binary_search(item)),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_is_a_set_and_its_clones_never_change() {
        let mut rng = StdRng::seed_from_u64(0);
        let (mut set, mut model, mut clones) = (SortedSet::default(), BTreeSet::new(), Vec::new());
        for share in [0.9, 0.1, 0.7, 0.0] {
            for step in 0..40_000 {
                let item = rng.random_range(0..5000_u32);
                match rng.random_bool(share) {
                    true => _ = (set.insert(item), model.insert(item)),
                    false => _ = (set.remove(&item), model.remove(&item)),
                }
                assert!(set.iter_from(item).take(3).eq(model.range(item..).take(3)));
                clones.extend((step % 1000 == 0).then(|| (set.clone(), model.clone())));
            }
            assert!(set.chunks.len() <= 1 + set.len() / 16);
        }
        assert!(
            (clones.iter())
                .all(|(set, model)| set.len() == model.len() && set.iter_from(0).eq(model))
        );
    }
}
