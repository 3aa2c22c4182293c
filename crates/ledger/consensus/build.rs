fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    tonic_prost_build::configure()
        .bytes(".")
        .extern_path(".tally.replication.v1.Members", "crate::members::Members")
        .extern_path(".tally.replication.v1.Roster", "crate::members::Roster")
        .extern_path(".tally.replication.v1.Change", "crate::members::Change")
        .extern_path(".tally.replication.v1.Position", "crate::Position")
        .extern_path(".tally.replication.v1.Vote", "crate::log::Vote")
        .compile_fds(protox::compile(["replication.proto"], ["proto"])?)?;
    Ok(())
}
