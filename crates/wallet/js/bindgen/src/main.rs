//! Writes a module's JavaScript glue, and the module without its names.

use anyhow::{Result, bail};
use wasm_bindgen_cli_support::Bindgen;

fn main() -> Result<()> {
    let [_, module, folder] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give a module and a folder");
    };
    (Bindgen::new().input_path(module).web(true)?)
        .omit_default_module_path(false)
        .typescript(true)
        .remove_name_section(true)
        .generate(folder)
}
