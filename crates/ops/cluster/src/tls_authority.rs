//! Replacing the TLS authority. The new one's key is on disk before a charter names it, and the
//! operator's folder changes over whole, so the command can be cut off anywhere and repeated.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tally_node::{CertificateAuthority, NodeFolder, files};

use crate::{NodeReport, Operator, operator::CA_KEY, replacing::Holding, turn::lock};

/// Holds the operator's new files until a charter names their authority.
const PREPARED: &str = "new-authority";
/// The same folder, while its files are moved into place.
const ORDERED: &str = "ordered-authority";
const SECRETS: &str = "secrets";
const TLS_AUTHORITY: &str = "tls-authority";

impl Operator {
    /// Has everyone trust a new TLS authority beside the old, and renews every certificate under it.
    pub async fn prepare_tls_authority(&mut self) -> Result<()> {
        self.prepare_to_amend().await?;
        self.catch_up_with_nodes().await?;
        self.check_lists_every_node()?;
        self.check_keys_in_folders(&self.key_holders()?).await?;
        let new = self.prepared_authority()?;
        self.amend_charter(|charter| {
            let trusted = &mut charter.tls_authorities;
            if trusted.is_empty() {
                trusted.push(self.own_authority()?);
            }
            trusted.retain(|it| *it != new);
            trusted.insert(0, new.clone());
            Ok(())
        })
        .await?;
        // Only certificates of the new authority get this serial, or a higher one.
        self.key_record(|record| {
            record.serial = record.serial.saturating_add(1);
            record.authority_serial = record.serial;
            record.half_made.insert(TLS_AUTHORITY.to_owned());
        })?;
        let path = self.folder().path();
        move_durably(&path.join(PREPARED), &path.join(ORDERED))?;
        self.go_on_as(Self::open(path)?);
        self.write_certificates(&self.key_holders()?, Self::usual_life())?;
        self.write_client_file()?;
        self.key_record(|it| _ = it.half_made.remove(TLS_AUTHORITY))
    }

    /// Ends the trust in every TLS authority but the newest.
    pub async fn finish_tls_authority(&mut self) -> Result<()> {
        const UNFINISHED: &str = "a replacement of the TLS authority was cut off, or was made from \
            another copy of this folder: run it again without --finish first";
        ensure!(!self.prepared().try_exists()?, UNFINISHED);
        self.check_is_made(TLS_AUTHORITY)?;
        let serial = self.key_record(|record| record.authority_serial)?;
        ensure!(
            serial > 0,
            "no new TLS authority has been made: leave out --finish first"
        );
        self.catch_up_with_nodes().await?;
        self.check_lists_every_node()?;
        let is_new = |it: &NodeReport| it.status.certificate >= serial;
        self.check_taken_up(|_| Holding::Yes, is_new).await?;
        let own = self.own_authority()?;
        self.amend_charter(|charter| {
            ensure!(charter.tls_authorities.first() == Some(&own), UNFINISHED);
            charter.tls_authorities.truncate(1);
            Ok(())
        })
        .await
    }

    fn prepared(&self) -> PathBuf {
        self.folder().path().join(PREPARED)
    }

    pub(crate) fn own_authority(&self) -> Result<Vec<u8>> {
        CertificateAuthority::der_of(self.folder().tls.authority_pem())
    }

    /// The one that an earlier try left, which a charter may name already, or else a new one.
    fn prepared_authority(&self) -> Result<Vec<u8>> {
        let (folder, peer) = (self.prepared(), self.folder().peer());
        // It is written last.
        let key = folder.join(SECRETS).join(CA_KEY);
        if !key.try_exists()? {
            let new = CertificateAuthority::generate()?;
            let tls = new.issue(peer, &Default::default())?;
            NodeFolder::write_identity(&folder, &tls, &self.keyring().afresh())?;
            files::write_secret(&key, new.key_pem().as_bytes())?;
        }
        CertificateAuthority::der_of(&files::read_text(&folder.join("ca.pem"))?)
    }
}

/// Moves an ordered authority's files into the operator's folder. Until all are there, its
/// certificates and keys do not match.
pub(crate) fn take_up_ordered_authority(folder: &Path) -> Result<()> {
    let ordered = folder.join(ORDERED);
    if !ordered.exists() {
        return Ok(());
    }
    let _lock = lock(folder)?;
    for (from, to) in [
        (ordered.join(SECRETS), folder.join(SECRETS)),
        (ordered, folder.to_owned()),
    ] {
        if from.try_exists()? {
            for file in fs::read_dir(&from)? {
                let name = file?.file_name();
                move_durably(&from.join(&name), &to.join(&name))?;
            }
            fs::remove_dir(from)?;
        }
    }
    Ok(())
}

pub(crate) fn move_durably(from: &Path, to: &Path) -> Result<()> {
    let moved = fs::rename(from, to).and_then(|()| File::open(files::folder_of(to))?.sync_all());
    moved.with_context(|| format!("cannot move {} to {}", from.display(), to.display()))
}
