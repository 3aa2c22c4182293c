use std::net::{SocketAddr, TcpListener};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
};

use super::{ALL, Replicas};
use crate::harness::{TALLY, eventually, text};

async fn expect(address: SocketAddr, path: &str, code: &str) {
    let answers = async || {
        let (mut stream, mut answer) = (TcpStream::connect(address).await.ok()?, String::new());
        let request = format!("GET {path} HTTP/1.0\r\n\r\n");
        stream.write_all(request.as_bytes()).await.ok()?;
        stream.read_to_string(&mut answer).await.ok()?;
        (answer.split(' ').nth(1) == Some(code)).then_some(())
    };
    eventually(&format!("{path} answers {code}"), answers).await;
}

#[tokio::test]
async fn probes_need_no_certificate_and_tell_a_waiting_replica_from_a_ready_one() {
    let replicas = Replicas::start().await;
    replicas.kill_all();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr();
    let address = address.unwrap();
    let _probed = Command::new(TALLY)
        .args(["replica", "--dir", text(&replicas.folder_path(ALL[0]))])
        .args(["--probes", &address.to_string()])
        .env("TALLY_LOG", "off")
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    expect(address, "/live", "200").await;
    expect(address, "/ready", "503").await;
    expect(address, "/status", "404").await;

    ALL[1..].iter().for_each(|it| replicas.start(*it).unwrap());
    expect(address, "/ready", "200").await;
}
