//! An S3 server in memory, which gives false answers when told to.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{DefaultBodyLimit, Query, State},
    http::{HeaderMap, Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{net::TcpListener, task::JoinHandle};

#[derive(Clone, Debug)]
pub enum Lie {
    /// A balancer's page of apology, with status 200.
    Page,
    /// No such object, or an empty listing.
    Nothing,
    Forbidden,
    /// An object with a flipped bit, or a listing without its first entry.
    Garbled,
    /// Half of an object, or a listing without its last entry.
    Short,
    /// The truth, but only once this object has been deleted.
    After(String),
    /// The truth, but only after this long.
    Late(Duration),
}

pub struct Call<'a> {
    pub is_read: bool,
    /// Of the object, or of the folder that is listed.
    pub name: &'a str,
    /// It names the caller's access key.
    pub authorization: &'a str,
}

type Liar = Box<dyn FnMut(&Call) -> Option<Lie> + Send>;

#[derive(Default)]
struct Contents {
    objects: Mutex<BTreeMap<String, Bytes>>,
    liar: Mutex<Option<Liar>>,
}

pub struct Bucket {
    pub address: SocketAddr,
    contents: Arc<Contents>,
    server: JoinHandle<()>,
}

impl Drop for Bucket {
    fn drop(&mut self) {
        self.server.abort();
    }
}

impl Bucket {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, contents) = (listener.local_addr().unwrap(), Arc::<Contents>::default());
        let routes = Router::new()
            .fallback(answer)
            .layer(DefaultBodyLimit::disable());
        let serve = axum::serve(listener, routes.with_state(contents.clone()));
        let server = tokio::spawn(async { serve.await.unwrap() });
        Self {
            address,
            contents,
            server,
        }
    }

    pub fn lie(&self, liar: impl FnMut(&Call) -> Option<Lie> + Send + 'static) {
        *self.contents.liar.lock() = Some(Box::new(liar));
    }

    pub fn tell_the_truth(&self) {
        *self.contents.liar.lock() = None;
    }

    /// The height, the replica and the object's name of each backup, lowest first.
    pub fn backups(&self) -> Vec<(u64, u32, String)> {
        let parse = |name: &String| {
            let (height, replica) = name.split_once("/backups/0-")?.1.split_once('-')?;
            Some((height.parse().ok()?, replica.parse().ok()?, name.clone()))
        };
        let mut backups: Vec<_> = self
            .contents
            .objects
            .lock()
            .keys()
            .filter_map(parse)
            .collect();
        backups.sort();
        backups
    }
}

async fn answer(
    State(contents): State<Arc<Contents>>,
    Query(query): Query<BTreeMap<String, String>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Response {
    let text = |name| headers.get(name).map(|it| it.to_str().unwrap());
    let (prefix, path) = (query.get("prefix"), uri.path().splitn(3, '/').nth(2));
    let name = prefix.map(String::as_str).or(path).unwrap();
    let call = Call {
        is_read: [Method::GET, Method::HEAD].contains(&method),
        name,
        authorization: text(header::AUTHORIZATION).unwrap(),
    };
    let lie = (contents.liar.lock().as_mut()).and_then(|liar| liar(&call));
    match &lie {
        Some(Lie::Page) => return object(b"<html><body>Back soon</body></html>".to_vec()),
        Some(Lie::Forbidden) => return StatusCode::FORBIDDEN.into_response(),
        Some(Lie::Late(delay)) => tokio::time::sleep(*delay).await,
        Some(Lie::After(other)) => {
            while contents.objects.lock().contains_key(other) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        _ => {}
    }
    let mut objects = contents.objects.lock();
    if prefix.is_some() {
        return listing(&objects, name, lie.as_ref());
    } else if method == Method::PUT {
        objects.insert(name.to_owned(), body);
        return object(Vec::new());
    } else if method == Method::DELETE {
        objects.remove(name);
        return StatusCode::NO_CONTENT.into_response();
    }
    let mut bytes = match (objects.get(name), &lie) {
        (None, _) | (_, Some(Lie::Nothing)) => return StatusCode::NOT_FOUND.into_response(),
        (Some(bytes), _) => bytes.to_vec(),
    };
    let middle = bytes.len() / 2;
    match lie {
        Some(Lie::Garbled) => bytes[middle] ^= 1,
        Some(Lie::Short) => bytes.truncate(middle),
        _ => {}
    }
    match text(header::RANGE) {
        Some(range) => part_of(&bytes, range),
        None => object(bytes),
    }
}

fn object(bytes: Vec<u8>) -> Response {
    ([(header::ETAG, "\"0\"")], bytes).into_response()
}

fn part_of(bytes: &[u8], range: &str) -> Response {
    let (first, last) = range
        .strip_prefix("bytes=")
        .unwrap()
        .split_once('-')
        .unwrap();
    let [first, last] = [first, last].map(|it| it.parse::<usize>().unwrap());
    if first >= bytes.len() {
        return StatusCode::RANGE_NOT_SATISFIABLE.into_response();
    }
    let last = last.min(bytes.len() - 1);
    let range = [(
        header::CONTENT_RANGE,
        format!("bytes {first}-{last}/{}", bytes.len()),
    )];
    (
        StatusCode::PARTIAL_CONTENT,
        range,
        object(bytes[first..=last].to_vec()),
    )
        .into_response()
}

fn listing(objects: &BTreeMap<String, Bytes>, prefix: &str, lie: Option<&Lie>) -> Response {
    let entry = |(name, bytes): (&String, &Bytes)| {
        Some(match name.strip_prefix(prefix)?.split_once('/') {
            Some((folder, _)) => {
                format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            }
            None => format!(
                "<Contents><Key>{name}</Key><Size>{}</Size>\
                 <LastModified>2000-01-01T00:00:00Z</LastModified></Contents>",
                bytes.len()
            ),
        })
    };
    let mut entries: Vec<_> = objects.iter().filter_map(entry).collect();
    entries.dedup();
    match lie {
        Some(Lie::Nothing) => entries.clear(),
        Some(Lie::Garbled) => drop(entries.drain(..entries.len().min(1))),
        Some(Lie::Short) => drop(entries.pop()),
        _ => {}
    }
    format!("<ListBucketResult>{}</ListBucketResult>", entries.concat()).into_response()
}
