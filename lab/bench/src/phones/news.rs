//! The way from a process of phones to the generator.
//!
//! A phone's client fetches the charter that a reply needs, but its wallet checks that reply in the
//! generator. So each charter that the process learns goes along, once, before the news after it.

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tally_protocol::{Keyring, SignedCharter};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::mpsc::UnboundedSender,
};

use super::{News, read_from, write_to};

type Message = (Option<SignedCharter>, News);

pub(super) struct Teller {
    pipe: UnboundedSender<Message>,
    keyring: Keyring,
    /// The serial of the last charter that was sent.
    told: Mutex<u32>,
}

impl Teller {
    /// `keyring` is the one that the process's clients keep up to date.
    pub fn new(pipe: impl AsyncWrite + Unpin + Send + 'static, keyring: Keyring) -> Self {
        Self {
            pipe: write_to(pipe),
            keyring,
            told: 0.into(),
        }
    }

    pub fn tell(&self, news: News) {
        let mut told = self.told.lock();
        let charter = self.keyring.charter().filter(|it| it.serial > *told);
        *told = charter.as_ref().map_or(*told, |it| it.serial);
        _ = self.pipe.send((charter, news));
    }
}

/// Brings the charters to `keyring`, which takes only those that its authority has signed.
pub(super) fn hear(
    pipe: impl AsyncRead + Unpin,
    keyring: Keyring,
) -> impl Stream<Item = News> + Unpin {
    read_from(pipe).map(move |(charter, news): Message| {
        if let Some(charter) = charter {
            _ = keyring.adopt(&charter);
        }
        news
    })
}

#[cfg(test)]
mod tests {
    use tally_protocol::{
        Attestation, Directive, Header, SignedHeader, SigningKey,
        testing::{TestNetwork, key},
    };

    use super::*;

    #[tokio::test]
    async fn the_generator_judges_a_phones_header_by_the_charter_that_the_phone_fetched() {
        let network = TestNetwork::new(5, |_| {}, |_| tally_protocol::Funding::NONE);
        let (generator, phones) = (network.keyring().afresh(), network.keyring().afresh());
        let mut charter = phones.first_charter();
        charter.serial = 1;
        charter.set_replicas(charter.replicas[..3].to_vec());
        let directive = Directive::Charter(charter.into());
        let signed = directive.sign(&phones.network(), &network.authority);
        let header = Header {
            height: 1,
            ..phones.header()
        };
        let holds = |signers: &[(u8, &SigningKey)]| {
            let attest = |&(place, key): &_| Attestation::new(place, key, &header.hash());
            let signed = SignedHeader {
                header: header.clone(),
                attestations: signers.iter().map(attest).collect(),
            };
            signed.check(&generator).is_ok()
        };
        let by = |place: u8| (place, &network.replicas[usize::from(place)]);
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let (teller, mut heard) = (
            Teller::new(theirs, phones.clone()),
            hear(ours, generator.clone()),
        );
        let mut pass_a_reply = async || {
            teller.tell(News::Reply(Default::default()));
            assert!(matches!(heard.next().await, Some(News::Reply(_))));
        };

        pass_a_reply().await;
        assert!(!holds(&[by(0), by(1)]), "two of five prove nothing");

        phones.adopt(&signed.to_charter().unwrap()).unwrap();
        pass_a_reply().await;
        assert!(holds(&[by(0), by(1)]), "two of three are a proof");
        assert!(!holds(&[by(0)]));
        assert!(!holds(&[by(0), by(4)]));
        assert!(!holds(&[by(0), (1, &key(99))]));
    }
}
