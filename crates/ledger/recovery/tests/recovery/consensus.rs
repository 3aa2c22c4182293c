//! Consensus, reduced to what the model of its gate shows: a replica that starts takes the newest log
//! of all voters, the newest log of a majority leads, and logs are compared by term and index alone.

use rand::{RngExt, seq::SliceRandom};
use tally_recovery::Term;

use crate::{
    operator::Resume,
    search::{Faults, Without},
    world::{Block, Checked, Gate, Members, World, each, require},
};

impl World {
    pub fn pass_gate(&mut self, replica: usize) -> Checked {
        let Gate::Shut { floor } = self.gate(replica) else {
            return Ok(());
        };
        let open = self.open_beside(replica);
        let voters = open.iter().map(|it| self.disks[*it].voters).max().unwrap();
        let polled = each(voters.bits | 1 << replica);
        let newest = self.newest_of(&polled);
        self.disks[replica].voters = voters;
        let passes = polled.iter().all(|it| open.contains(it))
            && self.disks[newest].last() >= floor
            && self.replicate(newest, replica)?;
        if passes {
            self.disks[replica].term = polled.iter().map(|it| self.disks[*it].term).max().unwrap();
        }
        self.move_gate(
            replica,
            if passes {
                Gate::Open
            } else {
                Gate::Shut { floor }
            },
        );
        Ok(())
    }

    /// Commits a block on the chain of `replica`: on a bare majority if `is_hasty`, and otherwise on
    /// all that it can, which then tell the notary.
    pub fn commit(&mut self, replica: usize, is_hasty: bool) -> Checked {
        let (chain, mut group) = (self.disks[replica].record.chain, self.open_beside(replica));
        group.retain(|it| self.gate(*it) >= Gate::Open);
        let Some(voters) = group.iter().map(|it| self.disks[*it].voters).max() else {
            return Ok(());
        };
        let is_majority = |of: &[usize]| {
            2 * of.iter().filter(|it| voters.bits >> **it & 1 == 1).count() as u32
                > voters.bits.count_ones()
        };
        group.shuffle(&mut self.random);
        while is_hasty && is_majority(&group[1..]) {
            group.remove(0);
        }
        if !is_majority(&group) {
            return Ok(());
        }
        let (leader, term) = self.elect(chain, &group);
        let closed = self.disks[leader].blocks.len() as u64;
        self.tell(leader, |it| it.handle_closed(term, closed));
        let mut stored = Vec::new();
        for follower in group {
            if self.replicate(leader, follower)? && self.machine(follower).is_some() {
                stored.push(follower);
            }
        }
        if !is_majority(&stored) {
            return Ok(());
        }
        let mut blocks = self.disks[leader].blocks.clone();
        let is_ordered = self.resume == Resume::Ordering { chain };
        let block = Block {
            id: self.random.random(),
            term,
            has_payment: self.may_serve(leader) && self.random.random(),
            restored_ms: if is_ordered {
                chain
            } else {
                blocks.last().map_or(0, |it| it.restored_ms)
            },
        };
        blocks.push(block);
        let served = self.served.get(&chain).map_or(&[][..], Vec::as_slice);
        let is_promised = self.faults != Faults::UnnoticedRollbacks;
        require(
            !is_promised || blocks.starts_with(served),
            "a chain has two histories",
        )?;
        for &replica in &stored {
            (self.disks[replica].term, self.disks[replica].voters) = (term, voters);
            self.append(replica, block);
            self.follow_ledger(replica);
        }
        stored.retain(|it| self.may_serve(*it));
        if !is_majority(&stored) {
            return Ok(());
        }
        self.serve(chain, blocks)?;
        if !is_hasty {
            stored.iter().for_each(|it| self.write_tip(*it));
        }
        Ok(())
    }

    /// Both lists must be running, and hold every block.
    pub fn change_voters(&mut self, voters: Members) {
        for replica in each(voters.bits) {
            self.disks[replica].voters = voters;
            self.move_gate(replica, self.gate(replica));
        }
    }

