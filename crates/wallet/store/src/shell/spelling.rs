//! Keeps a key that a person has typed in another way from paying twice, as `Invoice-17` would after
//! `invoice-17`. A device that finds the first only as it catches up stops its order.

use std::collections::HashMap;

use unicode_normalization::UnicodeNormalization;

use crate::{Key, Settled, Wallet};

/// What texts have in common that differ only in capitals, outer spaces or how an accent is encoded.
pub(crate) fn folded(text: &str) -> String {
    match text.trim() {
        plain if plain.is_ascii() => plain.to_ascii_lowercase(),
        // Both ways, since "ß", "ẞ" and "SS" are one letter.
        other => other
            .to_lowercase()
            .to_uppercase()
            .to_lowercase()
            .nfc()
            .collect(),
    }
}

/// The unfinished orders by their folded keys. Two that have the same were meant to differ.
#[derive(Default)]
pub(super) struct SpellingGuard(HashMap<String, Vec<Key>>);

impl SpellingGuard {
    pub fn note(&mut self, key: &Key) {
        let alike = self.0.entry(folded(key.as_str())).or_default();
        if !alike.contains(key) {
            alike.push(key.clone());
        }
    }

    pub fn inspect(&mut self, settled: &Settled, wallet: &mut Wallet) {
        if self.0.is_empty() || settled.own {
            return;
        }
        for done in &settled.orders {
            let alike = self.0.get(&folded(done.key.as_str()));
            for key in alike
                .filter(|it| !it.contains(&done.key))
                .into_iter()
                .flatten()
            {
                if wallet
                    .pending(key)
                    .is_some_and(|it| it.action == done.action)
                {
                    wallet.withdraw(key);
                }
            }
        }
    }
}

#[test]
fn capitals_spaces_and_encodings_of_an_accent_are_folded_in_any_script() {
    for (one, other) in [
        ("invoice-17", " Invoice-17\u{a0}"),
        ("überweisung", "U\u{308}BERWEISUNG"),
        ("straße", "STRASSE"),
        ("οδος", "ΟΔΟΣ"),
    ] {
        assert_eq!(folded(one), folded(other));
    }
    assert_ne!(folded("über"), folded("uber"));
}
