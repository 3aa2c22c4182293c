fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["pool.proto"], ["proto", "../../net/api/proto"])?;
    tonic_prost_build::configure()
        .bytes(".")
        .extern_path(".tally.v1", "::tally_api::pb")
        // Keeps witnesses out of reach of a stray `{:?}`.
        .skip_debug([".tally.pool.v1.Job"])
        .compile_fds(descriptors)?;
    Ok(())
}