    fn serve(&mut self, chain: u64, blocks: Vec<Block>) -> Checked {
        require(
            blocks.last().unwrap().restored_ms == chain,
            "a loss is not recorded",
        )?;
        require(chain >= self.claimed, "a chain is served after its end")?;
        if let Some(tip) = self.notarized.filter(|it| it.chain == chain) {
            let own = blocks.get(tip.height as usize - 1);
            require(
                own.is_some_and(|it| it.hash() == tip.hash),
                "a rollback is served",
            )?;
        }
        let is_kept = |id: &u64| blocks.iter().any(|it| it.id == *id);
        require(
            self.compared.iter().all(is_kept),
            "a resume has dropped a payment",
        )?;
        self.served.insert(chain, blocks);
        Ok(())
    }

    fn may_serve(&self, replica: usize) -> bool {
        self.machine(replica).is_some_and(|it| it.may_serve())
    }

    /// The replicas with open logs on its chain.
    fn open_beside(&self, replica: usize) -> Vec<usize> {
        let chain = |it: usize| self.disks[it].record.chain;
        let is_open =
            |it: &usize| self.gate(*it) != Gate::LogClosed && chain(*it) == chain(replica);
        (0..5).filter(is_open).collect()
    }

    fn newest_of(&self, replicas: &[usize]) -> usize {
        *(replicas.iter().max_by_key(|it| self.disks[**it].last())).unwrap()
    }

    fn elect(&mut self, chain: u64, group: &[usize]) -> (usize, u64) {
        let highest = group.iter().map(|it| self.disks[*it].term).max().unwrap();
        let sitting =
            (self.leader).filter(|it| group.contains(&it.0) && (it.1, it.2) == (chain, highest));
        let (leader, _, term) = sitting.unwrap_or((self.newest_of(group), chain, highest + 1));
        self.leader = Some((leader, chain, term));
        (leader, term)
    }

    /// `false` if the logs pass for one history and are not. Attestations then shut the follower out.
    fn replicate(&mut self, from: usize, to: usize) -> Result<bool, &'static str> {
        let (theirs, own) = (self.disks[from].blocks.clone(), &self.disks[to].blocks);
        let common = theirs.iter().zip(own).take_while(|(a, b)| a == b).count();
        if common < own.len() {
            let mut rivals = own.get(common).into_iter().chain(theirs.get(common));
            let has_returned = rivals.any(|it| self.vanished.contains(&it.id));
            self.has_forked |= has_returned;
            return require(
                self.faults == Faults::UnnoticedRollbacks || has_returned,
                "two histories meet",
            )
            .map(|()| false);
        }
        if theirs.len() > common + 2 && self.random.random() {
            // It installs a checkpoint, and sees no term begin.
            (self.disks[to].unfetched, self.disks[to].blocks) = (theirs.len() - 1, theirs);
        } else {
            theirs[common..].iter().for_each(|it| self.append(to, *it));
        }
        Ok(true)
    }

    fn append(&mut self, replica: usize, block: Block) {
        let (previous, height) = self.disks[replica].last().unwrap_or_default();
        self.disks[replica].blocks.push(block);
        if previous != block.term {
            let term = Term::starting_with(block.term, height + 1, block.hash());
            self.tell(replica, |it| it.handle_term(previous, term));
        }
    }

    fn follow_ledger(&mut self, replica: usize) {
        let (blocks, at) = (
            self.disks[replica].blocks.clone(),
            self.disks[replica].last().unwrap(),
        );
        let restored_ms = match self.lacks(Without::Recording) {
            true => u64::MAX,
            false => blocks.last().unwrap().restored_ms,
        };
        self.tell(replica, |it| it.handle_ledger(at, restored_ms, |_| true));
        self.move_gate(replica, Gate::CaughtUp);
        self.compare_blocks(replica);
    }

    pub fn compare_blocks(&mut self, replica: usize) {
        let (blocks, mut compared) = (self.disks[replica].blocks.clone(), None);
        while let Some(height) = self.machine(replica).and_then(|it| it.wanted_block())
            && compared.replace(height) != Some(height)
        {
            let read = self.processes[replica].as_ref().unwrap().tip;
            let notarys = read.filter(|_| self.lacks(Without::ComparingTheTip));
            let hash = notarys.map_or(blocks[height as usize - 1].hash(), |it| it.hash);
            let hash = (height as usize > self.disks[replica].forgotten).then_some(hash);
            self.tell(replica, |it| it.handle_block(height, hash));
        }
    }
}
