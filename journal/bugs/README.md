# Bugs

One file for each bug that was fixed or tried: who found it, its cause, the fix, the wrong guesses, its test and its cost. Each is named for the test that found it.
[The known issues](../../docs/known-issues.md) lists those that are still open, and [the journal's index](../README.md#bugs) has the tests and reviews of the fixes.

- H13: [Gateways said `accepted` for 20 s with no block](H13-accepted-with-no-block.md)
- accept-1: [A starved gateway accepted connections slowly, even closed ones](accept-1-starved-gateway-accepts-connections-slowly.md)
- admin-1: [A repeated `replicas move` writes a folder that cannot start](admin-1-repeated-move-keeps-an-unnamed-key.md)
- admin-2: [After a resume that was cut off, replaced keys proved blocks above the tip](admin-2-cut-off-resume-leaves-replaced-keys-valid.md)
- admin-3: [A repeated `replace issuer` names the wrong account to freeze](admin-3-repeated-replace-issuer-names-the-wrong-account.md)
- admin-4: [A save of a held replica outranks and deletes the backup that has the payments](admin-4-held-replicas-backup-outranks-a-good-one.md)
- admin-5: [After a resume from an older folder, two charters share a serial](admin-5-two-charters-share-a-serial.md)
- admin-6: [A second resume, from a newer backup, voids the proofs of committed blocks](admin-6-second-resume-voids-proofs.md)
- admin-7: [A cut-off `credential replace replica-N` destroys the spare key](admin-7-cut-off-replace-destroys-the-spare-key.md)
- admin-8: [A killed `credential issue` cannot be repeated](admin-8-cut-off-issue-cannot-be-repeated.md)
- alder-1: [After a hole is given up, rebuilt replicas lose every block before it](alder-1-rebuilt-replicas-lose-every-block-before-a-given-up-hole.md)
- alder-2: [One hung disk stopped a gateway's mailbox reads](alder-2-one-hung-disk-stops-a-gateways-mailbox-reads.md)
- annal-1: [A passing read error on `high-water` or `last-block` lets a rollback be served](annal-1-passing-error-silences-a-witness.md)
- anvil-1: [Dates that come back right at a reboot move the chain clock by their old error](anvil-1-dates-that-are-put-right-move-the-chain-clock.md)
- anvil-2: [A replica with no recent note has no say in an outage](anvil-2-replica-with-no-note-has-no-say.md)
- anvil-3: [One passing error in listing the log's index sets a sound log aside](anvil-3-passing-error-sets-a-sound-log-aside.md)
- anvil-4: [A damaged checkpoint is mended only after more blocks, which wait for it](anvil-4-damaged-checkpoint-waits-for-blocks.md)
- approver-1: [The last approver of an upgrade can stop tills' refunds (open)](approver-1-last-approver-of-an-upgrade-stops-tills-refunds.md)
- apps-1: [A request with U+FFFD in its memo made a till call its file damaged](apps-1-odd-memo-damages-the-till.md)
- apps-2: [Steady reads starved a till](apps-2-reads-starve-the-till.md)
- apps-3: [More connections than `serve` had open files for stopped its wallet](apps-3-many-connections-stop-the-till.md)
- apps-4: [`watch` never stepped aside in an outage](apps-4-watch-keeps-the-wallet-in-an-outage.md)
- apps-5: [A new try dropped its request's id](apps-5-new-try-drops-the-requests-id.md)
- apps-6: [A cancelled row was paid once it had moved](apps-6-cancelled-row-that-moves-is-paid.md)
- apps-7: [A request that was taken back read as paid](apps-7-request-that-was-taken-back-reads-paid.md)
- apps-8: [A paid request could be given another amount](apps-8-paid-request-changes-its-amount.md)
- apps-9: [The give-up time started late](apps-9-give-up-starts-late.md)
- apps-10: [A reclaim never answered on a busy till](apps-10-reclaim-hangs-on-a-busy-till.md)
- apps-11: [A restored app refunded a payment twice](apps-11-restored-app-refunds-twice.md)
- apps-12: [A payout with `--again` overrode a later cancel](apps-12-again-payout-overrides-a-later-cancel.md)
- archive-1: [A replica waits for ever for proofs that no peer has kept](archive-1-replay-waits-for-lost-proofs.md)
- assay-1: [An old wallet's veto waited behind a payment that new provers refused](assay-1-old-wallets-veto-waits-behind-a-payment-that-new-provers-refuse.md)
- assay-2: [An heir who had rotated as a member could not recover the account](assay-2-heir-who-has-rotated-as-a-member-cannot-recover.md)
- assay-3: [The upgrade's first step stops old wallets' claims](assay-3-first-step-of-the-upgrade-stops-old-wallets-claims.md)
- assay-4: [Updated files of 0.5.0 still have policy-3 and policy-16 (open)](assay-4-updated-files-still-have-policy-3-and-policy-16.md)
- audit-1: [The audit fails for good after old blocks are given up (open)](audit-1-audit-fails-for-good-after-old-blocks-are-given-up.md)
- backup-1: [A disk from before a loss joined the new chain](backup-1-disk-from-before-a-loss.md)
- backup-2: [`backup save` said "Saved" without the old blocks, and deleted the good backup](backup-2-save-without-old-blocks.md)
- backup-3: [A confirmed freeze is missing from the operator's record](backup-3-freeze-forgotten-by-resume.md)
- backup-4: [Running replicas deleted backups that were saved into their store](backup-4-replicas-prune-saved-backups.md)
- backup-5: [A backup from before an earlier loss replaced the survivor's chain](backup-5-old-chain-wins-a-second-resume.md)
- backup-6: [No resume after a removal](backup-6-no-resume-after-a-removal.md)
- backup-7: [A resumed network began anew when every machine was replaced](backup-7-emptied-network-starts-anew.md)
- backup-8: [A restore left the replica on the store's damaged copy of the old blocks](backup-8-restore-keeps-the-damaged-copy.md)
- backup-9: [With half of the disks lost, the alarm said to resume and the resume refused](backup-9-half-the-disks-cannot-resume.md)
- backup-10: [A resume threw away a newer backup that was restored on one replica](backup-10-restored-backup-loses-to-held-disks.md)
- backup-11: [A backup that was saved just after a resume was refused as too old](backup-11-backup-saved-after-resume-is-refused.md)
- backup-12: [Commands ignored `--timeout` while the replicas were down](backup-12-wallet-ignores-timeout-while-the-ledger-waits.md)
- backup-13: [Rot in a growing segment was uploaded over the store's good copy](backup-13-rot-overwrites-the-stores-good-copy.md)
- backup-14: [After a rollback, a replica whose witness showed the loss held only itself](backup-14-one-witness-holds-only-itself.md)
- backup-15: [`backup check` passed a backup that lacked a file of its checkpoint](backup-15-check-passes-a-backup-that-cannot-start.md)
- backup-16: [A resume with a slow date recorded nothing](backup-16-resume-with-a-slow-date-records-nothing.md)
- backup-17: [Block 0 was never mended](backup-17-block-0-is-never-mended.md)
- backup-18: [A held replica's backup is restored as if it were sound](backup-18-held-replicas-backup-loses-its-mark.md)
- backup-19: [Damage to `data/loss` changes a resume, ends a hold or stops every start](backup-19-note-of-a-loss-has-no-checksum.md)
- backup-20: [A resume takes a block that it cannot read for agreement](backup-20-resume-takes-a-damaged-block-for-agreement.md)
- backup-21: [The name of a stray object in the store sizes a buffer](backup-21-stray-object-sizes-a-buffer.md)
- backup-22: [A stop briefly raises an alarm about the store](backup-22-stop-raises-a-store-alarm.md)
- basket-1: [A request whose payment one gateway hid read `expired`, and then `paid`](basket-1-hidden-payment-reads-expired.md)
- basket-2: [A reader of the statement booked a hidden payment twice](basket-2-statement-books-a-hidden-payment-twice.md)
- basket-3: [`balance` never ended beside a gateway that left a transaction out](basket-3-balance-hangs-on-an-omitted-transaction.md)
- basket-4: [The bindings' `pay_request` dropped the caller's key](basket-4-pay-request-drops-the-key.md)
- basket-5: [A half-written file of 71001ba can hide a revocable payment](basket-5-half-written-file-of-71001ba.md)
- basket-6: [A payroll's memo could name a request](basket-6-payout-memo-names-a-request.md)
- batch-1: [A long batch was paid out of its order](batch-1-long-batch-is-paid-out-of-order.md)
- beacon-1: [An accepted payment lost to an earlier rival that a returning gateway had kept](beacon-1-accepted-payment-loses-to-an-earlier-rival-that-a-returning-gateway-kept.md)
- beacon-2: [A claim took an accepted payment's nonce when gateways restarted seconds apart](beacon-2-claim-takes-an-accepted-payments-nonce-when-gateways-restart-a-few-seconds-apart.md)
- bench-1: [The benchmark's generator was late after an outage, beside idle cores](bench-1-generator-is-late-after-an-outage.md)
- birch-1: [A busy till kept an owner with an outside signer from paying or vetoing (open for slow signers)](birch-1-busy-till-keeps-an-owner-with-a-signer-from-paying-or-vetoing.md)
- birch-2: [A payment that can be taken back never committed if its signer took over 30 s](birch-2-reclaimable-payment-never-commits-if-its-signer-takes-30-s.md)
- birch-3: [An heir whose device had a signer was told that it was vetoed](birch-3-heir-with-a-signer-is-told-that-its-recovery-was-vetoed.md)
- birch-4: [A stall across the network's midnight refused holds as `forbidden`](birch-4-stall-over-midnight-refuses-a-hold-as-forbidden.md)
- birch-5: [After one refusal, a wallet said `declined` for a minute without asking its signer](birch-5-claim-is-declined-for-a-minute-without-asking-the-signer.md)
- birch-6: [One allowed transaction of a stolen till locked every device out of the account](birch-6-stolen-till-locks-every-device-out-of-the-account-for-good.md)
- birch-7: [A stolen till gave a payment another date, so a paid request read `open`](birch-7-stolen-till-redates-a-payment-so-a-paid-request-reads-open.md)
- birch-8: [A stolen `pay` key made an order seem paid whose payee never saw it](birch-8-stolen-clerk-makes-an-order-seem-paid-that-its-payee-never-sees.md)
- birch-9: [A watching collector claimed its own fee for ever](birch-9-collector-claims-its-own-fee-for-ever.md)
- birchwood-1: [A late copy of a committed transaction was called stale](birchwood-1-committed-transaction-is-called-stale.md)
- birchwood-2: [The whole independent check could not finish](birchwood-2-the-check-upgrades-in-a-forbidden-order.md)
- birchwood-3: [The gate's `POOL_FULL` carries no header (open)](birchwood-3-gates-refusal-has-no-header.md)
- birchwood-4: [After an overload of the replicas' links, nothing is paid (open)](birchwood-4-full-links-of-the-replicas-stay-full.md)
- blackout-1: [A wallet missed the gaps between several outages](blackout-1-wallet-misses-the-gaps-between-outages.md)
- bolt-1: [On a slow link, each sync waits for a marked note's block](bolt-1-sync-waits-for-a-marked-notes-block.md)
- books-1: [After a closing, the repeat of a committed refund says "nothing was refunded", and the manual's next step pays it twice](books-1-repeated-refund-is-refused-after-a-closing.md)
- books-2: [Requests and withdrawals that a server makes on a backup never reach its partner](books-2-pair-never-shares-requests-made-on-a-backup.md)
- books-3: [A paid request turns `withdrawn`, and its payment `late`, when a killed leader returns](books-3-paid-request-turns-withdrawn-when-the-old-leader-returns.md)
- books-4: [A crowd of callers uses up the follower's open files, and it exits](books-4-crowd-of-callers-stops-the-follower.md)
- books-5: [A leader whose disk hangs keeps the lead, and stops the shop while the follower reports health](books-5-leader-with-a-hung-disk-keeps-the-lead.md)
- books-6: [On a slow link a follower never catches up on requests, and both servers say that they are paired](books-6-follower-on-a-slow-link-never-gets-a-request.md)
- books-7: [The statement of a closed period comes back empty, with no error](books-7-statement-of-a-closed-period-is-empty-not-refused.md)
- books-8: [`period_closed` gives readers of arrivals and of the statement a cursor that is refused](books-8-period-closed-names-a-cursor-that-is-refused.md)
- books-9: [A closing fails on a webhook that lacks nothing, and two periods' statements then hold the same rows](books-9-closing-that-stops-writes-rows-that-the-next-writes-again.md)
- books-10: [`tally wallet request` bypasses a pair, so one id gets two amounts and a take-over loses requests](books-10-request-command-bypasses-the-pair.md)
- books-11: [A late payment becomes one in time if its request is repeated before the claim](books-11-late-arrival-turns-in-time-when-the-request-is-repeated.md)
- books-12: [A payroll silently leaves out a payee with no address, if a name or memo looks like a total](books-12-payee-without-an-address-is-taken-for-a-total.md)
- books-13: [At a take-over the pair posts `payments.lost`, and refuses a good cursor, though no block was lost](books-13-false-payments-lost-at-a-take-over.md)
- books-14: [After a loss of blocks, the wallet says that 0 payments were lost if their period was closed](books-14-lost-payments-of-a-closed-period-are-not-named.md)
- books-15: [A pair never posts `payments.lost` if the server that posted the payment returns as the follower](books-15-pair-never-posts-payments-lost.md)
- books-16: [A follower adopts a webhook cursor from inside its closed period, exits at the take-over, and cannot start again](books-16-follower-takes-a-closed-cursor-and-exits-at-the-take-over.md)
- books-17: [The manual's replay of webhooks silently does nothing in a pair](books-17-replay-of-webhooks-does-nothing-in-a-pair.md)
- books-18: [A pair denies, and cannot cancel, a payment that its former leader then makes](books-18-pair-cannot-cancel-a-payment-of-its-former-leader.md)
- books-19: [A restored partner is not sent closed requests, so a paid one reads unsettled and a new order reads `paid` for nothing](books-19-restored-partner-is-not-sent-closed-requests.md)
- books-20: [A program that closes a period as the manual says can drop payments that are in no statement](books-20-program-that-closes-a-period-misses-its-last-payments.md)
- canal-1: [Giving up old blocks freezes every account that used them (partly open)](canal-1-giving-up-old-blocks-freezes-every-account-that-used-them.md)
- canal-2: [After a lost store is replaced, no replica makes a backup again (open)](canal-2-after-a-lost-store-is-replaced-no-backup-is-ever-made.md)
- canal-3: [After a forced resume, wallets cannot pay while the store is down](canal-3-after-a-forced-resume-wallets-cannot-pay-while-the-store-is-down.md)
- canal-4: [A resume beside an unmounted or a former store loses payments that a backup holds](canal-4-resume-beside-an-unmounted-or-former-store-loses-payments-that-a-backup-holds.md)
- cancel-1: [A payout that had checked its rows paid a cancelled row that had moved](cancel-1-checked-payout-pays-a-moved-cancelled-row.md)
- cancel-2: [A cancel was answered before its mark was in the ledger](cancel-2-cancel-answers-before-its-mark.md)
- cancel-3: [A payout called a row cancelled that another device could pay](cancel-3-payout-calls-an-unvoided-row-cancelled.md)
- caveat-1: [A guardian took a frozen account, although its owner vetoed in time](caveat-1-guardian-takes-a-frozen-account-that-tried-to-veto.md)
- caveat-2: [A loss of blocks gave removed keys their power back (open)](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md)
- caveat-3: [A rollback that 0.4.0 noticed is now served, and the same money is spent twice](caveat-3-rollback-is-served-though-running-nodes-saw-later-blocks.md)
- caveat-4: [Snapshots from before the upgrade serve their old history, and go on when the notary is back](caveat-4-snapshots-from-before-the-upgrade-serve-their-old-history.md)
- caveat-5: [Two tills give opposite answers about one payment, and `expired` turns into `paid`](caveat-5-two-tills-give-opposite-answers-about-one-request.md)
- caveat-6: [A new base tier ended a payment that was accepted](caveat-6-new-tier-ends-an-accepted-payment.md)
- caveat-7: [Another account's cursor from 0.4.0 is accepted, and `watch` skips payments](caveat-7-another-accounts-bare-cursor-skips-payments.md)
- caveat-8: [A till that may pay nobody can cancel the owner's payroll (open)](caveat-8-till-cancels-the-owners-payroll.md)
- caveat-9: [A revoked officer's certificate still lifted an account's caps](caveat-9-revoked-officer-lifts-caps-and-fees.md)
- caveat-10: [A plain account sends the daily cap again and again (open)](caveat-10-plain-account-passes-the-daily-cap.md)
- caveat-11: [A test payment from a drill moves real money, long after its give-up time](caveat-11-payment-from-a-drill-commits-in-production-after-its-give-up-time.md)
- caveat-12: [A till's key refunded a sale that the owner had refunded](caveat-12-till-refunds-a-sale-that-the-owner-has-refunded.md)
- caveat-13: [A role sent twice its daily amount within one day](caveat-13-role-sends-twice-its-daily-amount-in-one-day.md)
- caveat-14: [An accepted payment lost to the claim of a gateway that died in a stall](caveat-14-accepted-payment-loses-to-the-claim-of-a-lost-gateway.md)
- caveat-15: [A wallet of 0.4.0 pays a cancelled key after the replicas' machines restart (no fix but the update)](caveat-15-wallet-of-0.4.0-pays-a-cancelled-key-after-a-leap.md)
- caveat-16: [A resume undoes a freeze and a revocation, and the revoked prover proves again](caveat-16-resume-undoes-a-freeze-and-a-revocation-that-running-nodes-hold.md)
- caveat-17: [Junk notes hid a payment to a lost rotation's address for good](caveat-17-junk-notes-hide-a-payment-to-a-lost-rotation-for-good.md)
- caveat-18: [A wrongly sealed payment commits, and its payee sees nothing (open)](caveat-18-wrongly-sealed-payment-commits-and-its-request-reads-expired.md)
- caveat-19: [`receipt verify` called a lost payment valid](caveat-19-receipt-verify-passes-a-payment-that-the-ledger-has-lost.md)
- caveat-20: [A short restart of every replica's machine dropped an accepted payment](caveat-20-accepted-payment-is-dropped-by-a-reboot-of-seconds.md)
- caveat-21: [A first charge that a cancel spoiled waited out its give-up time, and then said `overdraft`](caveat-21-first-charge-that-a-cancel-spoils-gets-no-answer.md)
- caveat-22: [Two resumes at once can both fail, and nobody is served](caveat-22-two-resumes-at-once-both-fail.md)
- caveat-23: [Dates that are 20 minutes off keep a restarted network down, if its notary is on S3](caveat-23-dates-20-minutes-off-keep-a-network-with-a-notary-on-s3-down.md)
- caveat-24: [After `replicas add`, two keys of five forge a receipt, and `status` says that all is well](caveat-24-two-keys-of-five-forge-a-receipt-after-replicas-add.md)
- caveat-25: [After a resume with a hole in the old blocks, new wallets never see their payments](caveat-25-resume-from-a-replica-that-lacks-old-blocks-strands-new-payments.md)
- caveat-26: [`Reinstate` freezes an account again that a later lost order had thawed (open)](caveat-26-reinstate-freezes-an-account-that-was-thawed.md)
- caveat-27: [One lost call from the owner's phone stopped a till's claims for 15 s](caveat-27-phone-that-loses-a-race-and-leaves-stops-a-tills-claims.md)
- caveat-28: [A notary's tip that no replica can check keeps a sound network down](caveat-28-notarys-tip-that-no-replica-can-check-stops-the-network.md)
- caveat-29: [A role at its daily count could not cancel, and the command hung (open in part)](caveat-29-role-at-its-daily-count-cannot-cancel-and-hangs.md)
- caveat-30: [After a leap, a hold was captured past the expiry that the payer's wallet listed](caveat-30-hold-is-captured-after-its-listed-expiry.md)
- caveat-31: [A rotation can draw the keys that a stolen device holds (open)](caveat-31-rotation-draws-keys-that-a-stolen-device-holds.md)
- caveat-32: [A parted pair gives opposite verdicts on one payment, and `paid` later turns into `withdrawn`](caveat-32-parted-pair-gives-opposite-verdicts-and-one-changes.md)
- caveat-33: [While the notary is down, a rolling restart can stop the whole network](caveat-33-rolling-restart-stops-the-network-while-the-notary-is-down.md)
- cedar-1: [The cancel of a list ended another device's accepted payment](cedar-1-cancel-of-a-list-ends-anothers-accepted-payment.md)
- cedar-2: [A payment of 1 can pass for the account's own money](cedar-2-a-memo-passes-for-the-issuers-own-money.md)
- cedar-3: [A replica that cannot fetch the reserved jobs gives no reason](cedar-3-a-replica-that-cannot-fetch-jobs-gives-no-reason.md)
- cellar-1: [A silent store stopped reads that needed no store](cellar-1-silent-store-stops-reads-that-need-no-store.md)
- cellar-2: [After every archive was lost, no new block had a path, so nothing was proved](cellar-2-archive-2-lost-archives-stop-every-payment.md)
- cellar-3: [A restart left a hole in a mirror's mailbox index](cellar-3-restart-leaves-a-mirrors-mailbox-index-with-a-hole.md)
- cellar-4: [A checkpoint with more files than a replica may open could not be sent](cellar-4-checkpoint-of-many-eras-cannot-be-sent.md)
- cellar-5: [A mirror with an old disk fetched checkpoints without end](cellar-5-old-mirror-fetches-checkpoints-without-end.md)
- cellar-6: [At about 131,000 registered keys every dispatcher went deaf](cellar-6-many-device-keys-stop-every-dispatcher.md)
- cellar-7: [A wallet with many old notes could not claim them from a healthy store](cellar-7-old-notes-in-a-healthy-store-cannot-be-claimed.md)
- cellar-8: [A replica never heard that a mirror found its checkpoint damaged](cellar-8-replica-never-hears-that-a-mirror-found-its-checkpoint-damaged.md)
- cellar-9: [A new mirror forgot every block that it had fetched](cellar-9-new-mirror-forgets-every-block-that-it-fetched.md)
- chain-1: [A control that meets a rollback erases the folder's freezes](chain-1-order-after-a-rollback-erases-the-freezes.md)
- chain-2: [A resume from a second folder lifts a freeze that the backup holds](chain-2-resume-from-a-second-folder-undoes-a-kept-freeze.md)
- chain-3: [A cut-off `credential replace pool` can never be finished](chain-3-cut-off-pool-key-change-cannot-be-repeated.md)
- chain-4: [A change of keys does not find a rollback](chain-4-key-change-does-not-hear-the-witness.md)
- chain-5: [Replicas that were rolled back to before `replicas remove` waited for the removed ones](chain-5-rollback-to-before-a-removal.md)
- chain-6: [`tally status` from a drill's folder stops production](chain-6-status-from-a-drills-folder-stops-production.md)
- chain-7: [The first three replicas, rolled back to before `replicas add`, served a second history](chain-7-rollback-to-before-an-addition.md)
- chain-8: [Folders from an older `tally init` do not begin as the alarm says](chain-8-network-made-by-71001ba-cannot-begin.md)
- chains-1: [Promises counted on other jobs running out of time](chains-1-promises-count-on-jobs-running-out-of-time.md)
- chains-2: [A payment that was sent again was promised on an old quote](chains-2-promised-on-an-old-quote.md)
- changes-1: [What a refused add, a cut-off add and a cut-off move left behind](changes-1-cut-off-and-refused-changes-of-replicas.md)
- changes-2: [`wallet balance` never ends if every answer fails its check](changes-2-balance-hangs-on-answers-that-fail.md)
- charge-1: [Mandates that were made together stopped every payment](charge-1-mandates-made-together-stop-every-payment.md)
- charge-2: [One mandate that was about to expire made a whole run expire](charge-2-one-expiring-hold-makes-a-whole-run-expire.md)
- charge-3: [A capture on another device reaches no webhook, no `watch` and no `/v1/incoming`](charge-3-capture-on-another-device-reaches-no-webhook-or-watch.md)
- charge-4: [Captures that alternated with payments stalled the wallet](charge-4-captures-mixed-with-payments-stall-the-wallet.md)
- charge-5: [`mandate collect`, run again two minutes after a crash, voided every row that was left](charge-5-collect-run-again-after-a-crash-charges-nothing.md)
- charge-6: [`claim` said that it claimed 0 of an expired hold](charge-6-claim-says-0-for-an-expired-hold-that-it-claims.md)
- charge-7: [Just after its update from 0.4.0, a wallet denied mandates and money that it had](charge-7-updated-wallet-denies-mandates-and-change-that-it-has.md)
- charge-8: [A charge was refused as `key_reused` because the same command had committed on another device](charge-8-same-charge-on-two-devices-is-refused-as-key-reused.md)
- charge-9: [A hold that was made as an outage ended was shorter by the whole outage, and could commit expired](charge-9-hold-made-as-an-outage-ends-is-born-expired.md)
- charge-10: [A till could keep the account's owner from cancelling a mandate](charge-10-till-keeps-the-owner-from-cancelling-a-mandate.md)
- charge-11: [After `hold` had answered, its money was in no field of the balance](charge-11-new-hold-is-in-no-field-of-the-balance.md)
- charge-12: [`mandate collect` exited with 4 although a repeat charged the rows that it left](charge-12-collect-exits-4-though-a-repeat-charges-the-rest.md)
- charge-13: [A capture that was lost with its block could not be found by its payment id](charge-13-lost-capture-cannot-be-found-by-its-payment-id.md)
- charge-14: [A released hold keeps a period from closing, and the webhook is blamed](charge-14-released-hold-keeps-a-period-from-closing.md)
- charge-15: [Charges over a cap were refused one at a time, and stopped payments](charge-15-charges-over-a-cap-are-refused-one-at-a-time-and-stop-payments.md)
- check-1: [An accepted job loses its nonce to an earlier rival that a peer holds unchecked](check-1-accepted-loses-to-an-unchecked-rival.md)
- check-2: [The independent check fails on the limit of 5 s](check-2-independent-check-fails-on-time.md)
- claims-1: [Sales wait behind thousands of withdrawals](claims-1-sales-wait-behind-thousands-of-withdrawals.md)
- clerk-1: [A cancelled row that had moved was paid once its old key had paid another](clerk-1-old-key-uncancels-a-moved-row.md)
- clerk-2: [A payout's row that had given up could not be cancelled](clerk-2-row-that-gave-up-cannot-be-cancelled.md)
- clerk-3: [25,000月薪 paid 25](clerk-3-thousands-before-a-month-sign.md)
- clerk-4: [Cancel sent the payment that it was to stop](clerk-4-cancel-sends-the-payment.md)
- clerk-5: [Watch never finished a claim on a slow link beside steady commands](clerk-5-watch-never-finishes-a-slow-claim.md)
- clerk-6: [Cancel said key_reused of a key that was paid](clerk-6-cancel-says-key-reused.md)
- client-1: [A gateway whose only dispatcher could not prove called itself well](client-1-gateway-without-a-usable-dispatcher-stays-well.md)
- client-2: [An accepted payment lost its nonce to its own claim](client-2-accepted-payment-loses-to-its-own-claim.md)
- client-3: [A large payout paid a row that another device had cancelled](client-3-large-payout-pays-a-cancelled-row.md)
- client-4: [An accepted payment died with its parent's own proof](client-4-accepted-child-dies-with-an-expired-own-proof.md)
- client-5: [A network that had grown from one gateway said `accepted` with no standby](client-5-grown-network-accepts-with-no-standby.md)
- client-6: [A lost claim of a revocable payment was not named](client-6-lost-claim-of-a-revocable-payment-is-not-named.md)
- client-7: [A failed key was paid by another device after a loss of blocks](client-7-failed-key-is-paid-by-another-device.md)
- client-8: [Ctrl-C during `restore` left a hidden wallet with the keys in the clear](client-8-interrupted-restore-leaves-the-keys.md)
- client-9: [A new wallet took up another account's webhook cursor](client-9-webhook-cursor-of-another-account.md)
- client-10: [A forked child kept its dead parent's lock](client-10-forked-child-keeps-a-dead-parents-lock.md)
- client-11: [The guard against a mistyped payroll name went by the replicas' dates](client-11-payroll-guard-goes-by-dates.md)
- client-12: [A keyless payment swallowed the next equal one](client-12-keyless-pay-swallows-the-next.md)
- client-13: [A restored wallet called 1 a full payment of 900](client-13-restored-wallet-passes-an-underpayment.md)
- client-14: [`--on-device` sent witnesses to the pool in silence](client-14-on-device-sends-witnesses-silently.md)
- client-15: [A history cursor from before a loss of blocks skipped payments that survived](client-15-history-cursor-across-a-loss.md)
- closing-1: [A closing passes a stopped webhook, or gives rows a second time](closing-1-closing-passes-a-stopped-webhook-or-repeats-rows.md)
- cobalt-1: [Witnesses never call added replicas, and a resume undoes a freeze](cobalt-1-witnesses-never-call-added-replicas.md)
- cobalt-2: [A rollback in the middle of a move of the store is served for a moment](cobalt-2-rollback-in-the-middle-of-a-move-of-the-store-is-served.md)
- cobalt-3: [A witnessed freeze is dropped with no alarm if its officer has been revoked](cobalt-3-witnessed-freeze-of-a-revoked-officer-is-dropped-with-no-alarm.md)
- cobalt-4: [A snapshot that holds 0.5.0 believes a retired notary](cobalt-4-snapshot-with-0.5.0-believes-a-retired-notary.md)
- cobalt-5: [A move in which every replica is emptied retires no notary (open)](cobalt-5-move-by-emptying-every-replica-retires-no-notary.md)
- coda-1: [A gateway with no backlog promises while another's is moving](coda-1-a-gateway-with-no-backlog-still-promises.md)
- cold: [Cold phones stay unpaid after an overload has ended](cold-phones-stay-unpaid-after-an-overload.md)
- core-1: [One flipped bit in the leader's checkpoint kept every other replica from being rebuilt](core-1-damaged-checkpoint-is-sent.md)
- core-2: [One replica's wrong date, and then a restart, set the chain clock wrong for good](core-2-one-wrong-date-moves-the-chain-clock.md)
- core-3: [An unreadable sector in the ledger or the log kept a replica from ever starting](core-3-unreadable-sector-is-not-repaired.md)
- core-4: [A partial cut stopped all blocks, though the leader kept its majority](core-4-cut-between-followers-stops-blocks.md)
- core-5: [One damaged checkpoint kept a restarted network down for good](core-5-one-damaged-checkpoint-stops-a-restart.md)
- core-6: [Sound replicas declared a loss of blocks that never happened](core-6-false-loss-of-blocks.md)
- core-7: [A passing read error at a start cut a sound log](core-7-passing-read-error-cuts-the-log.md)
- counter-1: [One lost page gave a request another's amount](counter-1-lost-page-gives-a-request-another-amount.md)
- counter-2: [25,000/month paid 25, and 13月薪 was refused](counter-2-thousands-before-a-word.md)
- counter-3: [Serve named no lost payment unless incoming was called](counter-3-serve-names-no-loss.md)
- country-2: [The busiest merchant stopped finding notes in a spike (partly open)](country-2-busiest-merchant-stops-finding-notes.md)
- country-3: [Respends go unpaid while mailboxes are slow (open)](country-3-respends-go-unpaid-while-mailboxes-are-slow.md)
- crane-1: [After a cut-off resume, a survivor that has lost its announcement is refused](crane-1-resume-refuses-the-survivor-after-a-cut.md)
- crane-2: [`backup save --store s3://...` writes a local folder](crane-2-save-to-a-bucket-writes-a-local-folder.md)
- crane-3: [A resume sets aside the only disks that have an old block](crane-3-resume-sets-aside-the-only-old-blocks.md)
- crush-1: [After a backlog, gateways filled the log with copies of their batches](crush-1-backlog-makes-gateways-fill-the-log-with-copies.md)
- crush-2: [Three seconds without mirrors stopped payments for good](crush-2-three-seconds-without-mirrors-stop-payments.md)
- crush-3: [Busy replicas lost their leader again and again](crush-3-reads-cost-busy-replicas-their-leader-again-and-again.md)
- crush-4: [Refusals crowded out payments at a full gateway, long after the load had fallen](crush-4-refusals-crowd-out-payments-at-a-full-gateway.md)
- crush-5: [A journal that had filled its disk never freed it](crush-5-journal-that-fills-its-disk-is-never-emptied.md)
- crush-6: [Gateways fetched a large block again and again](crush-6-gateways-fetch-a-large-block-again-and-again.md)
- crush-7: [Beside a flood of reads, a short pool made outcomes late](crush-7-flood-of-reads-makes-outcomes-late-after-a-short-pool.md)
- drill-1: [A rollback to before a resume is served while the leader waits for the date](drill-1-rollback-before-a-resume-is-served.md)
- drill-2: [A silent disk from before a loss chooses the chain of a restore](drill-2-stale-disk-chooses-the-chain-of-a-restore.md)
- drill-3: [After whole folders go back to before a removal, nothing names the resume](drill-3-rollback-before-a-removal-names-no-way-out.md)
- drill-4: [A resume drops a freeze that 71001ba recorded](drill-4-last-1-on-a-record-of-71001ba.md)
- drill-5: [An upgrade just after an old resume splits the replicas into two chains](drill-5-upgrade-just-after-an-old-resume.md)
- drill-6: [`replicas move` is refused while the others wait for that replica (open)](drill-6-move-is-refused-at-the-gate.md)
- drill-7: [No witness was heard after a rollback to before a change of replicas' keys](drill-7-witness-is-deaf-across-a-change-of-keys.md)
- dune-1: [After a second loss of blocks, a pair disagrees on which statement rows are void](dune-1-after-a-second-loss-a-pair-disagrees-on-which-statement-rows-are-void.md)
- dune-2: [`join` on an unfinished file succeeded for another account](dune-2-join-on-an-unfinished-file-succeeds-for-another-account.md)
- dune-3: [The lost cursor of a stopped webhook blocks every closing, and nothing names it](dune-3-lost-cursor-of-a-stopped-webhook-blocks-every-closing.md)
- elm-1: [An order that failed on one device cancelled another's accepted payment](elm-1-a-failed-order-cancels-an-accepted-payment.md)
- elm-2: [The upgrade from 0.6.0 stopped at an old gateway's alarm](elm-2-upgrade-stops-at-an-old-gateways-alarm.md)
- elm-3: [A withdrawal, or the cancel of another order, ended an accepted payment](elm-3-withdrawal-or-another-cancel-ends-an-accepted-payment.md)
- elm-4: [An emptied replica said that it lacked no job](elm-4-an-emptied-replica-says-that-it-lacks-no-job.md)
- ember-1: [Adopt-store leaves the old notary live, and a rollback is served](ember-1-adopt-store-leaves-the-old-notary-live-and-a-rollback-is-served.md)
- ember-2: [Moving the store back leaves the wrong notary live](ember-2-moving-the-store-back-leaves-the-wrong-notary-live.md)
- ember-3: [A move to another S3 server retires nothing](ember-3-move-to-another-s3-server-retires-nothing.md)
- ember-4: [A renewal from an older copy undoes a move of the store or of a replica](ember-4-renewal-from-an-older-copy-undoes-a-move.md)
- ember-5: [A resume of snapshots from before the upgrade stops every replica, and hangs](ember-5-resume-of-snapshots-from-before-the-upgrade-kills-every-replica-and-hangs.md)
- ember-6: [A revoke that was cut off reads `revoked`, and a resume undoes it](ember-6-revoke-that-was-cut-off-reads-revoked-and-a-resume-undoes-it.md)
- ember-7: [Status passes beside a dispatcher that is shut out](ember-7-status-passes-beside-a-dispatcher-that-is-shut-out.md)
- ember-8: [Publish fails in the copy that made the lost charter](ember-8-publish-fails-in-the-copy-that-made-the-lost-charter.md)
- ember-9: [The operator's folders go on listing revoked dispatchers](ember-9-folders-list-only-revoked-dispatchers.md)
- ember-10: [A first `replace ticket` that fails leaves a key which `renew` hands out](ember-10-failed-first-ticket-key-is-handed-out.md)
- ember-11: [`set-store` fails in a copy that lacks an added replica's folder](ember-11-set-store-fails-without-an-added-replicas-folder.md)
- ember-12: [`adopt-store` says that a replica of 0.5.0 does not answer](ember-12-older-replica-is-called-silent.md)
- ember-13: [A resume shuts out a rolled-back dispatcher and does not say so](ember-13-resume-shuts-a-dispatcher-out-in-silence.md)
- ferry-1: [Later long chains passed accepted payments](ferry-1-later-chains-pass-accepted-payments.md)
- ferry-2: [One wrong date of the operator's, long put right, ends reclaim windows early at a later reboot](ferry-2-one-wrong-date-of-the-operator-is-kept.md)
- ferry-3: [A payment whose patience was raised was promised on an old quote](ferry-3-raised-patience-is-promised-on-an-old-quote.md)
- ferry-4: [A dispatcher that returned in an overload cost accepted payments](ferry-4-a-returning-dispatcher-halves-a-backlogs-pool.md)
- field-1: [One signature that hangs stops a shop's claims and payments until it restarts, and `/health` stays 200](field-1-one-hung-signature-stops-a-shop-for-good.md)
- field-2: [A server whose HSM is down claims nothing, but answers `/health` with 200 and keeps the lead](field-2-health-is-200-while-the-hsm-is-down-and-nothing-is-claimed.md)
- field-3: [`tally status` never passes under the Helm chart](field-3-status-never-passes-under-the-helm-chart.md)
- field-4: [The notary cannot write to a shared folder that has no hard links](field-4-notary-cannot-write-to-a-shared-folder-without-hard-links.md)
- field-5: [The notary takes S3's 409 for a finished write, so no alarm comes and a rollback is served](field-5-notary-takes-a-409-for-a-write-and-a-rollback-is-served.md)
- field-6: [A restore by root succeeds, and leaves a replica that cannot start under the systemd unit](field-6-restore-as-root-leaves-a-replica-that-cannot-start.md)
- field-7: [Webhooks carry no `User-Agent`, so a common firewall rule refuses them all](field-7-webhooks-have-no-user-agent.md)
- field-8: [After some days on a versioned bucket the notary cannot be read, and restarted replicas serve nobody](field-8-days-on-a-versioned-bucket-make-the-notary-unreadable.md)
- field-9: [A restore fails over a steady but slow link, and a large ledger needs over 50 Mbit/s](field-9-restore-over-a-slow-link-never-succeeds.md)
- file-1: [Version 6 of the wallet file was changed in place](file-1-version-6-changed-in-place.md)
- finale-1: [Naming most replicas splits the chain if they have gone back to 447d41e](finale-1-named-replicas-that-went-back.md)
- finale-2: [Removing two named replicas of 447d41e out of five stopped sound ones](finale-2-removing-named-replicas-stops-sound-ones.md)
- fir-1: [Phones whose network blocks UDP miss the end of an outage](fir-1-phones-without-udp-miss-the-end-of-an-outage.md)
- fir-2: [What an overload leaves behind does not drain](fir-2-what-an-overload-leaves-behind-does-not-drain.md)
- fir-3: [A flood of resends keeps receipts from payers whose payments have committed](fir-3-flood-of-resends-keeps-receipts-from-payers.md)
- fjord-1: [A standby's hung disk keeps `credential revoke officer-N` and `tier base` waiting without end](fjord-1-standbys-hung-disk-keeps-an-officers-revocation-waiting-for-ever.md)
- fjord-2: [After every machine restarts, one gateway that stays down delays all receipts by 10 s (in part)](fjord-2-one-dead-gateway-delays-receipts-10-s-after-a-power-cut.md)
- fjord-3: [A read that takes about 5 s to cross a slow link is refused every time](fjord-3-read-that-takes-5-s-on-a-slow-link-is-always-refused.md)
- fjord-4: [With no checkpoint yet, a replica's own first amendment counts as the operator's order, and the clock leaps past accepted payments](fjord-4-replicas-own-first-amendment-counts-as-the-operators-order-and-the-clock-leaps.md)
- flow-1: [A payment was accepted while a sent ancestor had a rival](flow-1-sent-child-forgets-its-parents-rival.md)
- flow-2: [A standby kept the descendants of a job that had lost](flow-2-standby-keeps-the-descendants-of-a-lost-job.md)
- gateway: [A gateway that was upgraded before the replicas gave no reason](gateway-upgraded-first-gives-no-reason.md)
- gateway-1: [Any account holder could abort a quiet gateway](gateway-1-late-jobs-abort-the-gateway.md)
- gateway-2: [A longer patience was accepted and ignored](gateway-2-longer-patience-is-accepted-and-ignored.md)
- gateway-3: [An accepted child was dropped while a control held its parent](gateway-3-accepted-child-dropped-under-a-control.md)
- gateway-4: [Another's mailbox can be filled for free](gateway-4-mailbox-filled-for-free.md)
- gateway-5: [Two documented refusals never arrived](gateway-5-refusals-that-never-arrive.md)
- gateway-6: [An outage of the pool was taken for poison](gateway-6-outage-counts-as-poison.md)
- gateway-7: [After an outage, accepted payments were dropped with half of their time left](gateway-7-half-the-time-after-an-outage.md)
- gateway-8: [While a dispatcher was down the scaler replaced no prover](gateway-8-no-replacement-while-a-dispatcher-is-down.md)
- gateway-9: [With no dispatcher, a rolling restart of the gateways lost every accepted payment](gateway-9-rolling-restart-without-dispatchers.md)
- gateway-10: [`GetOutcome` was answered with a stranger's refusal](gateway-10-onlooker-gets-a-strangers-refusal.md)
- gateway-11: [After one kill or restart, the whole pool proved an accepted chain's tail for ever](gateway-11-chain-livelocks-the-pool.md)
- gateway-12: [A burst passed the limit on bad witnesses](gateway-12-burst-passes-the-limit-on-bad-witnesses.md)
- gateway-13: [When a queue moved, an account's first payment was put behind its second](gateway-13-first-tap-loses-its-place.md)
- gorse-1: [A forced resume passes over a healthy store, and loses what its backup holds](gorse-1-forced-resume-passes-over-a-healthy-store-and-loses-what-its-backup-holds.md)
- gorse-2: [Going back to 0.5.0 after a move of the store reads every disk as lost](gorse-2-going-back-to-0-5-0-after-a-move-reads-every-disk-as-lost.md)
- gorse-3: [A snapshot from before a replaced store resumes only by giving up the backups (open)](gorse-3-snapshot-from-before-a-replaced-store-resumes-only-by-giving-up-backups.md)
- grocer-1: [`history --csv` read the passphrase twice](grocer-1-statement-reads-the-passphrase-twice.md)
- grocer-2: [On a slow link, the statement failed while it waited for a note's block](grocer-2-statement-waits-for-a-block.md)
- grocer-3: [`pay_request` made a new try under the link's key, not the caller's](grocer-3-pay-request-still-drops-the-key.md)
- grocer-4: [After the update, reads wait for an old cancel's mark while the provers are down](grocer-4-reads-wait-for-old-marks.md)
- harbor-1: [Halfway through a pair's upgrade, a confirmed withdrawal is unknown to the partner](harbor-1-old-partner-never-learns-of-a-withdrawal.md)
- harbor-2: [A loss of blocks undoes a confirmed withdrawal in the file that made it](harbor-2-loss-of-blocks-undoes-a-withdrawal.md)
- harbor-3: [The repeat after a 503 confirms a later expiry that the pair then drops](harbor-3-repeat-confirms-an-expiry-that-the-partner-lacks.md)
- harbor-4: [A closed payment whose claim is lost is not in `lost_payments`](harbor-4-lost-claim-of-a-closed-payment-is-not-counted.md)
- harbor-5: [A payroll leaves out a payee with no address whose memo is `Total due`](harbor-5-payroll-drops-a-payee-whose-memo-is-total-due.md)
- harbor-6: [A file that read a withdrawal under 0.5.0 dates it by its last void](harbor-6-second-void-moves-a-withdrawal-in-a-file-of-0.5.0.md)
- harbor-7: [The two servers of a pair disagree on `lost_payments`, if only one had read and closed the period](harbor-7-pair-disagrees-on-lost-payments-of-a-closed-period.md)
- harbor-8: [On a pair, a key reads `failed` while its cancel waits, and the payment then commits](harbor-8-key-reads-failed-while-its-cancel-waits.md)
- health-1: [`/health` failed while the ledger was only slow](health-1-health-fails-while-the-ledger-is-only-slow.md)
- heron-1: [A claim from a receipt stops a ruled account's other devices while the store is down](heron-1-receipt-claim-stops-other-devices-payments-while-the-store-is-down.md)
- heron-2: [A lost veto of a frozen account is tried only once, and the vetoed heir takes the money](heron-2-lost-veto-is-not-made-again-after-one-try-expires.md)
- heron-3: [A stolen `pay` key's monthly hold passes for the owner's order though it is days off (open)](heron-3-stolen-clerks-monthly-hold-is-days-off-what-was-ordered.md)
- history-1: [Catching up from a peer's checkpoint spoilt the trees of spent notes](history-1-twin-checkpoint-file.md)
- history-2: [A rolling restart during a backlog dropped accepted payments](history-2-rolling-restart-drops-accepted.md)
- holds-offline-new-hold-is-not-found.md: [A new hold was `not_found` on a busy machine](holds-offline-new-hold-is-not-found.md)
- hush-1: [A wallet is slow to say that no gateway can be reached](hush-1-wallet-is-slow-to-say-that-no-gateway-answers.md)
- tether-1: [A payment on the slowest link moved twice its bytes (open)](tether-1-payment-on-the-slowest-link-moves-twice-its-bytes.md)
- inputs-1: [A search for inputs that make a server panic](inputs-1-search-for-panics.md)
- ivory-1: [`payout` refuses a payroll that it used to pay](ivory-1-payout-refuses-a-payroll-that-it-can-pay.md)
- ivory-2: [A long payroll still passes the check of funds, and stops after its first rows](ivory-2-long-payroll-passes-the-check-and-stops-at-the-cap.md)
- ivory-3: [Of two commands that start together after a crash, one fails with "No such file or directory"](ivory-3-second-command-after-a-crash-finds-no-journal.md)
- ivory-4: [Two commands that start together play a crashed file's journal into the backup](ivory-4-two-commands-at-once-play-the-journal-into-a-backup.md)
- ivory-5: [Maple-1 remains for a file of 0.5.0 that the new release has only made requests with](ivory-5-backup-of-a-file-of-0.5.0-is-still-ruined-by-the-journal.md)
- jolt-1: [An accepted payment lost to a claim that its gateway had taken back](jolt-1-accepted-payment-loses-to-a-claim-that-its-gateway-took-back.md)
- jolt-2: [A payment was accepted though its nonce was already taken](jolt-2-payment-is-accepted-though-its-nonce-is-already-taken.md)
- jolt-3: [A leader whose link dropped large packets kept the lead](jolt-3-leader-whose-link-drops-large-packets-stops-every-payment.md)
- jolt-4: [A gateway that only its mirror fed kept its wallets, and answered none of their reads](jolt-4-gateway-that-only-a-mirror-feeds-keeps-its-wallets-and-serves-none.md)
- jolt-5: [A prover was slow to find the dispatcher that was left](jolt-5-prover-is-slow-to-find-the-dispatcher-that-is-left.md)
- jolt-6: [A prover stayed in a cell that no gateway used](jolt-6-prover-stays-in-a-cell-that-no-gateway-uses.md)
- juniper-1: [One gateway that restarted without the replicas stopped claims and `accepted` everywhere](juniper-1-one-gateway-that-restarts-without-the-replicas-stops-claims-and-accepted-everywhere.md)
- juniper-2: [A short cut while a gateway was stopped ended `accepted` for an hour](juniper-2-short-cut-while-a-gateway-is-stopped-ends-accepted-for-an-hour.md)
- juniper-3: [A claim beat a payment that an added gateway had accepted](juniper-3-claim-beats-a-payment-that-an-added-gateway-accepted.md)
- juniper-4: [The clock leapt past accepted payments when the gateways reconnected seconds late](juniper-4-clock-leaps-past-accepted-payments-if-gateways-reconnect-seconds-late.md)
- keeper-1: [`payout --again` committed long after its give-up time](keeper-1-payout-again-commits-long-after-its-give-up-time.md)
- keeper-2: [`pay-list` paid twice under a name with a trailing space, or on its own advice](keeper-2-pay-list-pays-twice-under-a-name-with-a-trailing-space-or-on-its-own-advice.md)
- keeper-3: [A payment that waited for a place in `serve` committed long after its give-up time](keeper-3-payment-that-waits-for-a-place-in-serve-commits-after-its-give-up-time.md)
- keeper-4: [A returning partner closes a request whose payment was lost](keeper-4-returning-partner-closes-a-request-whose-payment-was-lost.md)
- keeper-5: [A closed request stays paid after its payer took the money back](keeper-5-closed-request-stays-paid-after-its-payer-took-the-money-back.md)
- keeper-6: [`cancel` beside `serve` exited with 3 though nothing was saved, and the wallet then paid](keeper-6-cancel-beside-serve-exits-3-with-nothing-saved-and-the-wallet-pays.md)
- keeper-7: [`policy set` committed long after its give-up time](keeper-7-policy-set-commits-long-after-its-give-up-time.md)
- keeper-8: [A pair confirms a later expiry as its link fails, and then drops it](keeper-8-pair-drops-a-later-expiry-that-it-confirmed.md)
- keeper-9: [One capture over the balance cap stopped a busy shop's payments for its whole give-up time](keeper-9-capture-over-the-cap-stops-a-busy-shops-payments.md)
- keeper-10: [An issuer that kept being paid never built a mint](keeper-10-busy-issuer-cannot-mint.md)
- keeper-lead-failed-read-is-called-damage.md: [A disk that failed to read was called a damaged wallet](keeper-lead-failed-read-is-called-damage.md)
- keeper-lead-misspelt-run-charges-the-next-period.md: [A repeat of `mandate collect` under another spelling charged the next period](keeper-lead-misspelt-run-charges-the-next-period.md)
- keys-1: [Two copies of the operator's folder disagree on certificates](keys-1-certificates-across-two-folders.md)
- keys-3: [A repeated `credential issue` hands out a revoked key](keys-3-issue-hands-out-a-revoked-folder.md)
- keys-4: [A restart late in a change of a replica's keys names a dead end](keys-4-late-restart-names-a-dead-end.md)
- keys-5: [An old unfreeze overtakes a later freeze](keys-5-old-unfreeze-overtakes-a-freeze.md)
- lantern-1: [After a rollback, a plain resume gives up payments that whole backups in the replicas' own store hold](lantern-1-resume-gives-up-payments-that-the-stores-backups-hold.md)
- lantern-2: [Two moves at once shut out most replicas](lantern-2-two-moves-at-once-shut-out-most-replicas.md)
- lantern-3: [`backup resume --also-revoke` of a stolen gateway tells no wallet, and `tally status` keeps failing](lantern-3-also-revoke-leaves-wallets-with-the-stolen-gateway.md)
- lantern-4: [A gateway that started while it was cut off kept its callers](lantern-4-gateway-that-starts-cut-off-fails-audit-and-find.md)
- lantern-5: [A removal takes the only replicas that have the old blocks](lantern-5-remove-takes-the-only-replicas-that-have-the-old-blocks.md)
- larch-1: [One replica's wrong date ended every accepted payment when the replicas' machines restarted](larch-1-one-wrong-date-ends-accepted-payments-at-a-restart.md)
- larch-2: [After a take-over, an accepted payment expired behind a parent with a later deadline](larch-2-accepted-payment-expires-behind-a-parent-with-a-later-deadline.md)
- larch-3: [A block from before an outage reset a gateway's count, so the clock leapt past accepted payments](larch-3-late-block-resets-a-gateways-count.md)
- larch-4: [Payments that queued for the log heard `accepted`, and expired (in part)](larch-4-accepted-ignores-the-queue-for-the-log.md)
- last-1: [A control from a second folder makes the resume drop a freeze](last-1-second-folder-makes-a-resume-drop-a-freeze.md)
- last-2: [A resume lifts a freeze that another folder ordered later](last-2-resume-lifts-a-later-freeze.md)
- last-3: [A killed replica's backup is pruned or passed over for one that holds less](last-3-killed-replicas-backup-is-passed-over.md)
- last-4: [A `reclaim` with no key ended at a loss of blocks, with nothing taken back](last-4-reclaim-of-all-ends-at-a-loss.md)
- last-5: [Holds on nonces outlive their jobs, and erase each other](last-5-holds-outlive-or-erase-each-other.md)
- latch-1: [A replica of 447d41e that leads blocks its own replacement, although it is named](latch-1-named-older-leader-blocks-its-replacement.md)
- latch-2: [Removing three named replicas of 447d41e out of five splits the chain](latch-2-removing-named-older-replicas-splits-the-chain.md)
- latest-1: [A note that is read from its marks is listed twice, or only after `watch`](latest-1-notes-from-marks.md)
- latest-3: [A memo such as `401k` needs quotation marks](latest-3-memo-of-three-digits-and-a-word.md)
- leap-1: [A standby that puts a job back keeps its nonce held](leap-1-standby-keeps-a-hold-that-it-put-back.md)
- leap-4: [A new network's clock jumped at its first change of leader](leap-4-a-new-networks-clock-jumps.md)
- ledger-1: [Replicas that were rolled back to snapshots went on with no alarm and no record](ledger-1-rollback-goes-unrecorded.md)
- ledger-2: [One restart while most dates were wrong moved the chain clock by the whole error](ledger-2-dates-ahead-at-a-restart.md)
- ledger-3: [Two lost disks of five began a second chain](ledger-3-minority-starts-a-second-chain.md)
- ledger-4: [`tally control` says "In force" of a freeze that it never ordered](ledger-4-control-believes-a-stale-replica.md)
- ledger-5: [Old keys still proved blocks above the tip](ledger-5-old-keys-prove-new-blocks.md)
- ledger-6: [One passing error made a pruning destroy a backup that was to be kept](ledger-6-passing-error-prunes-a-kept-backup.md)
- ledger-7: [`backup save` reused a piece that had rotted in its folder](ledger-7-save-shares-a-rotten-piece.md)
- ledger-8: [No check read a saved backup's log](ledger-8-check-never-reads-the-log.md)
- ledger-9: [A refused `backup set-store` had already replaced a replica's keys](ledger-9-set-store-spoils-the-keys.md)
- ledger-10: [A change of keys writes 127.0.0.1 back into `client.json`](ledger-10-charter-drops-the-public-host.md)
- ledger-11: [Two replicas of five served their old tip as fresh](ledger-11-stale-tip-during-an-add.md)
- ledger-12: [Losing two replicas within one step of an addition stopped the chain](ledger-12-add-stalls-with-a-majority-up.md)
- ledger-13: [A second `replace replica-N` passes the majority guard](ledger-13-majority-guard-passes-a-second-change.md)
- leak: [A replica that fed no gateway kept every hint of a lost race](hints-kept-by-a-replica-that-feeds-nobody.md)
- limit-1: [At the ledger's limit, a transaction waited for seconds while newer ones committed](limit-1-ledger-refuses-more-at-its-limit.md)
- limping-1: [A follower that was cut from the leader answered](limping-1-cut-follower-answered.md)
- load-1: [A standby gave back a job that its gateway had dropped](load-1-standby-gives-back-a-job-that-its-gateway-dropped.md)
- load-2: [After one pause, a dispatcher dropped every payment with a short deadline](load-2-paused-dispatcher-refuses-short-deadlines-for-good.md)
- load-3: [`GetOutcome` called a phone's own proof accepted](load-3-own-proof-is-called-accepted.md)
- load-4: [A phone that can prove is never sent away from a dead pool](load-4-phone-is-never-told-to-prove.md)
- locks-1: [`--finish`, `renew` and `replace ticket` refuse wrongly, or miss a node](locks-1-finish-and-renew-refuse-or-miss.md)
- mailbox-1: [A wallet's only gateway can hide a note from it (open)](mailbox-1-only-gateway-hides-a-note.md)
- maple-1: [A copy was ruined by the crashed file's journal, if it was newer or only requests had been made since](maple-1-backup-is-ruined-by-the-journal-if-only-requests-were-made-since.md)
- maple-2: [A late repeat of a run charged the next period, and that period's own run was refused](maple-2-late-repeat-of-a-run-charges-the-next-period.md)
- maple-3: [Unfinished refunds took memory and writes by the square of their number](maple-3-unfinished-refunds-take-gigabytes-at-the-next-start.md)
- maple-4: [A hold that was shorter than the way to a block made the payments behind it fail](maple-4-short-hold-on-a-slow-link-makes-the-payments-behind-it-fail.md)
- maple-5: [After a lost withdrawal, a pair's two servers judge a payment differently](maple-5-after-a-lost-withdrawal-two-devices-judge-a-payment-differently.md)
- maple-6: [A look-up gave the link of a later expiry that the pair then dropped](maple-6-look-up-gives-the-link-of-a-later-expiry-that-the-pair-drops.md)
- market-1: [A pool that is down for 10 s fails a shop's `/health`, which blames a sound signer](market-1-slow-pool-fails-health-and-blames-a-sound-signer.md)
- market-2: [A payroll still silently leaves out a payee whose name looks like a total](market-2-payroll-still-drops-a-payee-called-total-fitness.md)
- market-3: [Rows of totals that 0.5.0 accepted are now refused, even with a matching `--total`](market-3-rows-of-totals-that-0.5.0-took-are-refused.md)
- merchant-1: [A refund outlived the loss of its payment](merchant-1-refund-after-loss.md)
- merchant-2: [A paid row that moved up was paid again](merchant-2-payout-moved-row-paid-twice.md)
- merchant-3: [`notices` missed an address that was listed while it was cut off](merchant-3-notices-miss-new-address.md)
- merchant-4: [`notices` took a half-written file for the whole list](merchant-4-notices-file-rewritten.md)
- merchant-5: [`notices --after` took a height from lost blocks](merchant-5-notices-after-lost-height.md)
- merchant-6: [History pages left out payments that committed between two pages](merchant-6-history-pages-skip.md)
- merchant-7: [A request that was paid in time read `expired`](merchant-7-paid-request-reads-expired.md)
- merchant-8: [`history --from` and `--to` dropped a time's offset](merchant-8-statement-drops-time-zone.md)
- merchant-9: [Under `serve`, one waiting reclaim hung all others](merchant-9-one-reclaim-blocks-all.md)
- merchant-10: [One bad history cursor stopped `serve`'s wallet for good](merchant-10-history-cursor-kills-serve.md)
- merchant-11: [`watch` kept the wallet while its output was full](merchant-11-watch-keeps-wallet-while-pipe-is-full.md)
- merchant-12: [A till's keys starved a payout](merchant-12-colon-keys-starve-payout.md)
- merchant-13: [Commands that went through `serve` ignored `--timeout`](merchant-13-commands-through-serve.md)
- merchant-14: [A receipt was given for a payment that another device had taken back](merchant-14-receipt-of-payment-taken-back.md)
- merchant-15: [`payments.lost` was not posted for a post that had no answer](merchant-15-webhook-never-hears-of-loss.md)
- merchant-16: [After `rotate`, `receipt verify --to` called a good payment undeliverable](merchant-16-verify-after-rotation.md)
- merchant-17: [A payroll forgot a row that was cancelled in an outage](merchant-17-payout-forgets-cancel.md)
- merchant-18: [A wallet whose date was behind paid an expired request](merchant-18-slow-clock-pays-expired-request.md)
- merchant-19: [A quotation mark in a payroll's header dropped rows](merchant-19-header-quote-drops-rows.md)
- merchant-20: [`serve` panicked at a failed webhook if its log could not be written](merchant-20-serve-dies-when-log-is-full.md)
- merchant-21: [Different payments had the same `webhook-id`](merchant-21-webhook-ids-collide.md)
- merchant-22: [A hundred odd memos jammed the webhook](merchant-22-memos-jam-webhooks.md)
- merchant-23: [A reusable link had no check](merchant-23-reusable-link-has-no-check.md)
- merchant-24: [A payroll's guards let through a second currency and decimal commas](merchant-24-payroll-guards-let-through.md)
- moss-1: [A run that met an outage charges the next period when it is repeated (open)](moss-1-run-that-met-an-outage-charges-the-next-period.md)
- moss-2: [The repeat of a `recover start` that was cut off said `forbidden`](moss-2-repeat-of-recover-start-is-refused.md)
- moss-3: [A guardian could not say whose recovery it approved](moss-3-guardian-cannot-say-whose-recovery-it-approves.md)
- moss-4: [A payment waited for a claim that was never planned, and held up those behind it](moss-4-payment-waits-for-a-claim-that-never-comes.md)
- moss-5: [While a note over the cap waited, `pay` refused money that was `spendable`](moss-5-spendable-money-is-refused-while-a-note-over-the-cap-waits.md)
- moss-6: [An approver who may pay alone signed a payment that was made reclaimable](moss-6-lone-approver-signs-a-payment-that-was-made-reclaimable.md)
- moss-7: [A till's refund was `forbidden` while one of the account's holds had expired](moss-7-tills-refund-is-forbidden-while-a-hold-has-expired.md)
- moss-8: [`recover start` said `forbidden` when no prover answered](moss-8-recover-start-says-forbidden-when-no-prover-answers.md)
- nettle-1: [A replay of lost orders thawed frozen accounts for a moment](nettle-1-replay-thaws-frozen-accounts-for-a-moment.md)
- nettle-2: [A witness's lost revocation ends the new holder of a name (open)](nettle-2-lost-revocation-ends-the-new-holder-of-a-name.md)
- nettle-3: [A question from the operator's folder spread a lost charter](nettle-3-operators-question-spreads-a-lost-charter.md)
- nettle-4: [`backup save` was refused for good once old blocks were given up](nettle-4-save-is-refused-after-old-blocks-are-given-up.md)
- notary-1: [A forced resume left revocations and freezes undone](notary-1-forced-resume-undoes-restrictions.md)
- notary-2: [A notary that was lost got its tips back a minute before its orders](notary-2-tips-return-before-orders.md)
- notary-3: [A revoked officer's old freeze stopped a resume](notary-3-revoked-officer-stops-a-resume.md)
- notary-4: [Real replicas served from a drill's data](notary-4-drills-data-is-served.md)
- notary-5: [Nobody was served once no archive had the notary's tip](notary-5-no-archive-has-the-tip.md)
- notary-6: [A visit founds a mount point that is laid bare between two of its calls](notary-6-visit-founds-a-mount-point-that-was-just-laid-bare.md)
- opening-1: [The register's opening undid a later control](opening-1-the-opening-undid-a-later-control.md)
- operator-1: [After a network shrank, a new folder could not start](operator-1-moved-replica-cannot-start.md)
- operator-2: [A rebuilt replica waited for ever for replicas that were up](operator-2-rebuilt-replica-waits-for-ever.md)
- operator-3: [A backup from before a removal could never be resumed](operator-3-backup-from-before-a-removal-never-resumes.md)
- operator-4: [After a replica's key was replaced, one crash stalled the chain](operator-4-rekeyed-replica-stalls-the-chain.md)
- operator-5: [`--finish` trusts a TLS authority whose key was lost](operator-5-tls-finish-trusts-a-lost-key.md)
- operator-6: [`backup resume` drops confirmed freezes](operator-6-resume-forgets-confirmed-freezes.md)
- operator-7: [`revoke` misses the key that a begun `replace` set aside](operator-7-revoke-misses-the-stolen-prover-key.md)
- operator-8: [`replace prover-N --finish` shuts out a pool that runs 447d41e](operator-8-prover-finish-ignores-old-release.md)
- operator-9: [`replicas add` and `remove` cannot be repeated after a Ctrl-C](operator-9-replicas-add-and-remove-unsafe-to-repeat.md)
- operator-10: [Three empty disks began a second chain while two replicas held every block](operator-10-second-chain-from-genesis.md)
- operator-11: [A spare folder could not find replicas that had moved](operator-11-spare-folder-cannot-find-moved-replicas.md)
- operator-12: [A slower change of keys undoes a confirmed one](operator-12-a-confirmed-key-change-is-undone.md)
- operator-13: [A running scaler never learns a new charter](operator-13-scaler-never-learns-a-charter.md)
- operator-14: [Gateways that 447d41e issued or revoked are never published](operator-14-gateways-changed-under-447d41e-are-never-published.md)
- operator-15: [A replaced dispatcher keeps its links](operator-15-replaced-dispatcher-keeps-its-links.md)
- osier-1: [A read stayed on one server's slow link, beside well replicas](osier-1-read-stays-on-one-servers-slow-link.md)
- osier-2: [One follower's fast date let a lost thaw outrank a later freeze](osier-2-followers-fast-date-stamps-an-amendment.md)
- osier-4: [Replicas that wait for the notary take a lost charter from the operator (open)](osier-4-waiting-replicas-take-a-lost-charter.md)
- outage-1: [A payment that is accepted just as an outage begins can expire in it](outage-1-payment-accepted-as-an-outage-begins-expires-in-it.md)
- pair-1: [A pair's old file drops a confirmed expiry, or misses a closing](pair-1-old-file-drops-a-confirmed-expiry-or-misses-a-closing.md)
- pair-2: [A server that leads on a backup drops a confirmed expiry](pair-2-leader-on-a-backup-drops-a-confirmed-expiry.md)
- pair-tests: [A pair's tests took a new leader for settled](pair-tests-took-a-new-leader-for-settled.md)
- payer-1: [After the upgrade, a cut-off payout's rows were called cancelled](payer-1-upgrade-cancels-withdrawn-rows.md)
- payer-2: [A payroll was refused for a month in its memo](payer-2-month-in-the-memo.md)
- peak-1: [A claim that falls due gives the whole pool to the chain below it](peak-1-due-claim-lets-its-chain-starve-payments.md)
- peak-2: [Twins of a short chain make its accepted payment expire](peak-2-twins-expire-an-accepted-payment.md)
- peak-3: [After an outage, a wallet sleeps about as long again before it learns its outcome](peak-3-wallet-sleeps-after-an-outage.md)
- peak-4: [A reply names an older charter than its header needs](peak-4-reply-names-too-old-a-charter.md)
- phone: [A phone forgot a gateway that a charter had added](phone-forgets-an-added-gateway.md)
- phone-1: [`--timeout` cut off a transaction that was still being sent](phone-1-timeout-cuts-a-slow-upload.md)
- phone-2: [With no signal, some commands waited two or three time-outs](phone-2-timeout-counts-several-times.md)
- phone-3: [`--on-device` asked the pool in silence when its proof was late](phone-3-on-device-asks-the-pool-in-silence.md)
- phone-4: [Another device paid a cancelled row that had moved](phone-4-other-device-pays-a-cancelled-row.md)
- phone-5: [The cancel of another key dropped an accepted payment](phone-5-cancel-drops-an-accepted-payment.md)
- phone-6: [A void got no time for the pool's quote](phone-6-cancel-ignores-the-quote.md)
- pings-1: [An overload of listeners' pings does not end](pings-1-listeners-alone-overload-a-starved-gateway.md)
- pocket-1: [A cancel that answered `unknown` never ended, and each command voided the key again](pocket-1-cancel-never-ends-and-each-command-voids-the-key-again.md)
- pocket-2: [A sound backup was ruined by the journal of the upgraded or restored file that it replaced](pocket-2-backup-is-ruined-by-the-journal-of-the-file-that-it-replaces.md)
- pocket-3: [A list, a dated request or a new try committed long after its give-up time](pocket-3-payment-commits-long-after-its-give-up-time.md)
- pocket-4: [A payment whose key reads as a record's extension could never fail](pocket-4-key-that-reads-as-an-extension-never-fails.md)
- pocket-5: [After a small step of the date, `balance` voided an accepted payment](pocket-5-balance-after-a-small-clock-step-voids-an-accepted-payment.md)
- pocket-6: [A phone that claims late could never take a payment back](pocket-6-phone-that-claims-late-can-never-reclaim.md)
- pocket-7: [`sync` never returned on a watching device that stood by](pocket-7-sync-never-returns-on-a-watching-device-that-stands-by.md)
- pocket-8: [`pay-list` paid a list twice under keys that differ only in capitals](pocket-8-pay-list-pays-again-under-a-key-that-differs-in-capitals.md)
- pocket-9: [A cancel on a full disk exited with 3, and the wallet then paid](pocket-9-cancel-on-a-full-disk-exits-3-and-the-wallet-then-pays.md)
- pocket-10: [A Python app with a listener aborted as it exited](pocket-10-python-app-with-a-listener-aborts-as-it-exits.md)
- pocket-11: [Commands never timed out where UDP passes and TCP does not](pocket-11-command-never-times-out-when-only-datagrams-pass.md)
- pocket-12: [A payment to one of two lost addresses was never seen](pocket-12-payment-to-one-of-two-lost-addresses-is-never-seen.md)
- pocket-13: [A listening phone missed a resume, and the next payment](pocket-13-listener-misses-a-resume-and-the-next-payment.md)
- policy-1: [A till that joins with the owner's phrase gets the governing key](policy-1-till-joins-with-the-owners-key.md)
- policy-2: [The governing key's payment is no veto](policy-2-governing-keys-payment-is-no-veto.md)
- policy-3: [A proposal that was ended paid when the earlier policy returned](policy-3-ended-proposal-pays-when-the-policy-returns.md)
- policy-4: [A payment within `spendable` was refused while a larger note waited](policy-4-spendable-money-is-refused-under-a-balance-cap.md)
- policy-5: [One note over the cap stopped a server's claims and reclaims](policy-5-one-large-note-stops-a-servers-claims-and-reclaims.md)
- policy-6: [Under a balance cap, a cancel left a new account unable to claim](policy-6-a-cancel-locks-a-new-account-under-a-balance-cap.md)
- policy-7: [`spendable` ignored the tier, and kept to a cap that had been lifted](policy-7-spendable-ignores-the-tier.md)
- policy-8: [One approval voided a proposal while money was short](policy-8-one-approval-voids-a-proposal-while-money-is-short.md)
- policy-9: [`rotate --signer` moves the HSM's power into the wallet's file](policy-9-rotate-moves-the-hsms-power-into-the-file.md)
- policy-10: [A restored wallet writes a key box that nobody can use](policy-10-restored-wallet-writes-a-key-box-that-nobody-can-use.md)
- policy-11: [A ruled account paid one key at every repeat, and then called it failed](policy-11-ruled-account-pays-one-key-again-and-calls-it-failed.md)
- policy-12: [A busy till keeps the owner from paying, vetoing or removing it](policy-12-busy-till-keeps-the-owner-from-paying-vetoing-or-removing-it.md)
- policy-13: [`claim` left a revocable payment that fitted under the cap](policy-13-claim-leaves-payments-that-fit-under-the-cap.md)
- policy-14: [A payout's check of the funds ignored the tier's fee, so it paid part of a payroll](policy-14-payout-ignores-the-fee-and-pays-part-of-a-payroll.md)
- policy-15: [Fees that were charged for one collector were paid to the next](policy-15-fees-go-to-the-wrong-collector.md)
- policy-16: [After a veto, `recover finish` says "The account is yours"](policy-16-finish-says-the-account-is-yours-after-a-veto.md)
- policy-17: [A payment was `declined` though the signer never saw it](policy-17-payment-is-declined-that-the-signer-never-saw.md)
- policy-18: [After 97 rotations by two governors no policy can be set](policy-18-after-97-rotations-no-policy-can-be-set.md)
- policy-19: [`propose` paid again under a key that differs only in capitals](policy-19-propose-pays-a-key-that-differs-only-in-capitals.md)
- porter-1: [Any account could make money from nothing](porter-1-any-account-makes-money-from-nothing.md)
- porter-2: [Accepted payments expired when one cell lost provers](porter-2-accepted-payments-expire-when-one-cell-loses-provers.md)
- porter-3: [The scaler never moved a lost zone's part, if the provider dropped its nodes from the list](porter-3-scaler-never-moves-a-lost-zones-part.md)
- porter-4: [A stall sent a cell's accepted payments away without its provers](porter-4-dead-dispatchers-jobs-and-provers-go-different-ways.md)
- porter-5: [A journal that had filled its disk never freed it](porter-5-full-journal-never-frees-its-own-room.md)
- porter-6: [The journal revived a dropped claim, which beat an accepted payment](porter-6-journal-revives-a-dropped-claim-which-beats-an-accepted-payment.md)
- porter-7: [Jobs that had ended filled a standby](porter-7-ended-jobs-fill-the-standby-and-nobody-hears-accepted.md)
- porter-8: [Provers keep a lost rulebook after a resume, and every payment stops while `status` passes](porter-8-provers-keep-a-lost-rulebook-and-every-payment-stops.md)
- porter-9: [A revoked gateway of another zone stopped every `accepted`](porter-9-revoked-gateway-of-another-zone-stops-every-accepted.md)
- porter-10: [An idle dispatcher's share kept provers from the longer queue](porter-10-idle-dispatchers-share-keeps-provers-from-the-longer-queue.md)
- promise-2: [The Helm chart kept accepted payments in memory](promise-2-chart-keeps-accepted-payments-in-memory.md)
- promise-3: [An uneven loss of provers expired accepted payments](promise-3-an-uneven-loss-of-provers.md)
- provers: [A heal left the pool without provers for 2 s](provers-called-from-a-dispatcher-not-yet-heard.md)
- purse-1: [`cancel` missed a new try that waited before it was dated](purse-1-cancel-misses-a-try-that-waits-first.md)
- purse-1: [Commands outlasted `--timeout` while the provers or the replicas were down](purse-1-time-outs-overrun.md)
- purse-2: [A lost cancel hid behind an older void](purse-2-lost-cancel-hides-behind-an-older-void.md)
- purse-3: [A killed migration ruined the copy that was put back](purse-3-backup-is-ruined-after-a-killed-migration.md)
- purse-4: [Commands hung beside an earlier release's `serve`](purse-4-commands-hang-beside-an-old-serve.md)
- purse-5: [A `cancel` exited with 3 and was not saved](purse-5-offline-cancel-exits-3-and-is-not-saved.md)
- purse-6: [A later call took a list's money between its two rounds](purse-6-list-loses-its-money-between-rounds.md)
- python-1: [Comparing a record with None raised AttributeError](python-1-record-compared-with-none.md)
- quarry-1: [A payment was accepted after its deadline, as a stall ended](quarry-1-payment-is-accepted-after-its-deadline-as-a-stall-ends.md)
- quarry-2: [A damaged era is not mended from sound peers that keep more eras in memory](quarry-2-damaged-era-is-never-mended-from-peers-with-more-resident-eras.md)
- queue-1: [Accepted claims that fall due starve accepted payments](queue-1-due-claims-starve-accepted-payments.md)
- queue-2: [A job that was held in the pool hears "accepted" before its quote](queue-2-held-child-is-accepted-before-its-quote.md)
- quince-1: [A repeat with another memo made a pair forget that an expiry was agreed](quince-1-another-memo-makes-a-pair-forget-an-agreed-expiry.md)
- quince-2: [A new account whose only note is over its cap cannot cancel (open)](quince-2-new-account-over-its-cap-cannot-cancel.md)
- quince-5: [A pair drops an expiry that only the survivor had confirmed (open)](quince-5-survivor-confirms-an-extension-that-is-later-dropped.md)
- record-1: [After all replicas stopped at the peak, outcomes came late and gateways were overloaded twice](record-1-outcomes-come-late-after-an-outage.md)
- record-2: [With no fault, accepted payments miss their deadline](record-2-accepted-payments-miss-their-deadline.md)
- record-3: [After an outage of the pool, some receipts take over 5 s](record-3-receipts-after-an-outage-of-the-pool.md)
- record-4: [`accepted` was said of a committed payment, and six reads went backward](record-4-accepted-after-a-commit.md)
- record-5: [A leader that was paused just after installing a checkpoint never answered again](record-5-paused-leader-never-answered.md)
- record-6: [`watch` could skip a hidden note for good](record-6-watch-skips-a-hidden-note.md)
- record-7: [A wrongly sealed note needs the payer's receipt](record-7-wrongly-sealed-note.md)
- record-8: [A stranger with no key could exhaust a gateway](record-8-stranger-exhausts-a-gateway.md)
- record-9: [Gateways left one of two dispatchers whose links were both full](record-9-gateways-leave-one-of-two-full-dispatchers.md)
- record-10: [A background listener is deaf for 3 minutes, and an overload cuts what commits](record-10-deaf-listeners-and-overload.md)
- record-11: [A request was paid again, a claim missed notes, and a payment starved](record-11-starved-payment-stale-cursor-long-memo.md)
- record-12: [A rebuild over links that break never ends, and two false alarms](record-12-rebuild-over-breaking-links.md)
- record-13: [Four answers that broke the gateway's own rules](record-13-accepted-and-refused-untruly.md)
- record-14: [Replacing the TLS authority failed a second of reads](record-14-new-tls-authority-fails-reads.md)
- reed-1: [Going back to 0.5.0 and to the old store stops the replicas at their next restart (open)](reed-1-going-back-to-a-barred-store-stops-the-replicas.md)
- reed-3: [`tally status` failed all through the upgrade if an officer had been revoked](reed-3-status-fails-all-through-the-upgrade.md)
- reed-4: [A move to another S3 server, in the restart of the upgrade, retires no notary (open)](reed-4-move-to-another-s3-server-in-the-upgrade-retires-nothing.md)
- reed-5: [Removing the replicas that knew the store by another path raises a false alarm (open)](reed-5-removal-of-replicas-with-another-path-raises-a-false-alarm.md)
- region-1: [A returning dispatcher takes every prover](region-1-a-returning-dispatcher-takes-every-prover.md)
- region-3: [A gateway whose link is full sheds nothing](region-3-gateway-with-a-full-link-sheds-nothing.md)
- region-4: [With many gateways, a flight from the mirrors does not end](region-4-feeds-of-many-gateways-keep-the-mirrors-behind.md)
- region-5: [A starved gateway wavered before it sent its wallets away](region-5-starved-gateway-wavers.md)
- relapse-1: [With a short time-out, a phone whose larger requests were lost never tried a session](relapse-1-short-timeout-keeps-a-phone-from-ever-trying-a-session.md)
- relapse-2: [An idle pool did not accept most of a chain with one deadline](relapse-2-chain-with-one-deadline-is-not-accepted.md)
- relic-1: [A move beside a waiting replica of 71001ba makes two majorities](relic-1-early-move-beside-an-old-replica.md)
- relic-2: [The repeats of two early moves shut both newcomers out](relic-2-repeats-of-two-early-moves.md)
- relic-3: [Another copy of the operator's folder takes an early move for a loss](relic-3-early-move-is-called-a-loss.md)
- relic-4: [Replicas that restart without `charter.json` forget an early move](relic-4-early-move-is-forgotten-at-a-restart.md)
- reports-1: [A short outage of a shared store made every replica forget old blocks for good](reports-1-store-outage-loses-blocks-for-good.md)
- reports-2: [A store folder whose mount hung held up starts and stops](reports-2-hung-store-mount-stops-replicas.md)
- reports-3: [A node whose standard error was a full pipe froze at its next log line](reports-3-full-log-pipe-freezes-nodes.md)
- reports-4: [After one failed write, `serve` failed every call and never exited](reports-4-serve-stays-dead-after-disk-error.md)
- reports-5: [One unreadable sector ended a replica's backups, and its disk filled](reports-5-unreadable-sector-ends-backups.md)
- reports-6: [An unreadable sector in the log's index or the archive's catalog kept a replica from ever starting](reports-6-unreadable-index-or-catalog-crash-loop.md)
- reports-7: [A slow `backup check` called sound backups damaged](reports-7-slow-check-reports-false-damage.md)
- reports-8: [Different accounts posted under the same `webhook-id`](reports-8-webhook-ids-collide.md)
- reports-9: [A webhook post grew past 100 kB](reports-9-webhook-post-too-large.md)
- reports-10: [A replica whose date was 1970 never rejoined](reports-10-replica-dated-1970-never-rejoins.md)
- reports-11: [A gRPC connection was held to 1,024 calls, and closed when 30 timed out](reports-11-grpc-limits-are-not-the-documented-ones.md)
- rescue-1: [After a forced resume, `credential publish` drops the notary's charter, and a replaced issuer key mints again](rescue-1-publish-drops-a-lost-charter-and-the-stolen-issuer-mints.md)
- rescue-2: [One damaged order at the notary hides all the others with no alarm, and a resume undoes a freeze](rescue-2-one-damaged-order-silences-the-notary-and-a-freeze-is-undone.md)
- rescue-3: [Orders that come back to a refilled notary are never read, so a freeze stays undone with no alarm](rescue-3-orders-that-return-to-a-refilled-notary-are-never-read.md)
- rescue-4: [Dispatchers keep the lost chain's register after a resume, refuse new provers, and payments stop](rescue-4-dispatchers-keep-the-lost-register-and-payments-stop.md)
- rescue-5: [A replica that missed a removal makes an emptied one wait for the removed replicas, and nobody is served](rescue-5-an-emptied-replica-waits-for-removed-replicas-for-ever.md)
- rescue-6: [With a slow store the leader writes no tip for many seconds, with no alarm, and money is spent twice](rescue-6-a-slow-notary-misses-many-seconds-and-money-is-spent-twice.md)
- rescue-7: [A bare mount point passes for the notary, so a rollback is served and money is spent twice](rescue-7-a-bare-mount-point-passes-for-the-notary-and-money-is-spent-twice.md)
- rescue-8: [After a move of the store, the old one still passes for the notary and hides a rollback](rescue-8-after-a-move-of-the-store-its-old-notary-hides-a-rollback.md)
- rescue-9: [`backup resume --force` cannot go on while the notary's store is full](rescue-9-a-forced-resume-cannot-pass-a-full-notary.md)
- rescue-10: [Restored replicas adopt a bare mount point, then refuse the real store, and a freeze stays undone](rescue-10-restored-replicas-adopt-a-bare-mount-point-and-a-freeze-stays-undone.md)
- rescue-11: [If the store is lost, replicas never fill the notary again and take no new store](rescue-11-a-lost-store-is-never-replaced-and-the-notary-never-refilled.md)
- rescue-12: [A lost base tier comes back over a newer one, at an unrelated command](rescue-12-an-older-lost-tier-overrules-a-newer-one.md)
- rescue-13: [A drill from the running replicas' store fails if its restores outlast seven backups](rescue-13-a-drill-from-a-live-store-fails-once-its-backup-is-pruned.md)
- rescue-14: [A freeze or ceiling that the leader puts back is shown as in force, but stops nothing](rescue-14-a-reinstated-freeze-is-listed-but-not-enforced.md)
- restart-1: [A voided order is called cancelled after a restart](restart-1-voided-order-is-called-cancelled.md)
- return-1: [A returning dispatcher promises new payments before its backlog has come](return-1-a-returning-dispatcher-promises-before-its-backlog-comes.md)
- revive-1: [Rolled-back replicas serve while the leader waits for the operator's date](revive-1-rollback-served-during-the-wait-for-the-date.md)
- revive-2: [After a rollback to busy snapshots, the resume refuses a newer backup](revive-2-resume-refuses-a-backup-after-busy-snapshots.md)
- revive-3: [A replica that was rolled back across an add and a removal waited for good](revive-3-rollback-across-an-add-and-a-removal.md)
- revoked-1: [A revoked gateway ignores SIGTERM for two minutes](revoked-1-revoked-gateway-ignores-sigterm.md)
- rollout-1: [A reinstated freeze and ceiling are shown as in force, but the account pays and the issuer mints](rollout-1-reinstated-freeze-is-shown-but-the-account-pays.md)
- rollout-2: [`tally upgrade` revokes a live prover](rollout-2-upgrade-revokes-the-live-prover-and-payments-stop.md)
- rollout-3: [An officer who keeps freezing holds off its own revocation, and every other](rollout-3-busy-officer-cannot-be-revoked.md)
- rollout-4: [An offline folder gives a name twice](rollout-4-offline-folder-gives-a-name-twice.md)
- rollout-5: [Removed replicas fail the status in every other folder](rollout-5-removed-replicas-fail-status-in-every-other-folder.md)
- rollout-6: [The upgrade brings revoked nodes back](rollout-6-upgrade-brings-revoked-nodes-back.md)
- rollout-7: [`tally balancers` fails after a renewal](rollout-7-balancers-fails-after-a-renewal.md)
- rollout-8: [An old copy puts a stolen zone key back (open in part)](rollout-8-old-copy-puts-a-stolen-zone-key-back.md)
- rollout-9: [A renewal from a second copy stops payments](rollout-9-renewal-from-a-second-copy-stops-payments-and-status-passes.md)
- rollout-10: [The upgrade finished beside an older gateway, which later stopped serving](rollout-10-upgrade-finishes-beside-a-gateway-of-0.4.0.md)
- rollout-11: [`revoke device-0` revokes another account's device without asking](rollout-11-repeated-revoke-takes-another-accounts-device.md)
- rollout-12: [A failed issue leaves a dispatcher that nothing removes](rollout-12-failed-issue-leaves-a-dispatcher-that-nothing-removes.md)
- rollout-13: [After a leap, 0.4.0's `reclaim KEY` fails, though the changelog said that it works (no fix but the update)](rollout-13-reclaim-by-key-of-0.4.0-fails-after-a-leap.md)
- rollout-14: [A resume freezes again an account that was unfrozen before the upgrade](rollout-14-resume-freezes-again-what-0.4.0-unfroze.md)
- rollout-15: [While the notary is down, a folder that remembers a lost issue can freeze and revoke nothing](rollout-15-freeze-waits-for-the-notary-behind-a-lost-issue.md)
- rollout-16: [`backup resume --force` never finishes if the lost blocks issued a key](rollout-16-forced-resume-hangs-on-a-lost-issue.md)
- rowan-1: [A wallet removed a key that had been let in again, with no loss of blocks](rowan-1-key-that-was-let-in-again-is-removed.md)
- rowan-2: [An empty store kept a replaced disk out, and one more restart stopped payments](rowan-2-empty-store-keeps-a-replaced-disk-out.md)
- rowan-3: [0.6.0 went on with a removal that was being made again, and gave a removed key its power back](rowan-3-redone-removal-is-resumed-by-0.6.0.md)
- saved: [Saved backups held the sealed jobs of accepted payments](saved-backups-held-sealed-jobs.md)
- seal-1: [A copy of the operator's folder that missed a change of keys](seal-1-a-copy-that-missed-a-change.md)
- seal-4: [`--never-ran` on a running network leaves a leave to begin it](seal-4-never-ran-leaves-a-leave.md)
- seal-6: [The operator's wrong date locks wallets out, or expires certificates](seal-6-operators-wrong-date.md)
- seal-7: [`--finish` passes over nodes whose status port is silent](seal-7-finish-passes-over-a-silent-node.md)
- seal-8: [What a move left behind, and another network's status page](seal-8-what-a-move-left-behind.md)
- seeds-1: [Disks from just before the first block began a second history beside an unmounted notary](seeds-1-disks-from-before-the-first-block-begin-a-second-history.md)
- seeds-2: [A rebuilt disk kept the terms of its lost history, and a resume dropped a payment](seeds-2-a-rebuilt-disk-keeps-the-terms-of-its-lost-history.md)
- seeds-3: [One excluded replica took sound ones along](seeds-3-one-excluded-replica-takes-sound-ones-along.md)
- seeds-4: [After a rollback to before a removal, the alarm asked for a resume that was refused](seeds-4-the-alarm-asks-for-a-resume-that-is-refused.md)
- seeds-5: [A disk of another history can serve once a peer's checkpoint covers its blocks](seeds-5-a-disk-of-another-history-serves-after-a-peers-checkpoint.md)
- sentry-1: [An old notary that is unmounted counts as retired, with no alarm, and a rollback is served](sentry-1-old-notary-that-is-unmounted-is-never-retired-and-a-rollback-is-served.md)
- sentry-2: [One start with an old node.toml retires the live notary](sentry-2-one-start-with-an-old-node-toml-retires-the-live-notary.md)
- sentry-3: [After a gateway shows a rollback, the later disks do not go on (open)](sentry-3-later-disks-that-are-put-back-do-not-serve.md)
- sentry-4: [A lost store cannot be replaced while replica-0 is down](sentry-4-lost-store-cannot-be-replaced-while-replica-0-is-down.md)
- serial-1: [The new checks on changes of keys refuse too much, or too little](serial-1-checks-on-keys-refuse-too-much-or-too-little.md)
- serial-6: [Two copies of the operator's folder outbid each other until both time out](serial-6-two-copies-starve-each-other.md)
- served-1: [A drill's gateway that is long gone makes production declare a loss](served-1-stray-gateway-holds-production-later.md)
- served-2: [A drill's gateway gives production's gateways and wallets the drill's charter](served-2-drills-charter-ends-productions-gateways.md)
- served-3: [No witness of a rollback is heard after every replica got new keys](served-3-no-witness-after-every-replica-was-rekeyed.md)
- served-4: [An unreadable sector in `data/last-block` keeps a replica from being saved](served-4-unreadable-last-block-stops-a-save.md)
- shop-1: [A child that was forked during a write could never load the wallet](shop-1-child-forked-during-a-write.md)
- shop-2: [A new account did not void a lost cancel again](shop-2-lost-cancel-is-not-voided-on-a-new-account.md)
- shop-3: [Overlapping `request` commands gave one id two amounts](shop-3-overlapping-requests.md)
- shop-4: [`notices` called its own last cursor lost](shop-4-notices-refuses-its-own-cursor.md)
- shop-5: [A list was half paid when a note that it counted on was taken back](shop-5-list-is-half-paid-when-a-note-is-taken-back.md)
- shop-6: [`notices` dropped new addresses beside a bad line](shop-6-notices-drops-addresses-beside-a-bad-line.md)
- shop-7: [`notices` stalled for as long as a lost stretch](shop-7-notices-stalls-after-a-loss.md)
- shop-8: [The payroll's guards passed some units and a second currency](shop-8-payroll-guards.md)
- shop-9: [Overdrafts made a batch's affordable payments give up](shop-9-overdrafts-starve-a-batch.md)
- shop-10: [Another account's cursor is accepted](shop-10-another-accounts-cursor.md)
- shop-11: [`receipt` printed a lost payment's receipt](shop-11-receipt-of-a-lost-payment.md)
- sorrel-1: [A payment was refused as `declined` though its signer was never asked](sorrel-1-earlier-decline-refuses-a-later-payment.md)
- sorrel-2: [Accepted payments expire if most replicas restart with wrong dates](sorrel-2-wrong-dates-after-a-restart-end-accepted-payments.md)
- stale-1: [A caller that only asked was told that its reference was stale](stale-1-caller-that-only-asks-hears-anothers-refusal.md)
- stamp-1: [A lost thaw outranked a freeze that was ordered before the first new block](stamp-1-lost-thaw-outranks-a-freeze-that-is-ordered-before-the-first-new-block.md)
- starved-1: [On a busy machine, a gateway did not serve for 6.9 s](starved-1-gateway-did-not-serve-for-7-s.md)
- steward-1: [A prover whose new key is revoked keeps taking jobs](steward-1-revoked-prover-keeps-taking-jobs.md)
- steward-2: [A stale copy hands out old keys, or leaves nodes out](steward-2-a-stale-copy-hands-out-old-keys.md)
- steward-6: [A drill that changes no key still signs a charter](steward-6-a-drills-resume-signs-a-charter.md)
- steward-7: [An order from a drill's folder takes effect if the replicas stall as it starts](steward-7-drills-order-lands-during-a-stall.md)
- steward-8: [A resume lets replaced keys prove blocks that were made after their replacement](steward-8-resume-revives-replaced-replica-keys.md)
- steward-9: [A stale copy's refusal advises revoking the live prover key](steward-9-a-refusal-advises-revoking-the-live-key.md)
- storm-1: [A claim that was sent again lost its hold](storm-1-resent-claim-loses-its-hold.md)
- storm-2: [A Prove that was repeated quickly outlived its copy](storm-2-repeated-prove-outlives-its-copy.md)
- storm-3: [A payment on two claims waited for their twins](storm-3-payment-on-two-claims-waits-for-their-twins.md)
- storm-4: [One flipped bit in `store-mark` keeps a restarted network down](storm-4-one-store-mark-stops-a-restart.md)
- storm-5: [A restart during `replicas move` stops payments, and nothing names the way out](storm-5-unconfirmed-move-names-no-way-out.md)
- storm-6: [A lost disk during `replicas add` is taken for a loss of blocks](storm-6-newcomer-brings-back-a-removed-voter.md)
- storm-lead: [A child was accepted on a stranger's witness for its parent](storm-lead-accepted-on-a-strangers-witness.md)
- surge-1: [A standby of 71001ba drops the claim below an accepted payment](surge-1-old-standby-drops-the-claim-below-a-payment.md)
- surge-2: [A restarted gateway's holds outlive their jobs](surge-2-hold-outlives-its-job-and-locks-claims-out.md)
- surge-3: [Ctrl-C of `tally up` in a backlog takes 30 s and fails](surge-3-ctrl-c-of-tally-up-hangs-and-fails.md)
- surge-4: [A payment waits behind its claim's spare copy, and expires](surge-4-payment-waits-behind-its-claims-twin.md)
- surge-5: [A stopping gateway stays long after its jobs' deadlines](surge-5-gateway-outstays-a-stopped-network.md)
- surge-6: [Promised payments ran up their account's clock](surge-6-promised-payments-run-up-their-accounts-clock.md)
- surge-7: [Later jobs passed accepted chains that had moved](surge-7-later-jobs-pass-chains-that-have-moved.md)
- surge-8: [Long chains were promised more than their share could prove](surge-8-long-chains-are-promised-too-much.md)
- tansy-1: [Provers refused an honest `tier add` of a wallet of 0.5.0](tansy-1-provers-refuse-an-old-wallets-tier-add.md)
- tansy-2: [Under a fee, a stolen till could empty the account (in part)](tansy-2-stolen-till-empties-the-account-through-fees.md)
- teller-1: [A keyless `pay --again` that was cut off and run again paid twice](teller-1-repeat-of-a-cut-off-again-pays-twice.md)
- teller-2: [After a change of rulebook, a device that proves for itself waited for the pool](teller-2-new-rulebook-stops-a-device-from-proving.md)
- teller-3: [One pause during a proof made a running wallet stop proving on the device](teller-3-one-pause-in-a-proof-ends-proving-on-the-device.md)
- teller-4: [`withdraw-request` says that a request has been paid, and the payer then takes the money back](teller-4-withdrawal-says-paid-for-a-payment-that-its-payer-takes-back.md)
- teller-5: [A payout whose name differs only in capitals pays a cancelled row](teller-5-payout-under-other-capitals-pays-a-cancelled-row.md)
- teller-6: [Repeating `tier add` restarted every role's daily count](teller-6-repeated-tier-add-restarts-every-roles-daily-count.md)
- teller-7: [The wallet's next run silently dropped an unfinished approved payment, or a till's refund](teller-7-restart-drops-an-approved-payment-or-a-tills-refund.md)
- teller-8: [A row that is cancelled under a key that was cancelled before is paid once it moves](teller-8-second-cancel-under-a-rows-key-is-bound-to-nothing.md)
- tests-1: [A moment's lag had a change of replicas refused](tests-1-a-moments-lag-refuses-a-change.md)
- tests-2: [The links' tests failed when the machine paused](tests-2-links-tests-depend-on-the-machine.md)
- tests-3: [Two tests that count a payment's packets depended on the machine](tests-3-packet-counts-depend-on-the-machine.md)
- tests-4: [The test of a limping leader failed if an election came first](tests-4-an-election-outruns-the-hand-over.md)
- tests-5: [A restore listed block 0 as held by an archive that had no block](tests-5-restore-lists-a-block-that-it-lacks.md)
- tests-6: [A replica ended in a resume if its program's file had been replaced](tests-6-replica-ends-once-its-program-is-replaced.md)
- tests-7: [A killed replica forgot old blocks that it had fetched](tests-7-a-kill-forgets-fetched-blocks.md)
- theft-1: [A thief who rotates first keeps a plain account (open)](theft-1-thief-who-rotates-first-keeps-the-account.md)
- thyme-1: [A payout paid the rows that a column marked as owing](thyme-1-payout-pays-rows-that-a-column-marks-as-owing.md)
- thyme-2: [Slow disks prevented any election](thyme-2-slow-disks-prevent-any-election.md)
- thyme-3: [A monitor that leaked connections ended every replica](thyme-3-leaked-connections-end-every-replica.md)
- thyme-4: [A webhook's backlog never drained](thyme-4-webhook-backlog-never-drains.md)
- thyme-6: [A full disk raised a false alarm of damage](thyme-6-full-disk-is-called-damage.md)
- thyme-7: [A quotation mark after a space dropped every memo](thyme-7-quotation-mark-after-a-space-drops-every-memo.md)
- thyme-8: [A pair's follower ran out of ports](thyme-8-follower-runs-out-of-ports.md)
- thyme-9: [A rebuild behind a deep buffer moved the lead](thyme-9-a-rebuild-behind-a-deep-buffer-moves-the-lead.md)
- tide-1: [Twins-2 still showed if the claim just below the payment had no quote](tide-1-payment-on-an-unquoted-claim-is-accepted.md)
- tide-2: [A standby dropped a dead gateway's accepted job when another gateway came back](tide-2-standby-puts-back-a-last-copy.md)
- tide-3: [A burst of short chains was promised more than the pool could prove](tide-3-short-chains-are-promised-too-much.md)
- tide-4: [A job whose patience was raised jumped the queue, and accepted payments expired](tide-4-raised-patience-jumps-the-queue.md)
- tide-5: [A child heard `accepted` while a peer held a rival that waited for the same parent](tide-5-accepted-beside-a-rival-that-waits.md)
- till-1: [A request read `expired`, and then `paid`](till-1-expired-request-turns-paid.md)
- till-2: [A reclaim that waited across a loss of blocks was told that the payment is final](till-2-waiting-reclaim-is-called-final-after-a-loss.md)
- till-4: [`watch` never printed beside steady commands on a slow link](till-4-watch-never-prints-beside-steady-commands.md)
- till-5: [An outage of half the time-out ended a waiting reclaim](till-5-short-outage-ends-a-waiting-reclaim.md)
- tools-1: [A gateway that is issued after a revocation never has a standby](tools-1-gateway-issued-after-a-revocation-has-no-standby.md)
- tools-2: [`replace pool --finish` passes over unlisted provers of 447d41e](tools-2-old-unlisted-provers-fail-accepted-payments.md)
- tools-3: [A resume voided the proofs of blocks that rolled-back replicas had made](tools-3-resume-voids-the-proofs-of-held-blocks.md)
- tools-4: [`tally status` calls a working chain stalled](tools-4-status-calls-a-working-chain-stalled.md)
- trail-1: [A policy that is set behind a rotation gives the stolen key the account back](trail-1-policy-set-behind-a-rotation-gives-the-stolen-key-the-account-back.md)
- trail-2: [A restarted gateway's claims beat payments that another had accepted](trail-2-restarted-gateway-accepts-a-payment-that-its-own-claim-beats.md)
- trail-3: [A restarted gateway stopped with the last copy of accepted payments](trail-3-restarted-gateway-stops-with-the-last-copy-of-accepted-payments.md)
- trail-4: [Payments that were accepted while a gateway was away expired when it returned](trail-4-payments-accepted-while-a-gateway-is-away-expire-when-it-returns.md)
- trail-5: [A killed leader returns and pays what the survivor denied and could not cancel](trail-5-returning-leader-pays-what-the-survivor-denied-and-could-not-cancel.md)
- trail-6: [An expired request turns `open` or `paid` when a killed leader returns](trail-6-late-payment-settles-an-expired-request-when-the-old-leader-returns.md)
- trail-7: [One block with a wrong date makes every later closing repeat its rows](trail-7-wrong-date-of-one-block-repeats-rows-in-every-later-closing.md)
- trail-8: [A restored owner does not see a payment to her partner's lost rotation](trail-8-restored-owner-misses-a-payment-to-a-partners-lost-rotation.md)
- trail-9: [A hold whose record was not believed never returned to its payer](trail-9-expired-hold-never-returns-to-a-ruled-payer.md)
- trail-10: [Empty disks begin a second chain from genesis, and serve on beside the real notary](trail-10-empty-disks-begin-a-second-chain-and-serve-on-beside-the-real-notary.md)
- trail-11: [A plain resume after a move of the store undoes a freeze that the notary holds](trail-11-resume-after-a-move-of-the-store-undoes-a-freeze-without-force.md)
- trail-12: [Naming a new store silently drops the separate notary, so a later rollback is served](trail-12-naming-a-new-store-drops-the-separate-notary.md)
- trail-13: [A notary that is mounted again on a follower first leaves a freeze undone](trail-13-notary-that-returns-to-a-follower-first-leaves-a-freeze-undone.md)
- trail-14: [A stolen till could make another's capture seem paid](trail-14-till-makes-a-capture-seem-paid.md)
- trail-15: [Approvals held for a payment that was made reclaimable on its way](trail-15-approvals-hold-for-a-proposal-that-was-made-reclaimable-on-its-way.md)
- trail-16: [A guardian with a P-256 key can never recover the account](trail-16-guardian-with-a-p256-key-is-accepted-and-can-never-recover.md)
- trail-17: [`set_listening(False)` stopped a phone that claims late](trail-17-set-listening-false-silently-stops-a-phone-that-claims-late.md)
- trail-18: [A `webhook-id` comes back with payments that it did not hold, so the receiver drops them](trail-18-webhook-id-comes-back-with-payments-that-it-did-not-hold.md)
- trail-19: [A cursor of `/v1/holds` from lost blocks skipped new holds](trail-19-holds-cursor-from-lost-blocks-skips-new-holds.md)
- trail-20: [The survivor of a pair exits at the take-over, so the shop has no server](trail-20-survivor-of-a-pair-exits-at-the-take-over.md)
- trail-21: [`/health` is 200 on a till that can no longer claim, and paid requests stay `open`](trail-21-health-is-200-on-a-till-that-cannot-claim.md)
- trail-22: [A lost freeze is not put back if its officer has since been revoked](trail-22-lost-freeze-is-dropped-if-its-officer-has-left.md)
- trail-23: [Replicas that each have a notary of their own pass `status`, and then serve a rollback](trail-23-replicas-that-each-have-their-own-notary-pass-status-and-serve-a-rollback.md)
- trail-24: [A stolen till could turn a refund into a hold that opens in 30 years](trail-24-till-turns-a-refund-into-a-hold-that-nobody-can-ever-take.md)
- trail-25: [A repeated veto read as a veto](trail-25-repeated-veto-says-no-recovery-is-pending-and-the-heir-takes-the-account.md)
- trail-26: [After a closing, `arrivals` refuses the cursors that it gives out](trail-26-closing-makes-arrivals-refuse-the-cursors-that-it-gives-out.md)
- trail-27: [A webhook that was turned off blocks every later closing](trail-27-webhook-that-was-turned-off-blocks-every-closing.md)
- trail-28: [Saving a rolled-back replica that waits for a resume deletes older backups](trail-28-save-of-a-replica-that-waits-for-a-resume-deletes-older-backups.md)
- trail-29: [A replica that dies just after `replicas add` can be neither removed nor moved](trail-29-replica-that-dies-just-after-replicas-add-can-be-neither-removed-nor-moved.md)
- trail-30: [A slow notary refuses every unfreeze, and raises no alarm](trail-30-slow-notary-refuses-every-unfreeze-and-raises-no-alarm.md)
- trail-31: [An heir's server could not recover an account that had rotated since its first try](trail-31-heirs-server-can-never-recover-an-account-that-has-rotated-since-its-first-try.md)
- trail-32: [A fully approved proposal over the daily amount needed approval for ever](trail-32-fully-approved-proposal-over-a-daily-amount-needs-approval-for-ever.md)
- trail-33: [`tier add` said `committed` for a certificate that no longer counted](trail-33-tier-add-says-committed-for-a-certificate-that-does-not-count.md)
- trail-34: [A later certificate was refused as older](trail-34-later-tier-certificate-is-refused-as-older.md)
- trail-35: [An account that had used its 255 rotations could not be recovered](trail-35-account-that-has-used-its-rotations-cannot-be-recovered.md)
- turns-1: [A payment waited over 3 s before it was even built](turns-1-payment-waits-seconds-to-be-built.md)
- turns-2: [A claim puts off a payment's turn](turns-2-claim-puts-off-a-payments-turn.md)
- twins-1: [A job hears `accepted` while its own gateway holds the rival that beats it](twins-1-accepted-beside-a-later-unchecked-rival.md)
- twins-2: [A payment on many claims hears `accepted` before the pool has spaced them out](twins-2-payment-on-claims-is-accepted-before-their-quotes.md)
- twins-3: [Accepted twins are charged apart again after their dispatcher is killed](twins-3-twins-part-again-when-their-dispatcher-dies.md)
- up-1: [On a slow machine, `tally up` asks a new network for a resume](up-1-slow-first-start-asks-for-a-resume.md)
- up-2: [`tally up` on the data of an early release could wait for ever](up-2-start-on-old-data-waits-for-ever.md)
- vault-1: [An unreadable sector in `data/chain` keeps a replica from starting](vault-1-unreadable-chain-label-crash-loop.md)
- vault-2: [A save of an emptied replica deletes the only backup](vault-2-save-of-an-emptied-replica-prunes-the-backup.md)
- vault-3: [Damage in `data/store-segments` ends a replica's backups](vault-3-damaged-list-of-segments.md)
- vault-4: [`--allow-damage` saves nothing if the last block is the damaged one](vault-4-allow-damage-saves-nothing.md)
- vault-5: [A restore fails without a writable `TMPDIR`](vault-5-restore-needs-tmpdir.md)
- vault-6: [The Helm chart does not keep `chain-clock`](vault-6-chart-loses-the-clock-note.md)
- vault-7: [A killed replica's backup is called whole though its log is damaged](vault-7-damaged-log-is-called-whole.md)
- wallet-1: [`cancel` missed another device's new try](wallet-1-cancel-misses-a-new-try.md)
- wallet-2: [With no network, a paid key was called failed](wallet-2-offline-says-failed-of-a-paid-key.md)
- wallet-3: [`rotate` did not shut out a device on which an earlier `rotate` was cut off](wallet-3-rotate-leaves-a-device-in.md)
- wallet-4: [One flipped bit in a wallet file paid a key twice, or hid a note](wallet-4-flipped-bit-pays-twice.md)
- wallet-5: [One waiting reclaim hung every other claim](wallet-5-claim-waits-for-a-reclaim.md)
- wallet-6: [A list was half paid beside a key that was failing](wallet-6-pay-many-partial-alone.md)
- wallet-7: [A second `pay --no-wait` said `accepted` and never committed](wallet-7-second-no-wait-is-dropped.md)
- wallet-8: [A key in other capitals paid twice](wallet-8-misspelt-key-pays-twice.md)
- wallet-9: [A long reclaim window ended two minutes late](wallet-9-long-reclaim-window-is-late.md)
- wallet-10: [Money sent to a lost rotation's address was invisible](wallet-10-lost-rotation-hides-notes.md)
- wallet-11: [An upgraded file paid a key twice](wallet-11-upgraded-file-pays-a-key-twice.md)
- wallet-12: [`claim` never stopped waiting while the provers were down](wallet-12-claim-ignores-timeout.md)
- wallet-13: [Overlapping lists counted the same money](wallet-13-overlapping-pay-many-partial.md)
- wallet-14: [A listener was not told that a payer had taken a note back](wallet-14-listener-misses-changes.md)
- wallet-15: [A lost reclaim was not named](wallet-15-lost-reclaim-is-not-named.md)
- walnut-1: [A stale redo overwrites the owner's newer policy, and gives a removed key its power back](walnut-1-stale-redo-gives-a-removed-key-its-power-back.md)
- walnut-2: [After a loss, a partner's device shuts out an owner whom nobody had removed](walnut-2-partners-device-shuts-out-an-owner-who-had-rotated.md)
- walnut-3: [A frozen account does not veto again if a removal was lost too, and the vetoed heir takes it](walnut-3-frozen-account-does-not-veto-again-behind-a-removal.md)
- walnut-4: [One device's redo counts as a newer policy, so another device never removes its key again](walnut-4-one-devices-redo-stops-anothers-removal.md)
- walnut-5: [A device redoes a removal that its owner had since undone](walnut-5-device-redoes-a-removal-that-its-owner-had-undone.md)
- warden-1: [`--finish` after a cut-off first step, and stolen nodes that lie](warden-1-finish-and-stolen-nodes.md)
- watch-1: [A watcher passed over a note that came before its rotation](watch-1-note-before-its-rotation.md)
- withdraw-1: [A new account whose only note is over its cap cannot withdraw a request](withdraw-1-new-account-over-its-cap-cannot-withdraw.md)
- yarrow-1: [`tally up` exited once a node had been issued for another host](yarrow-1-up-exits-after-a-node-is-issued-for-another-host.md)
- yarrow-2: [After a slow prover is mended, an idle network says for minutes that payments wait 7 s](yarrow-2-idle-pool-quotes-a-long-wait.md)
- yarrow-3: [A payment above its payee's caps was stranded](yarrow-3-payment-above-the-caps-is-stranded.md)
- yarrow-5: [A scaler could not be retired](yarrow-5-scaler-cannot-be-retired.md)
