//! Signs a bucket's requests with the server's date, once that has refused this machine's.
//!
//! S3 allows 15 minutes. The client can sign only with the machine's date, so its signature is made
//! again, over the same headers.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use aws_lc_rs::hmac::{HMAC_SHA256, Key, sign};
use chrono::{DateTime, TimeDelta, Utc};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::backups::digest;

/// A refusal from a server whose date is nearer has another cause.
const NEAR: TimeDelta = TimeDelta::minutes(1);
const DATE: &str = "x-amz-date";
const AUTHORIZATION: &str = "authorization";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');

#[derive(Clone, derive_more::Debug)]
pub struct Signer {
    pub access_key_id: String,
    #[debug(skip)]
    pub secret_access_key: String,
    pub region: String,
}

#[derive(Debug)]
struct Service {
    signer: Signer,
    inner: HttpClient,
    /// How far the server's date is ahead.
    ahead_s: AtomicI64,
}

impl HttpConnector for Signer {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.around(ReqwestConnector::default().connect(options)?))
    }
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ahead = TimeDelta::seconds(self.ahead_s.load(Relaxed));
        let response = self.send(request.clone(), ahead).await?;
        let date = (response.headers().get("date"))
            .filter(|_| response.status() == 403)
            .and_then(|it| DateTime::parse_from_rfc2822(it.to_str().ok()?).ok());
        match date.map(|it| it.to_utc() - Utc::now()) {
            Some(shown) if (shown - ahead).abs() > NEAR => {
                self.ahead_s.store(shown.num_seconds(), Relaxed);
                self.send(request, shown).await
            }
            _ => Ok(response),
        }
    }
}

impl Service {
    async fn send(
        &self,
        mut request: HttpRequest,
        ahead: TimeDelta,
    ) -> Result<HttpResponse, HttpError> {
        if ahead.abs() > NEAR {
            // If that fails, the server says what is wrong with the request.
            _ = self.signer.sign_again(&mut request, Utc::now() + ahead);
        }
        self.inner.execute(request).await
    }
}

impl Signer {
    fn around(&self, inner: HttpClient) -> HttpClient {
        HttpClient::new(Service {
            signer: self.clone(),
            inner,
            ahead_s: 0.into(),
        })
    }

    /// By Signature Version 4.
    fn sign_again(&self, request: &mut HttpRequest, date: DateTime<Utc>) -> Option<()> {
        let time = date.format("%Y%m%dT%H%M%SZ").to_string();
        request.headers_mut().insert(DATE, time.parse().ok()?);
        let header = |name: &str| match name {
            "host" => Some(request.uri().authority()?.as_str()),
            _ => request.headers().get(name)?.to_str().ok(),
        };
        let (_, names) = header(AUTHORIZATION)?.split_once("SignedHeaders=")?;
        let (names, _) = names.split_once(',')?;
        let line = |name| Some(format!("{name}:{}\n", header(name)?));
        let headers: String = names.split(';').map(line).collect::<Option<_>>()?;
        let escape = |it: &str| utf8_percent_encode(it, ESCAPED).to_string();
        let pairs = form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes());
        let mut pairs = Vec::from_iter(pairs.map(|(name, value)| [escape(&name), escape(&value)]));
        pairs.sort();
        let query = Vec::from_iter(pairs.iter().map(|it| it.join("="))).join("&");
        let (method, path) = (request.method().as_str(), request.uri().path());
        let canonical = [
            method,
            path,
            &query,
            &headers,
            names,
            header("x-amz-content-sha256")?,
        ];
        let hash = digest(canonical.join("\n").as_bytes());

        let scope = [&time[..8], &self.region, "s3", "aws4_request"];
        let signed = format!("AWS4-HMAC-SHA256\n{time}\n{}\n{hash}", scope.join("/"));
        let secret = format!("AWS4{}", self.secret_access_key).into_bytes();
        let signature = (scope.into_iter().chain([&*signed])).fold(secret, |key, part| {
            sign(&Key::new(HMAC_SHA256, &key), part.as_bytes())
                .as_ref()
                .to_vec()
        });
        let authorization = format!(
            "AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={names}, Signature={}",
            self.access_key_id,
            scope.join("/"),
            hex::encode(signature)
        );
        (request.headers_mut()).insert(AUTHORIZATION, authorization.parse().ok()?);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use chrono::NaiveDateTime;
    use object_store::aws::{AwsAuthorizer, AwsCredential};
    use parking_lot::Mutex;

    use super::*;

    fn signer() -> Signer {
        Signer {
            access_key_id: "id".into(),
            secret_access_key: "secret".into(),
            region: "eu-west-1".into(),
        }
    }

    fn signed_by_the_client(address: &str) -> HttpRequest {
        let credential = AwsCredential {
            key_id: "id".into(),
            secret_key: "secret".into(),
            token: None,
        };
        let mut request = HttpRequest::new(vec![1, 2, 3].into());
        *request.uri_mut() = address.parse().unwrap();
        (request.headers_mut()).insert("if-none-match", "*".parse().unwrap());
        let client = AwsAuthorizer::new(&credential, "s3", "eu-west-1");
        client.try_authorize(&mut request, None).unwrap();
        request
    }

    fn date_of(request: &HttpRequest) -> DateTime<Utc> {
        let date = request.headers()[DATE].to_str().unwrap();
        (NaiveDateTime::parse_from_str(date, "%Y%m%dT%H%M%SZ").unwrap()).and_utc()
    }

    #[test]
    fn at_the_same_date_it_signs_as_the_client_does() {
        for address in [
            "https://s3.example/bucket/a%20b/tips/1-2",
            "http://s3.example:9000/bucket?prefix=a+b%2F*%7E&list-type=2&start-after=",
        ] {
            let first = signed_by_the_client(address);
            let mut again = first.clone();
            signer().sign_again(&mut again, date_of(&first)).unwrap();
            assert_eq!(again.headers(), first.headers());
        }
    }

    /// It has its date's lead in minutes, and a count of the calls.
    #[derive(Debug)]
    struct Server(Arc<Mutex<(i64, u32)>>);

    #[async_trait::async_trait]
    impl HttpService for Server {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let mut state = self.0.lock();
            state.1 += 1;
            let now = Utc::now() + TimeDelta::minutes(state.0);
            let mut response = HttpResponse::new(String::new().into());
            (response.headers_mut()).insert("date", now.to_rfc2822().parse().unwrap());
            if (date_of(&request) - now).abs() > TimeDelta::minutes(15) {
                *response.status_mut() = 403.try_into().unwrap();
            }
            Ok(response)
        }
    }

    #[tokio::test]
    async fn a_wrong_date_costs_one_call_and_so_does_its_correction() {
        let state = Arc::new(Mutex::default());
        let client = signer().around(HttpClient::new(Server(state.clone())));
        for (lead, calls) in [(0, 1), (20, 2), (20, 1), (-3_000, 2), (0, 2), (0, 1)] {
            *state.lock() = (lead, 0);
            let response = client.execute(signed_by_the_client("http://s3.example/a"));
            assert_eq!(response.await.unwrap().status(), 200);
            assert_eq!(state.lock().1, calls);
        }
    }
}
