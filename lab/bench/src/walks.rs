//! Curve points for one addition each, so that a generator leaves its cores to the load.
//!
//! Nearly all the cost of a signature or a key agreement is a multiple of a point. Here each secret is
//! the last one plus a fixed step, and so is each multiple. Every result is separate and valid, and costs
//! a server as much to check or open as any other.
//!
//! Three such signatures give their key away. So they are only for keys that were made for a benchmark.

use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar, scalar::clamp_integer};
use sha2::{Digest, Sha512};
use tally_protocol::{Hash, PublicKey, SealingKey, Signature};

/// Points that are written out together share one field inversion.
const AT_ONCE: usize = 64;

fn random_scalar() -> Scalar {
    Scalar::from_bytes_mod_order_wide(&rand::random())
}

/// The secret scalar of the Ed25519 key with this seed.
pub fn signing_scalar(seed: &[u8; 32]) -> Scalar {
    let expanded = Sha512::digest(seed);
    let secret = clamp_integer(*expanded.first_chunk().expect("a digest is 64 bytes"));
    Scalar::from_bytes_mod_order(secret)
}

struct Walk<T> {
    last: T,
    step: T,
}

impl<T: Copy + std::ops::AddAssign> Walk<T> {
    fn new([last, step]: [T; 2]) -> Self {
        Self { last, step }
    }

    fn go_on(&mut self) -> [T; AT_ONCE] {
        std::array::from_fn(|_| {
            self.last += self.step;
            self.last
        })
    }
}

/// For Ed25519 signatures by any keys.
pub struct Nonces {
    secrets: Walk<Scalar>,
    points: Walk<EdwardsPoint>,
    unused: Vec<(Scalar, [u8; 32])>,
}

impl Default for Nonces {
    fn default() -> Self {
        let secrets = [random_scalar(), random_scalar()];
        Self {
            secrets: Walk::new(secrets),
            points: Walk::new(secrets.each_ref().map(EdwardsPoint::mul_base)),
            unused: Vec::new(),
        }
    }
}

impl Nonces {
    pub fn sign(&mut self, secret: &Scalar, public: &PublicKey, digest: &Hash) -> Signature {
        if self.unused.is_empty() {
            let points = EdwardsPoint::compress_batch(&self.points.go_on()).map(|it| it.0);
            (self.unused).extend(self.secrets.go_on().into_iter().zip(points));
        }
        let (nonce, point) = self.unused.pop().expect("just refilled");
        let challenge = Sha512::digest([point, public.0, digest.0].as_flattened());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        let halves = [point, response.to_bytes()];
        Signature(halves.as_flattened().try_into().expect("two halves"))
    }
}

/// Ephemeral X25519 keys, each with what it shares with one recipient.
pub struct Agreements {
    keys: Walk<EdwardsPoint>,
    shared: Walk<EdwardsPoint>,
    unused: Vec<(SealingKey, [u8; 32])>,
}

impl Agreements {
    /// `None` if `recipient` is not a key that a secret leads to.
    pub fn with(recipient: &SealingKey) -> Option<Self> {
        // X25519 has no sign, so either will do.
        let recipient = MontgomeryPoint(recipient.0).to_edwards(0);
        let recipient = recipient.filter(|it| it.is_torsion_free() && !it.is_small_order())?;
        let secrets = [random_scalar(), random_scalar()];
        Some(Self {
            keys: Walk::new(secrets.each_ref().map(EdwardsPoint::mul_base)),
            shared: Walk::new(secrets.map(|it| it * recipient)),
            unused: Vec::new(),
        })
    }

    pub fn take(&mut self) -> (SealingKey, [u8; 32]) {
        if self.unused.is_empty() {
            let points = [self.keys.go_on(), self.shared.go_on()];
            let points = EdwardsPoint::to_montgomery_batch(points.as_flattened());
            let pairs = points.iter().zip(&points[AT_ONCE..]);
            (self.unused).extend(pairs.map(|(key, shared)| (SealingKey(key.0), shared.0)));
        }
        self.unused.pop().expect("just refilled")
    }
}
