//! Tickets as wallets hold them. Only dispatchers check one, so a shared MAC key is their signature.

use aws_lc_rs::{constant_time, hmac};
use bytes::{Buf, BufMut, Bytes};

use crate::machine::{Applicant, Time};

const VERSION: u8 = 1;
/// The version, then the place and the time to come back, each in microseconds since 1970.
const BODY_BYTES: usize = 17;
const TAG_BYTES: usize = 16;

/// A place in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub applicant: Applicant,
    /// When the applicant first asked. Earlier places are served first.
    pub place: Time,
    /// When the holder was told to return. The ticket lapses some time after.
    pub come_back: Time,
}

pub struct TicketKey(hmac::Key);

impl TicketKey {
    pub fn new(secret: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }

    pub fn sign(&self, ticket: &Ticket) -> Bytes {
        let mut bytes = Vec::with_capacity(BODY_BYTES + TAG_BYTES);
        bytes.put_u8(VERSION);
        bytes.put_u64_le(ticket.place.as_micros() as u64);
        bytes.put_u64_le(ticket.come_back.as_micros() as u64);
        let tag = self.tag(ticket.applicant, &bytes);
        bytes.put_slice(&tag.as_ref()[..TAG_BYTES]);
        bytes.into()
    }

    /// The ticket, if a dispatcher gave these bytes to this applicant.
    pub fn check(&self, applicant: Applicant, bytes: &[u8]) -> Option<Ticket> {
        let (mut body, tag) = bytes.split_at_checked(BODY_BYTES)?;
        let expected = self.tag(applicant, body);
        constant_time::verify_slices_are_equal(&expected.as_ref()[..TAG_BYTES], tag).ok()?;
        (body.get_u8() == VERSION).then(|| Ticket {
            applicant,
            place: Time::from_micros(body.get_u64_le()),
            come_back: Time::from_micros(body.get_u64_le()),
        })
    }

    fn tag(&self, applicant: Applicant, body: &[u8]) -> hmac::Tag {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(b"tally/ticket");
        context.update(&applicant.account.to_le_bytes());
        context.update(&applicant.nonce.to_le_bytes());
        context.update(&[applicant.class as u8]);
        context.update(body);
        context.sign()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::Class;

    const TICKET: Ticket = Ticket {
        applicant: Applicant {
            account: 7,
            nonce: 3,
            class: Class::Claim,
        },
        place: Time::from_secs(1_800_000_000),
        come_back: Time::from_secs(1_800_000_009),
    };

    #[test]
    fn any_dispatcher_with_the_key_honours_a_ticket() {
        let bytes = TicketKey::new(&[1; 32]).sign(&TICKET);
        assert_eq!(
            TicketKey::new(&[1; 32]).check(TICKET.applicant, &bytes),
            Some(TICKET)
        );
        assert_eq!(
            TicketKey::new(&[2; 32]).check(TICKET.applicant, &bytes),
            None
        );
    }

    #[test]
    fn a_ticket_serves_one_account_nonce_and_class() {
        let key = TicketKey::new(&[1; 32]);
        let (bytes, holder) = (key.sign(&TICKET), TICKET.applicant);
        for other in [
            Applicant {
                account: 8,
                ..holder
            },
            Applicant { nonce: 4, ..holder },
            Applicant {
                class: Class::Payment,
                ..holder
            },
            Applicant {
                class: Class::BulkClaim,
                ..holder
            },
        ] {
            assert_eq!(key.check(other, &bytes), None);
        }
    }

    #[test]
    fn a_changed_or_shortened_ticket_is_void() {
        let key = TicketKey::new(&[1; 32]);
        let bytes = key.sign(&TICKET);
        for index in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[index] ^= 1;
            assert_eq!(key.check(TICKET.applicant, &changed), None);
            assert_eq!(key.check(TICKET.applicant, &bytes[..index]), None);
        }
    }
}
