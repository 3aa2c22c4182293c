//! The provider scripts in the manual, run against stand-ins that keep each node as a file.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::{Command, Output};
use std::{env, fs};

use tempfile::TempDir;

const MANUAL: &str = include_str!("../../../../docs/scaling.md");

/// Like the real one, `apply` skips a pod that exists.
const KUBECTL: &str = r#"
case $3 in
get) for pod in $(ls nodes); do echo "pod/$pod"; done ;;
apply) for pod in $(grep -o 'name: node-[0-9]*' | grep -o 'node.*'); do : > "nodes/$pod"; done ;;
delete) shift 6; for pod; do rm -f "nodes/$pod"; done ;;
esac"#;

/// Like the real one, it refuses to make an instance twice or to delete one that is not there.
const GCLOUD: &str = r#"
case $4 in
list-instances) ls nodes ;;
create-instance) set -C; : > "nodes/$9" ;;
delete-instances) IFS=,; for instance in $9; do rm "nodes/$instance"; done ;;
esac"#;

struct Cloud {
    dir: TempDir,
    script: &'static str,
}

impl Cloud {
    fn new(tool: &str, stand_in: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let bin = dir.path().join("bin");
        fs::create_dir(&bin).unwrap();
        fs::create_dir(dir.path().join("nodes")).unwrap();
        // The script's whole PATH is this folder, so it can never reach the real tool.
        for name in ["cat", "grep", "ls", "paste", "rm", "xargs"] {
            let path = env::var_os("PATH").unwrap();
            let found = env::split_paths(&path).find(|dir| dir.join(name).exists());
            symlink(found.expect(name).join(name), bin.join(name)).unwrap();
        }
        let refusal = r#"case "$*" in *apply*|*create*) [ ! -e no-quota ] ;; esac"#;
        let program = format!("#!/bin/sh\nset -e\n{refusal}\n{stand_in}");
        fs::write(bin.join(tool), program).unwrap();
        fs::set_permissions(bin.join(tool), fs::Permissions::from_mode(0o755)).unwrap();
        let mut scripts = MANUAL
            .split("```")
            .filter_map(|it| it.strip_prefix("sh\n#!/bin/sh"));
        let script = scripts.find(|script| script.contains(tool)).expect(tool);
        Self { dir, script }
    }

    fn run(&self, arguments: &str) -> Output {
        Command::new("/bin/sh")
            .args(["-c", self.script, "provers.sh"])
            .args(arguments.split(' '))
            .current_dir(&self.dir)
            .env("PATH", self.dir.path().join("bin"))
            .output()
            .unwrap()
    }

    fn nodes_after(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
        let listed = String::from_utf8(self.run("list").stdout).unwrap();
        let names: Vec<_> = listed.split_whitespace().collect();
        names.join(" ").replace("pod/", "")
    }
}

#[test]
fn each_example_can_be_repeated_and_reports_a_refused_order() {
    for cloud in [Cloud::new("kubectl", KUBECTL), Cloud::new("gcloud", GCLOUD)] {
        for (arguments, nodes) in [
            ("list", ""),
            ("start node-1 node-10", "node-1 node-10"),
            ("start node-1 node-2", "node-1 node-10 node-2"),
            ("start node-2", "node-1 node-10 node-2"),
            ("stop node-1 node-2 node-3", "node-10"),
            ("stop node-1", "node-10"),
        ] {
            assert_eq!(cloud.nodes_after(arguments), nodes, "after {arguments}");
        }
        fs::write(cloud.dir.path().join("no-quota"), "").unwrap();
        assert!(!cloud.run("start node-4").status.success());
    }
}
