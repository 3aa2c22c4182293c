//! Runs the operator's own commands.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::process::Command;

use super::{MAX_ANSWER_BYTES, Request};
use crate::Commands;
use crate::machine::NodeId;

/// How much of a failed command's error output goes into the log.
const ERROR_TAIL_BYTES: usize = 500;

pub(super) async fn call(
    commands: &Commands,
    dir: &Path,
    zones: &[String],
    request: &Request,
) -> Result<Vec<NodeId>> {
    let (verb, command, nodes) = match request {
        Request::Start(nodes) => ("start", &commands.start, &nodes[..]),
        Request::Stop(nodes) => ("stop", &commands.stop, &nodes[..]),
        Request::List => ("list", &commands.list, &[][..]),
    };
    let may_leave_processes = matches!(request, Request::Start(_));
    let zone = (nodes.first()).and_then(|it| zones.get(it.zone(zones.len() as u32) as usize));
    let output = run(command, dir, nodes, zone, may_leave_processes).await;
    let output = output.with_context(|| format!("the {verb} command failed"))?;
    Ok(match request {
        Request::List => node_names(&String::from_utf8_lossy(&output)),
        _ => Vec::new(),
    })
}

/// Other words are skipped, so that a table, JSON, or names such as `pod/node-7` will all do.
fn node_names(output: &str) -> Vec<NodeId> {
    let words = output.split(|c: char| !c.is_ascii_alphanumeric() && !matches!(c, '-' | '_'));
    words.filter_map(|word| word.parse().ok()).collect()
}

/// Dropping it ends a command's process group, so that a script that hangs leaves nothing behind.
struct Group(Option<Pid>);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(leader) = self.0 {
            _ = kill_process_group(leader, Signal::KILL);
        }
    }
}

/// The processes that a start command leaves may be provers, which must outlive it.
async fn run(
    command: &[String],
    dir: &Path,
    nodes: &[NodeId],
    zone: Option<&String>,
    may_leave_processes: bool,
) -> Result<Vec<u8>> {
    let (program, arguments) = command.split_first().context("it names no program")?;
    // How a relative path meets `current_dir` differs between systems.
    let path = if program.contains('/') {
        dir.join(program)
    } else {
        program.into()
    };
    let mut child = Command::new(path)
        .args(arguments)
        .args(nodes.iter().map(NodeId::to_string))
        .envs(zone.map(|it| ("TALLY_ZONE", it)))
        .current_dir(dir)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        // A prover that it starts on this machine must not get the scaler's Ctrl-C.
        .process_group(0)
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot run {program}"))?;
    let leader = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
    let mut group = Group(leader.filter(|_| !may_leave_processes));
    let (output, errors) = tokio::try_join!(read(child.stdout.take()), read(child.stderr.take()))?;
    let status = child.wait().await?;
    // Its id may be another process's from here on.
    group.0.take();
    let tail = String::from_utf8_lossy(&errors[errors.len().saturating_sub(ERROR_TAIL_BYTES)..]);
    ensure!(
        status.success(),
        "{program} ended with {status}: {}",
        tail.trim()
    );
    Ok(output)
}

async fn read(pipe: Option<impl AsyncRead + Unpin>) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    pipe.context("it is not piped")?
        .take(MAX_ANSWER_BYTES)
        .read_to_end(&mut bytes)
        .await?;
    ensure!(
        (bytes.len() as u64) < MAX_ANSWER_BYTES,
        "it printed {MAX_ANSWER_BYTES} bytes or more"
    );
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(script: &str) -> Vec<String> {
        ["sh", "-c", script, "sh"].map(str::to_owned).to_vec()
    }

    #[test]
    fn only_whole_node_names_are_read_from_a_list() {
        let output =
            "NAME AGE\npod/node-7 5m\r\n[\"node-12\"]\tgke-node-3 node-04 node-5-old node-";
        assert_eq!(node_names(output), [NodeId(7), NodeId(12)]);
    }

    #[tokio::test]
    async fn commands_get_the_names_and_run_in_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let commands = Commands {
            start: shell("touch \"$@\""),
            list: shell("ls"),
            stop: shell("rm \"$@\""),
        };
        let call = async |request| call(&commands, dir.path(), &[], &request).await;
        call(Request::Start(vec![NodeId(1), NodeId(2)]))
            .await
            .unwrap();
        call(Request::Stop(vec![NodeId(1)])).await.unwrap();
        assert_eq!(call(Request::List).await.unwrap(), [NodeId(2)]);
    }

    #[tokio::test]
    async fn a_command_is_told_the_zone_of_its_nodes() {
        let dir = tempfile::tempdir().unwrap();
        let commands = Commands {
            start: shell("touch \"$TALLY_ZONE-$1\""),
            list: shell("true"),
            stop: shell("true"),
        };
        let (zones, start) = (
            ["east", "west"].map(String::from),
            Request::Start(vec![NodeId(7)]),
        );
        call(&commands, dir.path(), &zones, &start).await.unwrap();
        assert!(dir.path().join("west-node-7").exists());
    }

    #[tokio::test]
    async fn a_command_that_is_given_up_leaves_no_process() {
        let dir = tempfile::tempdir().unwrap();
        run(&shell("mkfifo pipe"), dir.path(), &[], None, false)
            .await
            .unwrap();
        let hangs = shell("(sleep 90; true) > pipe; true");
        let mut pipe = tokio::select! {
            ended = run(&hangs, dir.path(), &[], None, false) => panic!("{ended:?}"),
            pipe = tokio::fs::File::open(dir.path().join("pipe")) => pipe.unwrap(),
        };
        let closed = tokio::time::timeout(std::time::Duration::from_secs(60), pipe.read_u8());
        closed
            .await
            .expect("the script's child still runs")
            .unwrap_err();
    }

    #[tokio::test]
    async fn a_failed_list_is_an_error_with_its_cause_and_never_an_empty_pool() {
        let list = shell("echo 'token expired' >&2; exit 3");
        let commands = Commands {
            start: list.clone(),
            stop: list.clone(),
            list,
        };
        let error = call(&commands, Path::new("."), &[], &Request::List)
            .await
            .unwrap_err();
        let message = format!("{error:#}");
        assert!(
            message.contains("list command") && message.contains("token expired"),
            "{message}"
        );
    }
}
