//! Why a replica does not serve, or will not after a restart, and what an operator can do about it.

#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Problem {
    #[display(
        "the ledger's checkpoint or the log was damaged: this replica rebuilds from its peers as \
         soon as a majority of the replicas answer with sound disks"
    )]
    Damaged,
    #[display(
        "this replica is on chain {own}, and the network has gone on to chain {newest}. A disk from \
         before a loss of blocks can never join: restore a newer backup on it, or empty its data \
         folder"
    )]
    Superseded { own: u64, newest: u64 },
    #[display(
        "this replica has other blocks than those that the network has served, and can never join: \
         restore a backup on it, or empty its data folder. If it then says this again, its peers \
         have those blocks too, and need a resume with --force"
    )]
    Diverged,
    #[display(
        "this replica is on chain {own}, which no resume of this network began. Its data may be a \
         drill's, and can never join: put its own disk back, or restore a backup on it"
    )]
    Unrecorded { own: u64 },
    #[display(
        "this replica is on chain {own}, and exchanges no blocks with replica-{peer} on chain \
         {theirs}. The disk of the earlier chain can never join: restore a newer backup on it, or \
         empty it"
    )]
    Stranger { own: u64, peer: u32, theirs: u64 },
    #[display(
        "only the notary can show whether the replicas were rolled back, but {_0}. Bring it back. If \
         you cannot, `tally backup resume --force` on the operator's machine goes on without it"
    )]
    NeedsNotary(String),
    #[display(
        "only block {_0}, the notary's newest, can show whether this replica was rolled back, and it \
         lacks that block. If no peer has it either, `tally backup resume --force` on the operator's \
         machine goes on without it"
    )]
    Uncompared(u64),
    #[display("a rollback of the newest blocks would go unnoticed, since the notary fails: {_0}")]
    NotNotarized(String),
    #[display(
        "this replica's notary lacks what its peers have written there, so they do not share it, or \
         it was rolled back. Mount the shared store, and delete whatever is under its mount point"
    )]
    Unshared,
    #[display(
        "the former notary would hide a rollback to before its move, and cannot be retired: {_0}. \
         Make it reachable from this machine. If it is lost, or you have deleted this network's \
         objects there, run `tally backup adopt-store --former-is-gone`"
    )]
    Unretired(String),
    #[display(
        "this replica's disk is empty or restored, and no replica has used the notary that it names, so \
         none might be left to retire the former one. Mount it, or copy all of the former's objects \
         there. If it is a new place, move the other replicas there with their disks, and run `tally \
         backup adopt-store`"
    )]
    UnusedNotary,
    #[display(
        "the replicas are on several machines and share no notary, so a rollback of them all would \
         go unnoticed: name a store with `tally backup set-store`, give each replica its new \
         node.toml, restart them in turn, and run `tally backup adopt-store` if they have run before"
    )]
    NoNotary,
    #[display(
        "too many replicas have restored, old or empty disks, so committed blocks may be lost: \
         restore a backup if a newer one exists, start every replica, and run `tally backup resume` \
         on the operator's machine"
    )]
    NeedsResume,
    #[display(
        "no replica that answers has any block. If the network has never run, `tally status --wait \
         60` on the operator's machine begins it. If it has run, restore a backup, start every \
         replica, and run `tally backup resume` there"
    )]
    NoBlocks,
}
