fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    prost_build::Config::new()
        .bytes(["."])
        // Keeps witnesses out of reach of a stray `{:?}`.
        .skip_debug([".tally.pool.v2.Sealed"])
        .compile_fds(protox::compile(["pool.proto"], ["proto"])?)?;
    Ok(())
}
