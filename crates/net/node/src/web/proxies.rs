//! Whose request it is, when it has come through proxies.

use std::{env, net::IpAddr};

use anyhow::{Context, Result};
use axum::http::HeaderMap;
use ipnet::IpNet;

const VARIABLE: &str = "TALLY_TRUSTED_PROXIES";

pub(super) struct Proxies(Vec<IpNet>);

impl Proxies {
    pub fn of_environment() -> Result<Self> {
        Self::parse(&env::var_os(VARIABLE).unwrap_or_default().to_string_lossy())
    }

    fn parse(list: &str) -> Result<Self> {
        let parse = |text: &str| {
            let range = (text.parse()).or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
            range.with_context(|| format!("{VARIABLE} has {text:?}, which is no address or range"))
        };
        let entries = list.split(',').map(str::trim).filter(|it| !it.is_empty());
        entries.map(parse).collect::<Result<_>>().map(Self)
    }

    /// Each proxy appends its own peer to `X-Forwarded-For`. So an entry is believed only if a listed
    /// proxy wrote it, and what the caller wrote is never reached.
    pub fn caller(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        let lines = headers.get_all("x-forwarded-for").iter();
        let mut entries = lines
            .flat_map(|it| it.as_bytes().split(|it| *it == b','))
            .rev();
        let address = |entry: &[u8]| str::from_utf8(entry).ok()?.trim().parse::<IpAddr>().ok();
        let mut caller = peer.to_canonical();
        while self.0.iter().any(|it| it.contains(&caller))
            && let Some(before) = entries.next().and_then(address)
        {
            caller = before.to_canonical();
        }
        caller
    }
}

#[test]
fn a_forwarded_address_is_believed_only_from_a_listed_proxy() {
    let proxies = Proxies::parse("10.0.0.0/8, 2001:db8::1").unwrap();
    for (peer, lines, caller) in [
        ("192.0.2.1", &["192.0.2.2"][..], "192.0.2.1"),
        ("10.0.0.1", &[], "10.0.0.1"),
        ("::ffff:10.0.0.1", &["192.0.2.2"], "192.0.2.2"),
        ("10.0.0.1", &["192.0.2.3, 192.0.2.2"], "192.0.2.2"),
        (
            "10.0.0.1",
            &["192.0.2.3", "192.0.2.2, 2001:db8::1"],
            "192.0.2.2",
        ),
        ("10.0.0.1", &["é, 192.0.2.2"], "192.0.2.2"),
        ("10.0.0.1", &["192.0.2.3, unknown"], "10.0.0.1"),
    ] {
        let mut headers = HeaderMap::new();
        for line in lines {
            headers.append("x-forwarded-for", line.as_bytes().try_into().unwrap());
        }
        let found = proxies.caller(peer.parse().unwrap(), &headers);
        assert_eq!(found.to_string(), caller, "{lines:?}");
    }
    assert!(Proxies::parse("10.0.0.0/8, proxy.example").is_err());
}
